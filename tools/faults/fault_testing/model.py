"""What a history establishes: each shard's log, each line's blocks, and how often a line may be stored."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any, Iterable, NamedTuple

from .history import Body, Fault, Insert, LogEntries, Read, Record


class LineId(NamedTuple):
    body_id: str
    line_index: int


class Location(NamedTuple):
    shard: str
    block: int


@dataclass
class Submission:
    """The inserts of one body that the product must store as one."""
    first_storable_time: float = math.inf  # The start of the first insert that was not refused.
    first_acknowledgement: Insert | None = None

    @property
    def acknowledgement_time(self) -> float:
        return self.first_acknowledgement.end_time if self.first_acknowledgement else math.inf


@dataclass
class ShardLog:
    """The last version seen of each entry. The recorder may have missed entries that were trimmed."""
    entries: dict[int, dict[str, Any]] = field(default_factory=dict)
    block_positions: dict[int, int] = field(default_factory=dict)
    # By position: the last block and, if no earlier entry is missing or drops blocks, the total row count.
    last_blocks: dict[int, int] = field(default_factory=lambda: {0: 0})
    row_counts: dict[int, int] = field(default_factory=lambda: {0: 0})

    def build_indexes(self) -> None:
        positions_by_hash = {entry["hash"]: position for position, entry in self.entries.items()}
        for position, entry in sorted(self.entries.items()):
            is_epoch_start = entry["type"] == "StartEpoch"
            previous = positions_by_hash.get(entry["previous_hash"], -1) if is_epoch_start else position - 1
            is_insert = entry["type"] == "CreatePart"
            if is_insert:
                self.block_positions |= dict.fromkeys(range(entry["first_block"], entry["last_block"] + 1), position)
                self.last_blocks[position] = entry["last_block"]
            elif previous in self.last_blocks:
                self.last_blocks[position] = self.last_blocks[previous]
            if previous in self.row_counts and entry["type"] != "DropRange":
                self.row_counts[position] = self.row_counts[previous] + (entry["rows"] if is_insert else 0)


class Fork(NamedTuple):
    """Two different entries at one position."""
    shard: str
    position: int
    first_time: float
    second_time: float


class Model:
    def __init__(self, records: Iterable[Record]) -> None:
        self.bodies: dict[str, Body] = {}
        self.inserts: list[Insert] = []
        self.faults: list[Fault] = []
        self.forks: list[Fork] = []
        self.logs: dict[str, ShardLog] = defaultdict(ShardLog)
        # The most copies of a line that one read showed in each block.
        self.locations: dict[LineId, Counter[Location]] = defaultdict(Counter)
        self._submissions: dict[str, dict[object, Submission]] = defaultdict(lambda: defaultdict(Submission))
        self._entry_times: dict[tuple[str, int], float] = {}
        for record in records:
            self._add_record(record)
        for log in self.logs.values():
            log.build_indexes()
        self._lines_by_service: dict[str, list[tuple[int, LineId]]] = defaultdict(list)
        for body in self.bodies.values():
            for index, line in enumerate(body.lines):
                self._lines_by_service[line.service].append((line.timestamp, LineId(body.body_id, index)))
        for lines in self._lines_by_service.values():
            lines.sort()
        self._blocks_by_service = self._index_blocks()
        self._acknowledged_positions = self._index_acknowledgements()

    def get_submission(self, insert: Insert) -> Submission:
        is_recognizable = insert.key is not None or self.bodies[insert.body_id].identifies_retry
        return self._submissions[insert.body_id][insert.key if is_recognizable else id(insert)]

    def get_submissions(self, body_id: str) -> list[Submission]:
        return list(self._submissions[body_id].values())

    def get_min_copy_count(self, body_id: str, time: float) -> int:
        return sum(submission.acknowledgement_time < time for submission in self._submissions[body_id].values())

    def get_max_copy_count(self, body_id: str, time: float) -> int:
        return sum(submission.first_storable_time < time for submission in self._submissions[body_id].values())

    def get_lines_in_range(self, service: str, start: int, end: int) -> list[LineId]:
        lines = self._lines_by_service[service]
        return [line_id for _, line_id in lines[bisect_left(lines, (start,)):bisect_left(lines, (end,))]]

    def get_lines_between_positions(self, service: str, shard: str, after: int, until: int) -> set[LineId]:
        lines = self._blocks_by_service[service, shard]
        return {line_id for _, line_id in lines[bisect_left(lines, (after + 1,)):bisect_left(lines, (until + 1,))]}

    def get_position(self, location: Location) -> int | None:
        return self.logs[location.shard].block_positions.get(location.block)

    def get_acknowledged_position(self, shard: str, time: float) -> int:
        times, positions = self._acknowledged_positions.get(shard, ([], []))
        index = bisect_right(times, time)
        return positions[index - 1] if index > 0 else 0

    def get_faults(self, effect: str, start_time: float, end_time: float) -> list[Fault]:
        return [fault for fault in self.faults
                if effect in fault.effects and fault.start_time <= end_time and start_time <= fault.end_time]

    def is_superseded(self, shard: str, position: int, time: float) -> bool:
        """Whether an observation reflects entries that were replaced later. The fork is judged on its own."""
        return any(fork.shard == shard and fork.position <= position and time < fork.second_time for fork in self.forks)

    def _add_record(self, record: Record) -> None:
        if isinstance(record, Body):
            self.bodies[record.body_id] = record
        elif isinstance(record, Fault):
            self.faults.append(record)
        elif isinstance(record, Insert):
            self.inserts.append(record)
            submission = self.get_submission(record)
            if record.outcome != "refused":
                submission.first_storable_time = min(submission.first_storable_time, record.start_time)
            if record.status == 200 and record.end_time < submission.acknowledgement_time:
                submission.first_acknowledgement = record
        elif isinstance(record, LogEntries):
            for entry in record.entries:
                entries, position = self.logs[record.shard].entries, entry["position"]
                if entries.get(position, entry) != entry:
                    first_time = self._entry_times[record.shard, position]
                    self.forks.append(Fork(record.shard, position, first_time, record.time))
                entries[position], self._entry_times[record.shard, position] = entry, record.time
        elif isinstance(record, Read):
            for line, count in Counter(record.lines).items():
                counts, location = self.locations[LineId(*line[:2])], Location(line.shard, line.block)
                counts[location] = max(counts[location], count)

    def _index_blocks(self) -> dict[tuple[str, str], list[tuple[int, LineId]]]:
        index: dict[tuple[str, str], list[tuple[int, LineId]]] = defaultdict(list)
        for service, lines in self._lines_by_service.items():
            for _, line_id in lines:
                for location in self.locations[line_id]:
                    if (position := self.get_position(location)) is not None:
                        index[service, location.shard].append((position, line_id))
        for positioned_lines in index.values():
            positioned_lines.sort()
        return index

    def _index_acknowledgements(self) -> dict[str, tuple[list[float], list[int]]]:
        """Uses the position of each acknowledged block: a retry may report a later, unacknowledged position."""
        by_shard: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for insert in self.inserts:
            if insert.status == 200 and insert.deduplicated_count == 0:
                for shard, position in insert.positions.items():
                    by_shard[shard].append((insert.end_time, position))
        for pairs in by_shard.values():
            pairs.sort()
        return {shard: ([time for time, _ in pairs], list(accumulate((position for _, position in pairs), max)))
                for shard, pairs in by_shard.items()}
