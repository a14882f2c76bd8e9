"""The record: one JSON event per line, with times from one monotonic clock. The checker reads nothing else."""

import json
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

Event = dict[str, Any]


class Recorder:
    """Appends events to a file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        self.add("origin", unix_time=time.time())

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def add(self, kind: str, **members: Any) -> None:
        line = json.dumps({"kind": kind, "time": self.get_time(), **members}, separators=(",", ":"), default=repr)
        with self._lock:
            self._file.write(line + "\n")

    def expect_equal(self, promise: str, subject: str, actual: Any, expected: Any) -> None:
        self.add("comparison", promise=promise, subject=subject, operator="==", actual=actual, expected=expected)

    def expect_at_most(self, promise: str, subject: str, actual: float, limit: float) -> None:
        self.add("comparison", promise=promise, subject=subject, operator="<=", actual=actual, expected=limit)

    def expect_at_least(self, promise: str, subject: str, actual: float, limit: float) -> None:
        self.add("comparison", promise=promise, subject=subject, operator=">=", actual=actual, expected=limit)

    @contextmanager
    def open_window(self, subject: str, expectations: list[str], excluded_urls: list[str]) -> Iterator[None]:
        """Declares what must hold for the requests of an interval, except those sent to `excluded_urls`."""
        start = self.get_time()
        yield
        self.add("window", subject=subject, expectations=expectations, excluded_urls=excluded_urls, start=start)


def load_record(path: Path) -> list[Event]:
    with path.open(encoding="utf-8") as record_file:
        return [json.loads(line) for line in record_file]
