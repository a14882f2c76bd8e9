"""Checks statuses, and the availability and latency that each window of a scenario demands."""

from .history import History
from .record import Event
from .verdict import Verdict

_MAX_PAUSE_SECONDS = 2.5
_STEADY_P99_SECONDS = 1.2
_MAX_ANSWER_SECONDS = 5.5  # 5 s and 40 ms per MB, plus the client's own scheduling and TLS handshake.


def check_service(history: History, verdict: Verdict) -> None:
    for attempt in history.events["insert"]:
        if attempt["status"] == 200:
            verdict.check("API1", attempt["accepted"] == history.batches[attempt["batch"]].batch.line_count
                          and attempt["positions"], lambda: f"wrong acknowledgement: {attempt}")
        elif attempt["status"]:
            verdict.check("API2", attempt["status"] == 503 and attempt["has_retry_after"]
                          and attempt["error"].get("outcome") in ("refused", "unknown"), lambda: str(attempt))
    for entry in history.batches.values():
        for attempt in entry.attempts:
            if entry.acknowledgement and attempt["status"] == 200 and attempt["start"] > entry.acknowledgement["time"]:
                verdict.check("P6", attempt["deduplicated"] == attempt["accepted"],
                              lambda: f"a resend was not recognised: {attempt}")
    for read in history.events["read"]:
        if read["status"] not in (0, 200) and not (read["status"] == 404 and read["options"].get("local")):
            verdict.check("API2", read["status"] == 503 and read["has_retry_after"], lambda: str(read))
    for window in history.events["window"]:
        for expectation in window["expectations"]:
            _WINDOW_CHECKS[expectation](history, window, verdict)


def _select_requests(requests: list[Event], window: Event) -> list[Event]:
    return [request for request in requests if window["start"] <= request["start"] <= window["time"]
            and request["url"] not in window["excluded_urls"]]


def _require_evidence(requests: list[Event] | list[float], window: Event, verdict: Verdict) -> None:
    verdict.check("CHECKER", requests, lambda: f"no request to check in the window {window}")


def _check_queries(history: History, window: Event, verdict: Verdict) -> None:
    reads = [read for read in _select_requests(history.events["read"], window) if not read["options"].get(
        "min_positions") and (window["subject"] == "final audit" or not read["options"].get("local"))]
    _require_evidence(reads, window, verdict)
    for read in reads:
        verdict.check("M7", read["status"] == 200, lambda: f"{window['subject']} from {window['start']:.3f} s: {read}")


def _measure_acknowledgements(history: History, window: Event) -> list[tuple[float, Event]]:
    """Returns, for each batch whose first attempt is in the window, the seconds until its acknowledgement.

    A batch that was never retried has no such time if it failed; its failure is checked by `_check_insert_success`.
    """
    latencies = []
    for entry in history.batches.values():
        first = min(entry.attempts, key=lambda attempt: float(attempt["start"]), default=None)
        if first and entry.acknowledgement and _select_requests([first], window) and all(
                attempt["url"] not in window["excluded_urls"] for attempt in entry.attempts
                if attempt["start"] < entry.acknowledgement["time"]):
            latencies.append((entry.acknowledgement["time"] - first["start"], first))
    return sorted(latencies, key=lambda pair: pair[0])


def _check_insert_pause(history: History, window: Event, verdict: Verdict) -> None:
    latencies = _measure_acknowledgements(history, window)
    _require_evidence([first for _, first in latencies], window, verdict)
    for seconds, first in latencies[::-1]:
        verdict.check("M3", seconds <= _MAX_PAUSE_SECONDS,
                      lambda: f"{window['subject']} from {window['start']:.3f} s: {seconds:.2f} s for {first}")
    if latencies:
        verdict.measurements.append(f"{window['subject']}: acknowledgement maximum {latencies[-1][0]:.2f} s")


def _check_steady_latency(history: History, window: Event, verdict: Verdict) -> None:
    latencies = [seconds for seconds, _ in _measure_acknowledgements(history, window)]
    _require_evidence(latencies, window, verdict)
    percentile = latencies[len(latencies) * 99 // 100] if latencies else 0
    verdict.check("M2", percentile <= _STEADY_P99_SECONDS, lambda: f"acknowledgement p99 {percentile:.2f} s")
    verdict.measurements.append(f"{window['subject']}: acknowledgement p99 {percentile:.2f} s")


def _check_insert_success(history: History, window: Event, verdict: Verdict) -> None:
    attempts = _select_requests(history.events["insert"], window)
    _require_evidence(attempts, window, verdict)
    for attempt in attempts:  # Status 0 is a pooled connection to a node that has restarted.
        verdict.check("AV1", attempt["status"] == 200 or attempt["status"] == 0
                      and attempt["time"] - attempt["start"] < 1,
                      lambda: f"{window['subject']} from {window['start']:.3f} s: {attempt}")


def _check_insert_refusal(history: History, window: Event, verdict: Verdict) -> None:
    """Only a batch that may have been stored before the window can be acknowledged in it."""
    attempts = [attempt for attempt in _select_requests(history.events["insert"], window)
                if history.batches[attempt["batch"]].first_possible_time > window["start"]]
    _require_evidence(attempts, window, verdict)
    for attempt in attempts:
        if attempt["time"] < window["time"]:
            verdict.check("P5", attempt["status"] != 200, lambda: f"{window['subject']}: acknowledged {attempt}")
        verdict.check("API3", attempt["time"] - attempt["start"] <= _MAX_ANSWER_SECONDS,
                      lambda: f"{window['subject']}: {attempt}")


_WINDOW_CHECKS = {"queries_succeed": _check_queries, "inserts_fast": _check_insert_pause,
                  "inserts_steady": _check_steady_latency, "inserts_succeed": _check_insert_success,
                  "inserts_refused": _check_insert_refusal}
