"""Judges one read against the model."""

from collections import Counter

from .history import Positions, Read, Request
from .model import LineId, Location, Model
from .verdict import Verdict


def check_error_format(request: Request, verdict: Verdict) -> None:
    """Every request of the recorder is valid, so any error is transient, or names a node without the replica."""
    if request.status not in (0, 200) and request.error_code != "not_replica":
        verdict.expect("API", request.status == 503 and request.has_retry_after and request.error_code != "",
                       "a transient failure is not a 503 with Retry-After and a code:", request.url, request.start_time,
                       request.status, request.error_code, request.error_message)


class ReadCheck:
    def __init__(self, read: Read, model: Model, verdict: Verdict) -> None:
        self._read = read
        self._model = model
        self._verdict = verdict
        self._label = (f"{read.kind} read of {read.service} at {read.url} (start_time={read.start_time:.3f}, "
                       f"local_shard={read.local_shard}, positions={read.page_positions[:1]}):")
        self._copy_counts = Counter(LineId(*line[:2]) for line in read.lines)
        self._located_counts = Counter((LineId(*line[:2]), Location(line.shard, line.block)) for line in read.lines)
        # Each page reads the data as it is then.
        self._lowest_positions: Positions = {}
        self._highest_positions: Positions = {}
        for positions in read.page_positions:
            for shard, position in positions.items():
                self._lowest_positions[shard] = min(self._lowest_positions.get(shard, position), position)
                self._highest_positions[shard] = max(self._highest_positions.get(shard, position), position)

    def run_checks(self) -> None:
        read = self._read
        check_error_format(read, self._verdict)
        if read.is_audit:
            self._expect("P1", read.status == 200, "the audit failed with", read.error_code, read.error_message)
        if not self._check_returned_lines() or read.status != 200:
            return
        self._check_positions()
        if read.kind == "tail":
            self._check_tail()
        elif read.kind == "row_count":
            self._check_row_count()
        else:
            line_ids = self._model.get_lines_in_range(read.service, read.range_start, read.range_end)
            if read.kind == "count":
                self._check_counts(line_ids)
            else:
                self._check_completeness(line_ids)

    def _expect(self, promise: str, condition: bool, *evidence: object) -> None:
        self._verdict.expect(promise, condition, self._label, *evidence)

    def _check_returned_lines(self) -> bool:
        """Returns whether every line is one that was sent."""
        read, order_keys = self._read, []
        for line in read.lines:
            body = self._model.bodies.get(line.body_id)
            if body is None or not 0 <= line.line_index < len(body.lines):
                self._expect("API", False, "returned a line that was never sent:", line)
                return False
            sent = body.lines[line.line_index]
            is_selected = (sent.service == read.service and read.local_shard in (None, line.shard)
                           and (read.kind == "tail" or read.range_start <= sent.timestamp < read.range_end))
            self._expect("API", is_selected and sent.digest == line.digest, "line is altered or not selected:", line)
            order_keys.append((sent.timestamp, int(line.shard), line.block))
            position = self._model.get_position(Location(line.shard, line.block))
            highest_position = self._highest_positions.get(line.shard, -1)
            if position is not None and not self._model.is_superseded(line.shard, highest_position, read.start_time):
                self._expect("P4", position <= highest_position, line, "is at the later position", position)
        if read.kind == "lines":
            self._expect("API", order_keys == sorted(order_keys, reverse=not read.is_forward), "lines are out of order")
        for (line_id, location), count in self._located_counts.items():
            self._check_max_count(line_id, count, "P2", location)
        for line_id, count in self._copy_counts.items():
            self._check_max_count(line_id, count, "P6", self._model.locations[line_id])
        return True

    def _check_max_count(self, line_id: LineId, count: int, promise: str, evidence: object) -> None:
        max_count = self._model.get_max_copy_count(line_id.body_id, self._read.end_time)
        self._expect(promise if max_count > 0 else "P5", count <= max_count, line_id, "has count", count,
                     "but inserts that were not refused allow", max_count, evidence)

    def _check_positions(self) -> None:
        read = self._read
        self._expect("P4", all(read.page_positions), "a response has no positions")
        for shard, position in read.min_positions.items():
            # A query that does not read a shard need not report it.
            if shard in self._lowest_positions or shard == read.local_shard:
                self._expect("P4", self._lowest_positions.get(shard, -1) >= position, "is behind", read.min_positions)
        if not read.allows_stale:
            for shard, position in self._lowest_positions.items():
                acknowledged_position = self._model.get_acknowledged_position(shard, read.start_time)
                self._expect("P7", position >= acknowledged_position, "shard", shard, "had acknowledged position",
                             acknowledged_position)

    def _check_completeness(self, line_ids: list[LineId]) -> None:
        read = self._read
        for line_id in line_ids:
            self._check_locations(line_id, {}, self._lowest_positions, "P4")
            if read.local_shard is None and not read.allows_stale:
                min_count = self._model.get_min_copy_count(line_id.body_id, read.start_time)
                self._expect(self._get_loss_promise(line_id), self._copy_counts[line_id] >= min_count, line_id,
                             "has count", self._copy_counts[line_id], "but acknowledgements require", min_count)

    def _get_loss_promise(self, line_id: LineId) -> str:
        if not self._read.is_audit:
            return "P7"
        submissions = self._model.get_submissions(line_id.body_id)
        if len(submissions) > 1:
            return "P6"
        start_time = min((submission.acknowledgement_time for submission in submissions), default=self._read.end_time)
        has_disaster = any(self._model.get_faults(effect, start_time, self._read.end_time)
                           for effect in ("power_cut", "store_loss"))
        return "P8" if has_disaster else "P1"

    def _check_locations(self, line_id: LineId, after: Positions, until: Positions, promise: str) -> None:
        """Expects each copy of the line whose block is at a position in (after, until]."""
        for location, count in self._model.locations[line_id].items():
            position = self._model.get_position(location)
            if (position is None or not after.get(location.shard, 0) < position <= until.get(location.shard, 0)
                    or self._model.is_superseded(location.shard, until[location.shard], self._read.start_time)):
                continue
            self._expect(promise, self._located_counts[line_id, location] == count, "lacks", line_id, "of", location,
                         "at position", position)

    def _check_tail(self) -> None:
        first_positions, last_positions = self._read.page_positions[0], self._read.page_positions[-1]
        for shard, position in last_positions.items():
            # A shard that joins a tail later had no line of the service before.
            after = first_positions.get(shard, 0)
            for line_id in self._model.get_lines_between_positions(self._read.service, shard, after, position):
                self._check_locations(line_id, {shard: after}, {shard: position}, "API")

    def _check_counts(self, line_ids: list[LineId]) -> None:
        read = self._read
        line_counts = Counter(line_id.body_id for line_id in line_ids)
        for body_id in line_counts.keys() | read.counts.keys():
            count = read.counts.get(body_id, 0)
            min_count = line_counts[body_id] * self._model.get_min_copy_count(body_id, read.start_time)
            max_count = line_counts[body_id] * self._model.get_max_copy_count(body_id, read.end_time)
            self._expect("P7", count >= min_count, "body", body_id, "has count", count, "below", min_count)
            self._expect("P2", count <= max_count, "body", body_id, "has count", count, "above", max_count)

    def _check_row_count(self) -> None:
        for shard, position in self._lowest_positions.items():
            expected_count = self._model.logs[shard].row_counts.get(position)
            if expected_count is not None and not self._model.is_superseded(shard, position, self._read.start_time):
                self._expect("P2", self._read.counts.get("", 0) == expected_count, "counted", self._read.counts,
                             "but the log has", expected_count)
