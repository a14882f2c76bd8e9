#!/usr/bin/python3
"""Write the plain-text logs in a directory as NDJSON with current timestamps, repeating them as needed.

Each file is one program. Runs of its consecutive lines become the messages of services with Zipf-distributed traffic.
Each repetition gives the runs to other services, so a service sees a line again only by chance.
"""

import argparse
import itertools
import json
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

RUN_LINE_COUNT = 10


def read_runs(path: Path) -> list[bytes]:
    """Return format strings that take a timestamp and a service for each of RUN_LINE_COUNT lines."""
    lines = [b'{"timestamp":"%(second)b.%(fraction)04d' + b"%02d" % (index % RUN_LINE_COUNT * 10)
             + b'Z","service":"%(service)b","level":"info","message":'
             + json.dumps(line, ensure_ascii=False).encode().replace(b"%", b"%%") + b"}\n"
             for index, line in enumerate(filter(None, path.read_text(errors="replace").splitlines()))]
    return [b"".join(lines[end - RUN_LINE_COUNT:end]) for end in range(RUN_LINE_COUNT, len(lines) + 1, RUN_LINE_COUNT)]


def repeat_runs(runs: list[bytes], generator: random.Random) -> Iterator[bytes]:
    return itertools.islice(itertools.cycle(runs), generator.randrange(len(runs)), None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for name in ("--lines", "--rate", "--services", "--start-ns", "--stream"):
        parser.add_argument(name, type=int, required=True)
    arguments = parser.parse_args()
    generator = random.Random(arguments.stream)
    programs = [(path.stem, repeat_runs(read_runs(path), generator)) for path in sorted(arguments.directory.iterdir())]
    services = [(f"{name}-{rank}".encode(), runs)
                for rank, (name, runs) in zip(range(arguments.services), itertools.cycle(programs))]
    weights = list(itertools.accumulate(1 / (rank + 1) for rank in range(arguments.services)))
    run_count = arguments.rate // RUN_LINE_COUNT
    for offset in range(arguments.lines // arguments.rate):
        second = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(arguments.start_ns // 10**9 + offset)).encode()
        sys.stdout.buffer.write(b"".join(
            next(runs) % {b"second": second, b"fraction": index * 10_000 // run_count, b"service": service}
            for index, (service, runs) in enumerate(generator.choices(services, cum_weights=weights, k=run_count))))


if __name__ == "__main__":
    main()
