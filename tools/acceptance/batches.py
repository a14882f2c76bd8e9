"""Batches whose lines follow from a few numbers, so that the checker can regenerate what was sent."""

import functools
import hashlib
import json
import time
import zlib
from dataclasses import dataclass
from typing import Any

SERVICES = [f"svc-{index}" for index in range(8)]
_SERVICE_BY_TRAFFIC = [0] * 12 + [1] * 6 + [2] * 4 + [3] * 3 + [4, 4, 5, 6, 7]
_LEVELS = ["info", "info", "debug", "warn", "error"]
_HOUR_NANOSECONDS = 3600 * 10**9

Line = dict[str, Any]


@dataclass(frozen=True)
class Batch:
    """A bulk batch is one fixed body under its own key and service, and is only counted; others are compared."""

    number: int
    line_count: int
    created_nanoseconds: int
    is_bulk: bool

    def get_service(self, index: int) -> str:
        if self.is_bulk:
            return f"bulk-{self.number}"
        return SERVICES[_SERVICE_BY_TRAFFIC[(self.number * 7 + index * 11) % len(_SERVICE_BY_TRAFFIC)]]

    def get_trace_id(self, index: int) -> str:
        return "1" + hashlib.md5(f"{self.number}/{index}".encode()).hexdigest()[1:]

    def create_line(self, index: int) -> Line:
        """Most lines share their timestamp with lines of other batches; some are hours late or ahead."""
        whole_second = self.created_nanoseconds // 10**9 * 10**9
        timestamp = self.created_nanoseconds | 1 if index == 0 else whole_second
        timestamp += {5: -3, 9: 2}.get(index % 17, 0) * _HOUR_NANOSECONDS
        trace_id = self.get_trace_id(index)
        message = f"GET /orders/{self.number:07d} took {index}.0{index % 7} ms, span {trace_id[:16]}"
        if index % 13 == 12:
            message += " 超时 \U0001f525\n\tat Handler.run(Handler.java:42)" * (index % 5 + 1)
        return {"timestamp": format_timestamp(timestamp), "service": self.get_service(index),
                "level": _LEVELS[index % len(_LEVELS)], "message": message, "batch": self.number, "index": index,
                "trace_id": trace_id, "http": {"status": 200 + index % 4, "id": 2**63 - 1 - index},
                f"key{self.number % 300}": [index, None, True]}

    def create_body(self) -> bytes:
        if self.is_bulk:
            return create_bulk_body(self.line_count)
        return encode_lines([self.create_line(index) for index in range(self.line_count)])


@functools.cache
def create_bulk_body(line_count: int) -> bytes:
    return encode_lines([{"level": "info", "message": f"object {hashlib.sha256(str(index).encode()).hexdigest()} read"}
                         for index in range(line_count)])


def encode_lines(lines: list[Line]) -> bytes:
    return "".join(json.dumps(line, ensure_ascii=False) + "\n" for line in lines).encode()


def format_timestamp(nanoseconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(nanoseconds // 10**9)) + f".{nanoseconds % 10**9:09d}Z"


def compute_digest(line: Line) -> int:
    return zlib.crc32(json.dumps(line, sort_keys=True).encode())
