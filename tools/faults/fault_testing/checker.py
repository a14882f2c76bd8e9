"""Judges a history against the promises. It reads only the history, never the cluster."""

import math
from collections import defaultdict
from typing import Callable, Iterable

from .health_checks import HealthCheck
from .history import Convergence, CopyProbe, Insert, Read, Record, Replica, Storm
from .model import LineId, Model
from .observer import are_converged
from .read_checks import ReadCheck, check_error_format
from .verdict import Verdict

CONVERGENCE_LIMIT_SECONDS = 60
# Twice the documented 5 s within which an insert is answered.
REFUSAL_LIMIT_SECONDS = 9.9


def check_history(get_records: Callable[[], Iterable[Record]]) -> Verdict:
    """Calls `get_records` twice, so that the reads need not fit in memory."""
    model, verdict = Model(get_records()), Verdict()
    _check_logs(model, verdict)
    _check_locations(model, verdict)
    for insert in model.inserts:
        _check_insert(insert, model, verdict)
    has_audit = has_convergence = False
    health_check = HealthCheck()
    for record in get_records():
        health_check.add_record(record)
        if isinstance(record, Read):
            has_audit |= record.is_audit
            ReadCheck(record, model, verdict).run_checks()
        elif isinstance(record, Replica):
            _check_replica(record, model, verdict)
        elif isinstance(record, CopyProbe):
            _check_copy_probe(record, model, verdict)
        elif isinstance(record, Convergence):
            has_convergence = True
            _check_convergence(record, model, verdict)
        elif isinstance(record, Storm):
            _check_storm(record, model, verdict)
    health_check.run_checks(verdict)
    verdict.expect("P1", has_audit, "the history has no audit")
    verdict.expect("P1", any(insert.status == 200 for insert in model.inserts), "no insert was acknowledged")
    verdict.expect("P3", has_convergence, "the history has no convergence record")
    return verdict


def _check_logs(model: Model, verdict: Verdict) -> None:
    for fork in model.forks:
        # With the store, an entry may be lost that was not acknowledged.
        is_allowed = any(fork.position > model.get_acknowledged_position(fork.shard, fault.start_time)
                         for fault in model.get_faults("store_loss", fork.first_time, fork.second_time))
        verdict.expect("P2", is_allowed, "two different log entries have one position:", fork)
    for shard, log in model.logs.items():
        for position, entry in log.entries.items():
            if position - 1 in log.entries:
                verdict.expect("P2", entry["previous_hash"] == log.entries[position - 1]["hash"],
                               "the hash chain is broken in shard", shard, entry)
            if entry["type"] == "CreatePart" and position - 1 in log.last_blocks:
                verdict.expect("P2", entry["first_block"] == log.last_blocks[position - 1] + 1,
                               "block numbers are not consecutive in shard", shard, entry)


def _check_locations(model: Model, verdict: Verdict) -> None:
    """Finds a second copy even if no single read showed both."""
    for line_id, counts in model.locations.items():
        max_count = model.get_max_copy_count(line_id.body_id, math.inf)
        if len(counts) > 1 and max_count > 0:
            verdict.expect("P6", counts.total() <= max_count, "too many blocks hold", line_id, counts)


def _check_insert(insert: Insert, model: Model, verdict: Verdict) -> None:
    check_error_format(insert, verdict)
    if insert.status not in (0, 200):
        verdict.expect("P5", insert.outcome in ("refused", "unknown"), "a failed insert has no outcome:", insert)
    for effect, promise in (("no_quorum", "P5"), ("one_replica", "P1")):
        for fault in model.get_faults(effect, insert.start_time, insert.end_time):
            if fault.start_time < insert.start_time and insert.end_time < fault.end_time:
                is_old = model.get_submission(insert).first_storable_time < fault.start_time
                verdict.expect(promise, insert.status != 200 or is_old, "acknowledged during", fault, insert)
                is_unanswered = insert.status == 0 and insert.end_time - insert.start_time > REFUSAL_LIMIT_SECONDS
                verdict.expect("P5", not is_unanswered or insert.url in fault.urls, "not refused during", fault, insert)
    if insert.status == 200:
        _check_acknowledgement(insert, model, verdict)


