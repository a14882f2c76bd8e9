"""Each test plants one violation in a correct history, and expects the checker to name its promise."""

from contextlib import closing
from dataclasses import replace

import pytest
from fault_testing.checker import check_history
from fault_testing.history import (Body, Convergence, CopyProbe, Fault, Header, HistoryWriter, Insert, LogEntries, Part,
                                   Read, Replica, ReturnedLine, Storm, read_records)


def make_entry(position):
    return {"position": position, "hash": f"h{position}", "previous_hash": f"h{position - 1}", "type": "CreatePart",
            "first_block": position, "last_block": position, "rows": 1}


def make_read(start_time, position, lines, **fields):
    fields = {"service": "s", "range_end": 1000, "is_forward": True, "page_positions": [{"0": position}]} | fields
    return Read("a", start_time, start_time + 1, lines=lines, **fields)


def make_replica(url):
    return Replica(url, 50, "0", "active", 2, 2, 1, 2, [Part(1, 1, 0, 1, "x"), Part(2, 2, 0, 1, "y")])


def make_failed_insert(body_id, outcome, start_time=30):
    return Insert("a", start_time, start_time + 1, 503, "no_quorum", "", True, body_id, body_id, outcome)


FIRST, SECOND, THIRD = (ReturnedLine(name, 0, "0", block, block) for block, name in enumerate("ABC", 1))


class History:
    """Body A is acknowledged at time 11 and position 1, B at time 21 and position 2. C is refused at time 31."""

    def __init__(self):
        self.bodies = [Body(name, False, [("s", 100 * number, number)]) for number, name in enumerate("ABC", 1)]
        self.first = Insert("a", 10, 11, body_id="A", key="A", accepted_count=1, positions={"0": 1})
        self.second = Insert("a", 20, 21, body_id="B", key="B", accepted_count=1, positions={"0": 2})
        self.refused = make_failed_insert("C", "refused")
        self.log = LogEntries("a", 25, "0", [make_entry(1), make_entry(2)])
        self.probe = CopyProbe(21.1, 21.2, "0", 2, {"a": 2, "b": 2, "c": 1})
        self.read = make_read(40, 2, [FIRST, SECOND])
        self.replica = make_replica("a")
        self.storm = Storm(5, 25, {"200 ": 1, "503 overloaded": 9}, 10, 0, 10, 100, 200)
        self.convergence = Convergence(50, 51, 1, [make_replica(url) for url in "abc"])
        self.audit = make_read(60, 2, [FIRST, SECOND], is_audit=True)
        self.others = []

    def get_records(self):
        values = [value if isinstance(value, list) else [value] for value in vars(self).values() if value is not None]
        return sum(values, [])

    def get_violated_promises(self):
        return set(check_history(self.get_records).violations)


@pytest.fixture
def history():
    return History()


def test_correct_history_passes_after_a_round_trip_through_a_file(history, tmp_path):
    path = tmp_path / "history.jsonl"
    with closing(HistoryWriter(path)) as writer:
        for record in history.get_records():
            writer.write_record(record)
    assert list(read_records([path])) == history.get_records()
    assert not check_history(lambda: read_records([path])).violations


def test_unknown_version_and_truncated_record_are_errors(tmp_path):
    path = tmp_path / "history.jsonl"
    with closing(HistoryWriter(path)) as writer:
        writer.write_record(Header(99, "run", []))
    with pytest.raises(ValueError, match="version is 99"):
        list(read_records([path]))
    path.write_text('{"type":"Bo')
    with pytest.raises(ValueError, match="history.jsonl:1"):
        list(read_records([path]))


