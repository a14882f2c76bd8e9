"""Generates request bodies whose lines name their body and index."""

import json
import random
import zlib
from datetime import datetime, timezone
from typing import Any

from .history import NANOSECONDS_PER_SECOND, Body, ReturnedLine, SentLine, get_time

MAX_LATENESS_SECONDS = 120
MAX_LINE_COUNT = 12
# This many distinct trace ids identify a retry that has no key.
MIN_TRACE_ID_COUNT = 10


def format_timestamp(timestamp: int) -> str:
    seconds, nanoseconds = divmod(timestamp, NANOSECONDS_PER_SECOND)
    return f"{datetime.fromtimestamp(seconds, timezone.utc):%Y-%m-%dT%H:%M:%S}.{nanoseconds:09d}Z"


def compute_digest(line: dict[str, Any]) -> int:
    return zlib.crc32(json.dumps(line, sort_keys=True).encode())


def summarize_line(line: dict[str, Any]) -> ReturnedLine:
    """`line` comes from a response with provenance=true."""
    fields = dict(line)
    shard, block = fields.pop("_shard", -1), fields.pop("_block", -1)
    return ReturnedLine(fields.get("body_id", ""), fields.get("index", -1), str(shard), block, compute_digest(fields))


def generate_body(body_id: str, services: list[str], has_precise_timestamps: bool, identifies_retry: bool,
                  generator: random.Random) -> tuple[Body, bytes]:
    """All lines share one timestamp, which exercises paging. It has nanoseconds, or whole seconds."""
    lateness = generator.uniform(0, MAX_LATENESS_SECONDS) if generator.random() < 0.05 else 0
    timestamp = int((get_time() - lateness) * NANOSECONDS_PER_SECOND)
    timestamp = timestamp | 1 if has_precise_timestamps else timestamp - timestamp % NANOSECONDS_PER_SECOND
    lines: list[dict[str, Any]] = [{
        "timestamp": format_timestamp(timestamp),
        "service": generator.choice(services),
        "level": generator.choice(["debug", "info", "warn", "error"]),
        "message": f"request {generator.getrandbits(64):016x} took {generator.randrange(9999):04d} ms \"é日本\"\n\tat f",
        "body_id": body_id,
        "index": index,
        "detail": {"id": generator.getrandbits(63), "is_retry": generator.random() < 0.5, "tags": ["a", index, None]},
    } for index in range(generator.randint(MIN_TRACE_ID_COUNT if identifies_retry else 1, MAX_LINE_COUNT))]
    if identifies_retry:
        lines = [{**line, "trace_id": f"{generator.getrandbits(128):032x}"} for line in lines]
    sent_lines = [SentLine(line["service"], timestamp, compute_digest(line)) for line in lines]
    content = "".join(json.dumps(line, ensure_ascii=False) + "\n" for line in lines).encode()
    return Body(body_id, identifies_retry, sent_lines), content
