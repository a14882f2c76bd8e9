"""An index of a record: what became of each batch, and which lines the final audit found."""

import collections
import functools
from dataclasses import dataclass, field

from .batches import Batch, compute_digest
from .record import Event


@dataclass
class BatchHistory:
    batch: Batch
    attempts: list[Event] = field(default_factory=list)

    @functools.cached_property
    def acknowledgement(self) -> Event | None:
        successes = [attempt for attempt in self.attempts if attempt["status"] == 200]
        return min(successes, key=lambda attempt: float(attempt["time"])) if successes else None

    @functools.cached_property
    def first_possible_time(self) -> float:
        """The start of the first attempt that was not refused; infinity if no line may ever be visible."""
        return min((float(attempt["start"]) for attempt in self.attempts
                    if attempt.get("error", {}).get("outcome") != "refused"), default=float("inf"))

    @functools.cached_property
    def service_counts(self) -> collections.Counter[str]:
        if self.batch.is_bulk:
            return collections.Counter({self.batch.get_service(0): self.batch.line_count})
        return collections.Counter(self.batch.get_service(index) for index in range(self.batch.line_count))

    @functools.cached_property
    def digests(self) -> list[int]:
        return [compute_digest(self.batch.create_line(index)) for index in range(self.batch.line_count)]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.batches = {event["batch"]["number"]: BatchHistory(Batch(**event["batch"]))
                        for event in self.events["batch"]}
        for attempt in self.events["insert"]:
            self.batches[attempt["batch"]].attempts.append(attempt)
        self.final_export = next((export for export in self.events["export"] if export["is_final"]), None)
        self.final_lines = self.final_export["lines"] if self.final_export else []
        self.shard_counts = collections.Counter((line[0], line[4]) for line in self.final_lines)
        self.final_blocks = {(line[4], line[5]) for line in self.final_lines}