@pytest.mark.parametrize("name, changes, promise", [
    ("audit", {"lines": [FIRST]}, "P1"),
    ("audit", {"status": 503, "error_code": "data_unavailable", "has_retry_after": True}, "P1"),
    ("audit", {"is_audit": False}, "P1"),
    ("second", {"positions": {"0": 1}}, "P1"),
    ("probe", {"log_positions": {"a": 2, "b": 1, "c": 1}}, "P1"),
    ("replica", {"parts": [Part(1, 1, 0, 2, "x")]}, "P2"),
    ("replica", {"parts": [Part(1, 1, 0, 0, "x"), Part(1, 2, 1, 2, "m")]}, "P2"),
    ("replica", {"parts": [Part(1, 2, 1, 3, "m")]}, "P2"),
    ("replica", {"parts": [Part(1, 1, 0, 2, "x")], "last_block": 1}, "P2"),
    ("replica", {"state": "lost"}, "P2"),
    ("read", {"lines": [FIRST, FIRST, SECOND]}, "P2"),
    ("read", {"kind": "count", "lines": [], "counts": {"A": 2, "B": 1}}, "P2"),
    ("read", {"kind": "row_count", "lines": [], "counts": {"": 3}}, "P2"),
    ("log", {"entries": [make_entry(1), make_entry(2) | {"previous_hash": "other"}]}, "P2"),
    ("log", {"entries": [make_entry(1), make_entry(2), make_entry(3) | {"first_block": 2}]}, "P2"),
    ("convergence", {"end_time": 111}, "P3"),
    ("convergence", {"shard_count": 2}, "P3"),
    ("convergence", {"replicas": [make_replica("a"), make_replica("b")]}, "P3"),
    ("convergence", {"replicas": [make_replica("a"), make_replica("b"),
                                  replace(make_replica("c"), parts=[Part(1, 2, 1, 2, "m")])]}, "P3"),
    ("read", {"page_positions": [{}]}, "P4"),
    ("read", {"allows_stale": True, "lines": [FIRST]}, "P4"),
    ("read", {"allows_stale": True, "page_positions": [{"0": 1}]}, "P4"),
    ("read", {"min_positions": {"0": 3}}, "P4"),
    ("second", {"positions": {}}, "P4"),
    ("read", {"lines": [FIRST, SECOND, THIRD]}, "P5"),
    ("refused", {"outcome": ""}, "P5"),
    ("read", {"lines": [FIRST, FIRST._replace(block=2), SECOND]}, "P6"),
    ("read", {"lines": [FIRST._replace(block=2), SECOND]}, "P6"),
    ("read", {"lines": [FIRST]}, "P7"),
    ("read", {"local_shard": "0", "lines": [FIRST], "page_positions": [{"0": 1}]}, "P7"),
    ("read", {"kind": "count", "lines": [], "counts": {"A": 1}}, "P7"),
    ("storm", {"response_counts": {"0 connection_failed": 1}}, "P9"),
    ("storm", {"peak_resident_bytes": 201}, "P9"),
    ("storm", {"stored_line_count": 9}, "P9"),
    ("storm", {"stored_line_count": 11}, "P9"),
    ("storm", {"start_time": 22}, "P9"),
    ("refused", {"start_time": 15, "error_code": "overloaded"}, "P9"),
    ("read", {"lines": [FIRST._replace(digest=7), SECOND]}, "API"),
    ("read", {"lines": [FIRST, SECOND._replace(body_id="Z")]}, "API"),
    ("read", {"lines": [SECOND, FIRST]}, "API"),
    ("read", {"range_end": 200}, "API"),
    ("read", {"kind": "tail", "lines": [SECOND], "page_positions": [{"0": 0}, {"0": 2}]}, "API"),
    ("refused", {"status": 500}, "API"),
    ("refused", {"has_retry_after": False}, "API"),
    ("first", {"accepted_count": 0}, "API"),
])
def test_altered_record_violates_promise(history, name, changes, promise):
    setattr(history, name, replace(getattr(history, name), **changes))
    assert promise in history.get_violated_promises()


@pytest.mark.parametrize("effect, promise", [("no_quorum", "P5"), ("one_replica", "P1")])
def test_acknowledgement_during_an_outage_is_a_violation(history, effect, promise):
    history.others.append(Fault("outage", 15, 35, [effect]))
    assert history.get_violated_promises() == {promise}


def test_insert_that_hangs_without_a_quorum_violates_p5(history):
    history.refused = replace(history.refused, status=0, outcome="unknown", end_time=40)
    history.others.append(Fault("outage", 25, 45, ["no_quorum"]))
    assert history.get_violated_promises() == {"P5"}


@pytest.mark.parametrize("effect", ["power_cut", "store_loss"])
def test_line_lost_in_a_disaster_violates_p8(history, effect):
    history.others.append(Fault("disaster", 45, 46, [effect]))
    history.audit.lines = [FIRST]
    assert "P8" in history.get_violated_promises()


def test_retry_that_is_not_deduplicated_violates_p6(history):
    history.others.append(replace(history.first, start_time=12, end_time=13))
    assert history.get_violated_promises() == {"P6"}


@pytest.mark.parametrize("key", ["another key", None])
def test_distinct_batch_that_is_taken_for_a_retry_violates_p6(history, key):
    history.others.append(replace(history.first, start_time=12, end_time=13, key=key, deduplicated_count=1))
    assert "P6" in history.get_violated_promises()


def test_unkeyed_retry_counts_once_only_if_its_body_identifies_it(history):
    history.first.key = None
    history.others.append(replace(history.first, start_time=12, end_time=13, deduplicated_count=1))
    assert "P6" in history.get_violated_promises()
    history.bodies[0].identifies_retry = True
    assert not history.get_violated_promises()


def test_insert_with_unknown_outcome_may_be_stored_or_not(history):
    history.refused.outcome = "unknown"
    assert not history.get_violated_promises()
    history.log.entries.append(make_entry(3))
    history.audit = make_read(60, 3, [FIRST, SECOND, THIRD], is_audit=True)
    assert not history.get_violated_promises()


def test_reads_that_are_concurrent_or_allow_stale_may_lack_a_line(history):
    history.others += [make_read(20.5, 1, [FIRST]), make_read(40, 1, [FIRST], allows_stale=True)]
    assert not history.get_violated_promises()


@pytest.mark.parametrize("position, has_store_loss, is_allowed", [(3, True, True), (3, False, False), (2, True, False)])
def test_log_may_fork_only_past_acknowledged_entries_of_a_lost_store(history, position, has_store_loss, is_allowed):
    history.log.entries += [make_entry(3)] if position == 3 else []
    history.others.append(LogEntries("b", 70, "0", [make_entry(position) | {"hash": "other"}]))
    history.others += [Fault("wipe", 65, 66, ["store_loss"])] if has_store_loss else []
    assert history.get_violated_promises() == (set() if is_allowed else {"P2"})
