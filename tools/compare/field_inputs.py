"""The inputs of measure_field_queries.py. Each is one hour of NDJSON, in segments with their own seeds."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from cluster import DEFAULT_BIN_DIRECTORY

START_SECONDS = 1_799_323_200
DURATION_SECONDS = 3600
END_SECONDS = START_SECONDS + DURATION_SECONDS
SERVICE_COUNT = 3000
SEGMENT_COUNT = 240
SEGMENT_SECONDS = DURATION_SECONDS // SEGMENT_COUNT

# Takes the index of a segment and its line count.
SegmentGenerator = Callable[[int, int], bytes]

SERVICE_WEIGHTS = [1 / (rank + 1) for rank in range(SERVICE_COUNT)]
METHOD_WEIGHTS = {"GET": 75, "POST": 18, "PUT": 5, "DELETE": 2}
STATUS_WEIGHTS = {200: 80, 204: 5, 304: 8, 404: 5, 500: 1, 503: 1}
RESOURCES = ["orders", "users", "carts", "products", "invoices"]
USER_AGENTS = ["curl/8.5.0", "okhttp/4.12.0", "Go-http-client/2.0"] + [
    f"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/{major}.0.0.0 Safari/537.36"
    for major in range(120, 126)]
ADDRESS_COUNT = 50_000


def make_bench_generator(*flags: str) -> SegmentGenerator:
    def generate_segment(index: int, line_count: int) -> bytes:
        command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", *flags, "--services", SERVICE_COUNT,
                   "--lines", line_count, "--seed", index + 1, "--rate", line_count / SEGMENT_SECONDS,
                   "--start-time", START_SECONDS + index * SEGMENT_SECONDS]
        return subprocess.check_output(list(map(str, command)))

    return generate_segment


def list_timestamps(index: int, line_count: int) -> list[str]:
    seconds = [time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(START_SECONDS + index * SEGMENT_SECONDS + offset))
               for offset in range(SEGMENT_SECONDS)]
    offsets_us = (line * SEGMENT_SECONDS * 10**6 // line_count for line in range(line_count))
    return [f"{seconds[offset_us // 10**6]}.{offset_us % 10**6:06}Z" for offset_us in offsets_us]


def format_line(timestamp: str, service: str, host_index: int, message: str) -> str:
    return (f'{{"timestamp":"{timestamp}","service":"{service}","level":"info","host":"{service}-{host_index}",'
            f'"message":{json.dumps(message)}}}\n')


def generate_access_segment(index: int, line_count: int) -> bytes:
    """Each message is the JSON access log entry of a web server. One in 200 has the key `upstream_error`."""
    generator = random.Random(index)
    lines = []
    for timestamp, rank, method, status in zip(
            list_timestamps(index, line_count), generator.choices(range(SERVICE_COUNT), SERVICE_WEIGHTS, k=line_count),
            generator.choices(list(METHOD_WEIGHTS), list(METHOD_WEIGHTS.values()), k=line_count),
            generator.choices(list(STATUS_WEIGHTS), list(STATUS_WEIGHTS.values()), k=line_count)):
        address = int(ADDRESS_COUNT * generator.random() ** 2)
        message = (f'{{"time":"{timestamp[:19]}Z","remote_addr":"10.0.{address // 256}.{address % 256}",'
                   f'"method":"{method}","path":"/api/v1/{generator.choice(RESOURCES)}/{generator.getrandbits(20)}",'
                   f'"status":{status},"bytes_sent":{generator.getrandbits(15)},'
                   f'"request_time":{generator.expovariate(8):.3f},"user_agent":"{generator.choice(USER_AGENTS)}",'
                   f'"request_id":"{generator.getrandbits(64):016x}"')
        message += ',"upstream_error":"reset"}' if generator.random() < 0.005 else "}"
        lines.append(format_line(timestamp, f"svc-{rank:05}", generator.getrandbits(2), message))
    return "".join(lines).encode()


def make_corpus_generator(directory: Path) -> SegmentGenerator:
    """Each file of `directory` is the log of one program. Its lines go, in order, to the services named after it."""
    logs = [(path.stem, list(filter(None, path.read_text(errors="replace").split("\n"))))
            for path in sorted(directory.iterdir())]

    def generate_segment(index: int, line_count: int) -> bytes:
        generator = random.Random(index)
        offsets = [generator.randrange(len(messages)) for _, messages in logs]
        lines = []
        for timestamp, rank in zip(list_timestamps(index, line_count),
                                   generator.choices(range(SERVICE_COUNT), SERVICE_WEIGHTS, k=line_count)):
            log_index = rank % len(logs)
            program, messages = logs[log_index]
            offsets[log_index] = (offsets[log_index] + 1) % len(messages)
            lines.append(format_line(timestamp, f"{program}-{rank}", generator.getrandbits(2),
                                     messages[offsets[log_index]]))
        return "".join(lines).encode()

    return generate_segment
