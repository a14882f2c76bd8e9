#!/usr/bin/python3
"""Print the nanoseconds per line of each stage of ingest, from a profile of `measure_ingest.py --profile`."""

import argparse
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

# A sample belongs to the first stage that has a marker in its thread's name or its stack.
STAGE_MARKERS = {
    "etcd": ("etcd",),
    "decode": ("decode_batch",),
    "seal": ("build_part", "seal "),
    "merge": ("merge_parts", "-merge "),
    "queries": ("query ",),
    "disk": ("disk ", "PartFileWriter::commit_file", "LocalLog::"),
    "transfers": ("transfer ",),
    "event loop, kernel": ("ffffffff",),
    "event loop, user": ("",),
}


def read_samples(profile: Path) -> Iterator[tuple[int, str]]:
    """Yield each sample's nanoseconds and its text."""
    command = ["perf", "script", "--input", str(profile), "--fields", "comm,period,ip,sym", "--no-inline"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    for sample in filter(str.strip, output.split("\n\n")):
        yield int(sample.strip().partition("\n")[0].split()[-1]), sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=Path)
    parser.add_argument("line_count", type=float, help="lines that were inserted during the profile")
    arguments = parser.parse_args()
    totals: Counter[str] = Counter()
    for nanoseconds, sample in read_samples(arguments.profile):
        stage = next(name for name, markers in STAGE_MARKERS.items() if any(marker in sample for marker in markers))
        totals[stage] += nanoseconds
    for stage, nanoseconds in [*totals.most_common(), ("sum", totals.total())]:
        print(f"{stage}: {nanoseconds / arguments.line_count:.0f}")


if __name__ == "__main__":
    main()