def _check_acknowledgement(insert: Insert, model: Model, verdict: Verdict) -> None:
    line_count, submission = len(model.bodies[insert.body_id].lines), model.get_submission(insert)
    verdict.expect("API", insert.accepted_count == line_count, "accepted differs from", line_count, insert)
    verdict.expect("P4", bool(insert.positions), "an acknowledgement has no positions:", insert)
    if submission.acknowledgement_time < insert.start_time:
        verdict.expect("P6", insert.deduplicated_count == line_count, "a retry was not recognized:", insert)
    for index in range(line_count):
        locations = model.locations[LineId(insert.body_id, index)]
        if locations:
            is_in_log = any(location.shard in insert.positions
                            and (model.get_position(location) or 0) <= insert.positions[location.shard]
                            for location in locations)
            verdict.expect("P1", is_in_log, "the acknowledged positions do not contain line", index, locations, insert)


def _check_copy_probe(probe: CopyProbe, model: Model, verdict: Verdict) -> None:
    is_acknowledged = probe.position <= model.get_acknowledged_position(probe.shard, probe.start_time)
    if is_acknowledged and not model.get_faults("disk_loss", probe.start_time, probe.end_time):
        lagging_count = sum(position < probe.position for position in probe.log_positions.values())
        verdict.expect("P1", lagging_count < 2, "two replicas lack an acknowledged entry:", probe)


def _check_replica(replica: Replica, model: Model, verdict: Verdict) -> None:
    if replica.state != "active":
        verdict.expect("P2", not replica.parts, "a replica that is not active shows parts:", replica)
        return
    first_blocks = [part.first_block for part in replica.parts] + [replica.last_block + 1]
    expected_first_blocks = [replica.first_block] + [part.last_block + 1 for part in replica.parts]
    verdict.expect("P2", first_blocks == expected_first_blocks, "the parts have a gap or an overlap:", replica)
    if model.is_superseded(replica.shard, replica.position, replica.time):
        return
    log = model.logs[replica.shard]
    if replica.position in log.last_blocks:
        verdict.expect("P2", replica.last_block == log.last_blocks[replica.position], "the log ends at block",
                       log.last_blocks[replica.position], replica)
    if replica.position in log.row_counts:
        verdict.expect("P2", sum(part.row_count for part in replica.parts) == log.row_counts[replica.position],
                       "the log has row count", log.row_counts[replica.position], replica)


def _check_convergence(convergence: Convergence, model: Model, verdict: Verdict) -> None:
    replicas_by_shard = defaultdict(list)
    for replica in convergence.replicas:
        replicas_by_shard[replica.shard].append(replica)
        _check_replica(replica, model, verdict)
    duration = convergence.end_time - convergence.start_time
    verdict.expect("P3", duration <= CONVERGENCE_LIMIT_SECONDS, f"convergence at {convergence.start_time:.1f} took",
                   f"{duration:.1f} s")
    verdict.expect("P3", len(replicas_by_shard) == convergence.shard_count, "only these shards answered:",
                   list(replicas_by_shard))
    for shard, replicas in replicas_by_shard.items():
        position = model.get_acknowledged_position(shard, convergence.start_time)
        verdict.expect("P3", are_converged(replicas) and all(replica.position >= position for replica in replicas),
                       f"shard {shard} did not converge at or past position {position}:",
                       [(replica.url, replica.state, replica.position, len(replica.parts)) for replica in replicas])


def _check_storm(storm: Storm, model: Model, verdict: Verdict) -> None:
    verdict.expect("P9", storm.response_counts.keys() <= {"200 ", "503 overloaded"}, "unexpected responses:", storm)
    verdict.expect("P9", storm.peak_resident_bytes <= storm.memory_limit_bytes, "memory is over its limit:", storm)
    verdict.expect("P9", 0 <= storm.stored_line_count - storm.acknowledged_line_count <= storm.unknown_line_count,
                   "lines were dropped, or stored although refused:", storm)
    inserts = [insert for insert in model.inserts if storm.start_time < insert.start_time < storm.end_time]
    verdict.expect("P9", any(insert.status == 200 for insert in inserts), "no other service was served:", storm)
    for insert in inserts:
        verdict.expect("P9", insert.error_code != "overloaded", "another service was refused:", insert)
