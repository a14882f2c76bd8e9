#!/usr/bin/python3
"""Sum the samples of sample_host.py, one file for each machine, between two Unix times."""

import argparse
import json
import statistics
from itertools import pairwise
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
# The label, the keys of a cumulative counter in a sample, and its unit.
RATES = [("wintrail cores", ("wintrail", "cpu_seconds"), 1), ("etcd cores", ("etcd", "cpu_seconds"), 1),
         ("busy cores", ("busy_seconds",), 1), ("stolen cores", ("steal_seconds",), 1),
         ("softirq cores", ("softirq_seconds",), 1), ("iowait cores", ("iowait_seconds",), 1),
         ("idle cores", ("idle_seconds",), 1), ("share stalled on CPU", ("cpu_stall_seconds",), 1),
         ("share stalled on I/O", ("io_stall_seconds",), 1),
         ("received MB/s", ("received_bytes",), 1e6), ("sent MB/s", ("sent_bytes",), 1e6),
         ("sent packets/s", ("sent_packets",), 1), ("retransmissions/s", ("retransmissions",), 1),
         ("disk read MB/s", ("disk_read_bytes",), 1e6), ("disk write MB/s", ("disk_written_bytes",), 1e6),
         ("disk writes/s", ("disk_writes",), 1)]
PEAKS = [("peak MB of all nodes", ("wintrail", "resident_bytes"), 1e6),
         ("peak MB of one node", ("wintrail", "max_resident_bytes"), 1e6),
         ("peak MB of etcd", ("etcd", "resident_bytes"), 1e6), ("peak connections", ("connections",), 1)]


def get_value(sample: Sample, keys: tuple[str, ...]) -> float:
    return float(sample.get(keys[0], 0) if len(keys) == 1 else sample.get(keys[0], {}).get(keys[1], 0))


def compute_rate(samples: list[Sample], keys: tuple[str, ...]) -> float:
    """A counter that falls was reset by a restart, and that interval counts as zero."""
    increase = sum(max(get_value(later, keys) - get_value(earlier, keys), 0) for earlier, later in pairwise(samples))
    return increase / float(samples[-1]["time"] - samples[0]["time"])


def read_samples(path: Path, start_time: float, end_time: float) -> list[Sample]:
    samples = (json.loads(line) for line in path.read_text().splitlines() if line.endswith("}"))
    return [sample for sample in samples if start_time <= sample["time"] <= end_time]


def print_row(label: str, values: list[float]) -> None:
    print(f"{label:<22}{sum(values):>12.2f}{statistics.median(values):>12.2f}{max(values):>12.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=float)
    parser.add_argument("end_time", type=float)
    parser.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    hosts = [read_samples(path, arguments.start_time, arguments.end_time) for path in arguments.files]
    hosts = [samples for samples in hosts if len(samples) >= 2]
    if not hosts:
        parser.error("no file has two samples between start_time and end_time")
    print(f"{f'{len(hosts)} machines':<22}{'sum':>12}{'median':>12}{'maximum':>12}")
    for label, keys, unit in RATES:
        print_row(label, [compute_rate(samples, keys) / unit for samples in hosts])
    for label, keys, unit in PEAKS:
        print_row(label, [max(get_value(sample, keys) for sample in samples) / unit for samples in hosts])


if __name__ == "__main__":
    main()
