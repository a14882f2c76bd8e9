"""The history file: one JSON object per line, with the record's class name in "type".

Times are Unix seconds on the recorder's monotonic clock. A shard is a decimal string, as in the API's positions.
"""

import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

FORMAT_VERSION = 1
NANOSECONDS_PER_SECOND = 10**9
Positions = dict[str, int]

CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    return CLOCK_OFFSET + time.monotonic()


class SentLine(NamedTuple):
    service: str
    timestamp: int
    digest: int


class ReturnedLine(NamedTuple):
    body_id: str
    line_index: int
    shard: str
    block: int
    digest: int


class Part(NamedTuple):
    first_block: int
    last_block: int
    level: int
    row_count: int
    checksum: str


@dataclass
class Header:
    version: int
    run_id: str
    urls: list[str]


@dataclass
class Body:
    """A request body. It is recorded before its first insert is sent."""
    body_id: str
    identifies_retry: bool
    lines: list[SentLine]

    def __post_init__(self) -> None:
        self.lines = [SentLine(*line) for line in self.lines]


@dataclass
class Request:
    url: str
    start_time: float
    end_time: float
    status: int = 200  # 0 without a response.
    error_code: str = ""
    error_message: str = ""
    has_retry_after: bool = False


@dataclass
class Insert(Request):
    body_id: str = ""
    key: str | None = None
    outcome: str = ""
    accepted_count: int = 0
    deduplicated_count: int = 0
    positions: Positions = field(default_factory=dict)


@dataclass
class Read(Request):
    """All pages of a query, or all polls of a tail. `kind` is lines, tail, count or row_count."""
    kind: str = "lines"
    service: str = ""
    range_start: int = 0  # Inclusive, in nanoseconds.
    range_end: int = 0  # Exclusive.
    is_forward: bool = False
    local_shard: str | None = None
    allows_stale: bool = False
    is_audit: bool = False
    min_positions: Positions = field(default_factory=dict)
    page_positions: list[Positions] = field(default_factory=list)
    lines: list[ReturnedLine] = field(default_factory=list)
    counts: dict[str, int] = field(default_factory=dict)  # By body id; row_count has the single key "".

    def __post_init__(self) -> None:
        self.lines = [ReturnedLine(*line) for line in self.lines]


@dataclass
class Replica:
    """A response of /api/v1/shards/N."""
    url: str
    time: float
    shard: str
    state: str
    position: int
    log_position: int
    first_block: int
    last_block: int
    parts: list[Part]

    def __post_init__(self) -> None:
        self.parts = [Part(*part) for part in self.parts]


@dataclass
class LogEntries:
    """The entries of a response of /api/v1/shards/N/log that differ from the last ones recorded at their position."""
    url: str
    time: float
    shard: str
    entries: list[dict[str, Any]]


@dataclass
class CopyProbe:
    """The log position of each active replica, read just after `position` was acknowledged."""
    start_time: float
    end_time: float
    shard: str
    position: int
    log_positions: dict[str, int]


@dataclass
class Convergence:
    """The first equal snapshots of each shard's replicas after the faults stopped, or the last ones on a timeout."""
    start_time: float
    end_time: float
    shard_count: int
    replicas: list[Replica]

    def __post_init__(self) -> None:
        self.replicas = [Replica(**replica) if isinstance(replica, dict) else replica for replica in self.replicas]


@dataclass
class HealthSample:
    """A response of /api/v1/status."""
    url: str
    time: float
    health: str
    reaches_store: bool  # Of the node at `url`, which refuses inserts otherwise.
    refusing_shards: list[str]
    unreadable_shards: list[str]
    recent_insert_failure_count: int = 0


@dataclass
class Fault:
    """A fault that was in effect for the whole interval. `effects` is a subset of FAULT_EFFECTS."""
    name: str
    start_time: float
    end_time: float
    effects: list[str] = field(default_factory=list)
    urls: list[str] = field(default_factory=list)  # The gateways that the fault affects.


FAULT_EFFECTS = {
    "no_quorum": "no node reaches a store quorum, so no new line may be acknowledged",
    "one_replica": "no shard has two usable replicas, so no new line may be acknowledged",
    "disk_loss": "one machine's data is lost, until it is rebuilt",
    "power_cut": "all machines lose power",
    "store_loss": "the store is wiped or rolled back, until restore-log returns",
}


@dataclass
class Storm:
    """One service's overload. `response_counts` is by "STATUS CODE"."""
    start_time: float
    end_time: float
    response_counts: dict[str, int]
    acknowledged_line_count: int
    unknown_line_count: int
    stored_line_count: int
    peak_resident_bytes: int
    memory_limit_bytes: int


Record = Header | Body | Insert | Read | Replica | LogEntries | CopyProbe | Convergence | HealthSample | Fault | Storm
_RECORD_TYPES = {record_type.__name__: record_type for record_type in (
    Header, Body, Insert, Read, Replica, LogEntries, CopyProbe, Convergence, HealthSample, Fault, Storm)}


class HistoryWriter:
    """Appends records from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", encoding="utf-8")
        self._lock = threading.Lock()

    def write_record(self, record: Record) -> None:
        text = json.dumps({"type": type(record).__name__} | vars(record), separators=(",", ":"), default=vars)
        with self._lock:
            self._file.write(text + "\n")
            self._file.flush()

    def close(self) -> None:
        self._file.close()


def read_records(paths: Iterable[Path]) -> Iterator[Record]:
    for path in paths:
        with path.open(encoding="utf-8") as file:
            for line_number, text in enumerate(file, 1):
                try:
                    fields = json.loads(text)
                    record: Record = _RECORD_TYPES[fields.pop("type")](**fields)
                except (ValueError, KeyError, TypeError) as error:
                    raise ValueError(f"{path}:{line_number}: invalid history record: {error!r}") from error
                if isinstance(record, Header) and record.version != FORMAT_VERSION:
                    raise ValueError(f"{path}: history version is {record.version}, expected {FORMAT_VERSION}")
                yield record
