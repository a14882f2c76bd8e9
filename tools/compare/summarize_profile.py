#!/usr/bin/python3
"""Print the nanoseconds per line of each stage of ingest, from a profile of `measure_ingest.py --profile`."""

import argparse
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

# A sample belongs to the first stage that has a marker in its thread's name or its stack, or else to the
# event loop.
STAGE_MARKERS = {
    "etcd": ("etcd",),
    "decode": ("decode_batch",),
    "seal": ("build_part", "seal "),
    "merge": ("merge_parts", "-merge "),
    "queries": ("query ",),
    "disk": ("disk ", "PartFileWriter::commit_file", "LocalLog::"),
    "transfers": ("transfer ",),
}


def read_samples(profile: Path) -> Iterator[tuple[int, str]]:
    """Yield each sample's nanoseconds and its text."""
    command = ["perf", "script", "--input", str(profile), "--fields", "comm,period,ip,sym", "--no-inline"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    for sample in filter(str.strip, output.split("\n\n")):
        yield int(sample.strip().partition("\n")[0].split()[-1]), sample.lstrip()


def find_stage(sample: str) -> str | None:
    return next((name for name, markers in STAGE_MARKERS.items() if any(marker in sample for marker in markers)), None)


def sum_stages(profile: Path) -> Counter[str]:
    totals: Counter[str] = Counter()
    # perf calls some workers ":TID". Their samples without a marker belong to the stage of the thread's other samples.
    unnamed_threads: defaultdict[str, Counter[str | None]] = defaultdict(Counter)
    for nanoseconds, sample in read_samples(profile):
        stage = find_stage(sample)
        if sample.startswith(":"):
            unnamed_threads[sample.split()[0]][stage] += nanoseconds
        else:
            totals[stage or ("event loop, kernel" if "ffffffff" in sample else "event loop, user")] += nanoseconds
    for stages in unnamed_threads.values():
        totals[next((stage for stage, _ in stages.most_common() if stage), "other workers")] += stages.total()
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=Path)
    parser.add_argument("line_count", type=float, help="lines that were inserted during the profile")
    arguments = parser.parse_args()
    totals = sum_stages(arguments.profile)
    for stage, nanoseconds in [*totals.most_common(), ("sum", totals.total())]:
        print(f"{stage}: {nanoseconds / arguments.line_count:.0f}")


if __name__ == "__main__":
    main()
