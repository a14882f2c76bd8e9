"""Checks the content of every answer against the batches that were sent and acknowledged."""

import bisect
import collections
from typing import Any

from .history import BatchHistory, History
from .record import Event
from .verdict import Verdict


def check_reads(history: History, verdict: Verdict) -> None:
    for read in history.events["read"]:
        if read["status"] == 200:
            _check_positions(read, verdict)
            _check_content(history, read, verdict)
    for export in history.events["export"]:
        _check_content(history, export, verdict)
    if history.batches:
        verdict.check("P1", history.final_export, lambda: "the final export did not complete")
        _check_tail(history, verdict)


def _describe(read: Event) -> str:
    return (f"{read['kind']} at {read['start']:.3f}-{read['time']:.3f} s on {read.get('url')}, scope {read['scope']}, "
            f"options {read.get('options')}, positions {read.get('positions')}")


def _check_positions(read: Event, verdict: Verdict) -> None:
    positions = read["positions"] or {}
    demanded = [pair.split(":") for pair in (read["options"].get("min_positions") or "").split(",") if pair]
    verdict.check("P4", positions and positions == read["header_positions"]
                  and all(positions.get(shard, -1) >= int(position) for shard, position in demanded),
                  lambda: f"missing or insufficient positions: {_describe(read)}")


def _count_lines_in_scope(history: History, entry: BatchHistory, scope: dict[str, Any]) -> int:
    batch = entry.batch
    if (batch.is_bulk != scope.get("is_bulk", False) or batch.number < scope.get("min_batch", 0)
            or batch.number != scope.get("batch", batch.number)):
        return 0
    if "shard" in scope and history.final_export:
        return history.shard_counts[batch.number, scope["shard"]]
    if "service" in scope:
        return entry.service_counts[scope["service"]]
    return 1 if "index" in scope else batch.line_count


def _list_candidate_batches(history: History, read: Event) -> set[int]:
    """Returns a superset of the batches in the read's scope that had been created by its end."""
    scope = read["scope"]
    created = history.events["batch"][:bisect.bisect(history.events["batch"], read["time"] + 1,
                                                     key=lambda event: event["time"])]
    return {scope["batch"]} if "batch" in scope else {
        event["batch"]["number"] for event in created if event["batch"]["number"] >= scope.get("min_batch", 0)}


def _find_requiring_promise(entry: BatchHistory, read: Event, audit_start: float) -> str | None:
    """Returns the promise that requires `read` to show the whole batch, if any does."""
    acknowledgement = entry.acknowledgement
    if acknowledgement is None:
        return None
    if acknowledgement["time"] < read["start"] and not read.get("options", {}).get("allow_stale"):
        return "P1" if read["start"] >= audit_start else "P7"
    positions = read.get("positions") or {}
    relevant_shards = positions.keys() & acknowledgement["positions"].keys()
    if relevant_shards and all(positions[shard] >= acknowledgement["positions"][shard] for shard in relevant_shards):
        return "P4"
    return None


def _check_content(history: History, read: Event, verdict: Verdict) -> None:
    scope = read["scope"]
    if "shard" in scope and not history.final_export:
        return
    counts = dict(read["counts"]) if "counts" in read else collections.Counter(
        line[0] for line in read.get("lines", []))
    if "lines" in read:
        _check_lines(history, read["lines"], _describe(read), verdict)
        _check_order(read, verdict)
    verdict.check("P2", counts.keys() <= history.batches.keys(), lambda: f"unknown batches: {_describe(read)}")
    audit_start = history.final_export["start"] if history.final_export else float("inf")
    minimum_total = maximum_total = 0
    promises = {"P6", "P5"}
    failures: dict[str, list[str]] = collections.defaultdict(list)
    for number in _list_candidate_batches(history, read) | (counts.keys() & history.batches.keys()):
        entry = history.batches[number]
        expected, actual = _count_lines_in_scope(history, entry, scope), counts.get(number, 0)
        if not expected and not actual:
            continue
        promise = _find_requiring_promise(entry, read, audit_start)
        is_possible = entry.first_possible_time < read["time"]
        minimum_total += expected if promise else 0
        maximum_total += expected if is_possible else 0
        if promise:
            promises.add(promise)
        if "total" not in read:
            broken = ("P5" if actual and not is_possible else "P6" if actual > expected
                      else promise if actual < expected else None)
            if broken:
                failures[broken].append(f"batch {number} has {actual} of {expected} lines")
    if "total" in read and not minimum_total <= read["total"] <= maximum_total:
        failures["P7" if read["total"] < minimum_total else "P6"].append(
            f"total {read['total']} outside [{minimum_total}, {maximum_total}]")
    for name in promises | failures.keys():
        verdict.check(name, name not in failures,
                      lambda: f"{len(failures[name])} batches, {failures[name][:3]}: {_describe(read)}")


