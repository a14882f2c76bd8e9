"""Shows that the checker can fail: each mutation of a passing record must break the promise that it targets."""

from pathlib import Path
from typing import Any, Callable

from .checker import check_record
from .record import Event, load_record


def _find_last(events: list[Event], kind: str, predicate: Callable[[Event], Any] = lambda event: True) -> Event:
    return next(event for event in reversed(events) if event["kind"] == kind and predicate(event))


def _find_fresh_count(events: list[Event]) -> Event:
    return _find_last(events, "read", lambda read: read.get("counts") and "min_batch" in read["scope"]
                      and not read["options"])


def _find_acknowledged_batch(events: list[Event]) -> int:
    """Returns a batch that the final export holds and that was acknowledged."""
    exported = {line[0] for line in _find_last(events, "export")["lines"]}
    return int(_find_last(events, "insert", lambda insert: insert["status"] == 200
                          and insert["batch"] in exported)["batch"])


def lose_line(events: list[Event]) -> None:
    number, lines = _find_acknowledged_batch(events), _find_last(events, "export")["lines"]
    lines.remove(next(line for line in lines if line[0] == number))


def duplicate_line(events: list[Event]) -> None:
    lines = _find_last(events, "export")["lines"]
    lines.insert(0, lines[0])


def alter_line(events: list[Event]) -> None:
    _find_last(events, "export")["lines"][0][2] += 1


def swap_lines(events: list[Event]) -> None:
    lines = _find_last(events, "export")["lines"]
    lines[0], lines[-1] = lines[-1], lines[0]


def make_read_stale(events: list[Event]) -> None:
    _find_fresh_count(events)["counts"].clear()


def count_twice(events: list[Event]) -> None:
    _find_fresh_count(events)["counts"][0][1] *= 2


def lower_total(events: list[Event]) -> None:
    _find_last(events, "read", lambda read: read.get("total"))["total"] //= 2


def overstate_position(events: list[Event]) -> None:
    _find_last(events, "read", lambda read: read.get("counts") and read["options"].get("allow_stale"))["counts"].clear()


def ignore_min_positions(events: list[Event]) -> None:
    _find_fresh_count(events)["options"]["min_positions"] = "0:999999"


def store_refused_batch(events: list[Event]) -> None:
    number = _find_acknowledged_batch(events)
    for event in events:
        if event["kind"] == "insert" and event["batch"] == number:
            event.update(status=503, has_retry_after=True, error={"outcome": "refused"})


def leave_gap(events: list[Event]) -> None:
    _find_last(events, "replica", lambda replica: len(replica["parts"]) > 1)["parts"].pop(0)


def show_source_beside_merge(events: list[Event]) -> None:
    parts = _find_last(events, "replica", lambda replica: replica["parts"])["parts"]
    parts.insert(0, [parts[0][0], parts[0][0], 1, "source"])


def diverge_replica(events: list[Event]) -> None:
    _find_last(events, "convergence")["replicas"]["0"][1] = []


def converge_late(events: list[Event]) -> None:
    _find_last(events, "convergence")["seconds"] = 61


def fork_log(events: list[Event]) -> None:
    log = _find_last(events, "log", lambda log: log["entries"])
    events.append({**log, "entries": [[log["entries"][0][0], "fork", "fork"]]})


def skip_tail_line(events: list[Event]) -> None:
    _find_last(events, "tail", lambda tail: tail["lines"])["lines"].pop()


def drop_with_status_500(events: list[Event]) -> None:
    events.append({**_find_last(events, "insert"), "status": 500, "error": {"outcome": "unknown"}})


def fail_query(events: list[Event]) -> None:
    _find_last(events, "read").update(status=503, has_retry_after=True)


def _add_window(events: list[Event], expectation: str) -> None:
    events.append({"kind": "window", "subject": "mutated", "start": 0, "time": 10**6, "excluded_urls": [],
                   "expectations": [expectation]})


def acknowledge_without_quorum(events: list[Event]) -> None:
    _add_window(events, "inserts_refused")


def delay_acknowledgements(events: list[Event]) -> None:
    _add_window(events, "inserts_fast")
    for event in events:
        event["time"] += 2.6 if event["kind"] == "insert" else 0


def confuse_types(events: list[Event]) -> None:
    events.append({"kind": "comparison", "time": 0, "promise": "IN1", "subject": "mutated", "operator": "==",
                   "actual": 1, "expected": True})


def cut_record(events: list[Event]) -> None:
    events.remove(_find_last(events, "end"))


_MUTATIONS: list[tuple[Callable[[list[Event]], None], str]] = [
    (lose_line, "P1"), (duplicate_line, "P6"), (duplicate_line, "Q2"), (alter_line, "IN1"), (swap_lines, "Q1"),
    (make_read_stale, "P7"), (count_twice, "P6"), (lower_total, "P7"), (overstate_position, "P4"),
    (ignore_min_positions, "P4"), (store_refused_batch, "P5"), (leave_gap, "P2"), (show_source_beside_merge, "P2"),
    (diverge_replica, "P3"), (converge_late, "P3"), (fork_log, "LOG1"), (skip_tail_line, "Q3"),
    (drop_with_status_500, "API2"), (fail_query, "M7"), (acknowledge_without_quorum, "P5"),
    (delay_acknowledgements, "M3"), (confuse_types, "IN1"), (cut_record, "CHECKER")]


def check_mutated_records(path: Path) -> bool:
    if violations := check_record(load_record(path)).format_violations(1):
        raise SystemExit(f"{path} must pass before it is mutated:\n{violations}")
    missed_count = 0
    for mutate, promise in _MUTATIONS:
        events = load_record(path)
        mutate(events)
        is_detected = promise in check_record(events).violations
        missed_count += not is_detected
        print(f"{'detected' if is_detected else 'MISSED'}: {mutate.__name__} breaks {promise}")
    print(f"{len(_MUTATIONS) - missed_count} passed, {missed_count} failed")
    return not missed_count