def _check_lines(history: History, lines: list[list[Any]], source: str, verdict: Verdict) -> None:
    altered = [line for line in lines if line[0] not in history.batches
               or history.batches[line[0]].digests[line[1]:line[1] + 1] != [line[2]]]
    verdict.check("IN1", not altered, lambda: f"{len(altered)} lines differ from those sent, {altered[:2]}: {source}")


def _find_repeated_lines(lines: list[list[Any]]) -> list[tuple[int, int]]:
    return [line for line, count in collections.Counter((line[0], line[1]) for line in lines).items() if count > 1]


def _check_order(read: Event, verdict: Verdict) -> None:
    """Between two batches of one block the input order is not observable, so it is compared only within a batch."""
    lines = read["lines"] if read["direction"] == "forward" else read["lines"][::-1]
    misordered = [(first, second) for first, second in zip(lines, lines[1:]) if first[3:] > second[3:]
                  or first[3:] == second[3:] and first[0] == second[0] and first[1] > second[1]]
    verdict.check("Q1", not misordered, lambda: f"out of order {misordered[:1]}: {_describe(read)}")
    repeated = _find_repeated_lines(lines)
    verdict.check("Q2" if read["kind"] == "export" else "P6", not repeated,
                  lambda: f"repeated lines {repeated[:3]}: {_describe(read)}")


def _check_tail(history: History, verdict: Verdict) -> None:
    lines = [line for poll in history.events["tail"] for line in poll["lines"]]
    _check_lines(history, lines, "tail", verdict)
    repeated = _find_repeated_lines(lines)
    verdict.check("Q3", not repeated, lambda: f"the tail repeated {len(repeated)} lines: {repeated[:3]}")
    give_up_time = min((action["time"] for action in history.events["action"] if action["action"] == "give_up"),
                       default=float("inf"))
    for refusal in history.events["tail_refusal"]:
        verdict.check("Q3", refusal["time"] > give_up_time, lambda: f"a cursor was refused without cause: {refusal}")
    if history.final_export:
        delivered = {(line[0], line[1]) for line in lines}
        difference = (delivered - {(line[0], line[1]) for line in history.final_lines}
                      | _list_required_tail_lines(history) - delivered)
        verdict.check("Q3", not difference, lambda: f"the tail and the final export differ in {len(difference)} lines: "
                                                    f"{sorted(difference)[:3]}")


def _list_required_tail_lines(history: History) -> set[tuple[int, int]]:
    """A tail that was refused must have no gap before the lines that it delivered. The next one starts afresh.

    A poll orders several blocks by time, so a line is due once a later time of its own or a later block has come.
    """
    starts = [0.0] + [event["time"] for event in history.events["tail_start"][1:]]
    required: set[tuple[int, int]] = set()
    for start, end in zip(starts, [*starts[1:], float("inf")]):
        latest_times: dict[tuple[int, int], str] = collections.defaultdict(str)
        for poll in history.events["tail"]:
            for _, _, _, timestamp, shard, block, _ in poll["lines"] if start < poll["time"] < end else []:
                latest_times[shard, block] = max(latest_times[shard, block], timestamp)
        for shard in {shard for shard, _ in latest_times}:
            blocks = sorted({block for other, block in [*latest_times, *history.final_blocks] if other == shard})
            for later, block in zip(blocks[::-1], blocks[-2::-1]):
                latest_times[shard, block] = max(latest_times[shard, block], latest_times[shard, later])
        required |= {(line[0], line[1]) for line in history.final_lines
                     if (end == float("inf") or line[3] < latest_times[line[4], line[5]])
                     and (start == 0 or history.batches[line[0]].first_possible_time > start)}
    return required
