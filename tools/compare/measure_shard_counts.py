#!/usr/bin/python3
"""Measure what a line costs the nodes at several shard counts, with batches of uniformly drawn services.

One host cannot take the load of hundreds of shards. So time is slowed instead: every cluster gets the same rate, and its
part interval grows with its shards, which keeps the lines of a part equal. The CPU time of the idle cluster is scaled
back to real time. Merges are left out, because a slowed cluster starts none within a run.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from measure_one_gateway import read_cpu_seconds

REFERENCE_SHARD_COUNT = 60
BATCH_LINE_COUNT = 500
IDLE_SECONDS = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layouts", nargs="+", metavar="SHARDS[/SHARDS_PER_GROUP]")
    add_cluster_arguments(parser)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--rate", type=int, default=1_000_000, help="lines per second")
    parser.add_argument("--seconds", type=int, default=18, help="of the measurement; a multiple of each part interval")
    return parser.parse_args()


def measure_cores(cluster: Cluster, seconds: float) -> dict[str, float]:
    """Return the cores that the nodes use for each class of work."""
    def read_totals() -> tuple[float, Counter[str]]:
        totals: Counter[str] = Counter()
        for url in cluster.list_urls():
            totals.update(read_cpu_seconds(cluster, url))
        return time.monotonic(), totals

    start_time, before = read_totals()
    time.sleep(seconds)
    end_time, after = read_totals()
    return {name: (after[name] - before[name]) / (end_time - start_time) for name in after if "merge" not in name}


def measure_layout(arguments: argparse.Namespace, layout: str) -> bool:
    """Print the figures, and return whether every line was stored once."""
    shard_text, _, group_text = layout.partition("/")
    slowdown = int(shard_text) / REFERENCE_SHARD_COUNT
    flags = ["--secure", "--nodes", arguments.nodes, "--shards", shard_text, "--shards-per-group", group_text or 2,
             "--base-port", arguments.base_port, "--", "--part-interval", f"{round(900 * slowdown)}ms",
             "--gateway-buffer", "16GiB", "--insert-buffer", "8GiB"]
    warm_up_seconds = 3 + slowdown
    with make_scratch_directory(arguments.scratch_directory) as directory:
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            time.sleep(2)
            idle_cores = measure_cores(cluster, IDLE_SECONDS)
            command = cluster.make_bench_command(
                "--shape=incident", "--zipf=0", f"--rate={arguments.rate}", f"--batch-lines={BATCH_LINE_COUNT}",
                f"--senders={min(8000, round(arguments.rate * slowdown / BATCH_LINE_COUNT))}", "--timeout=60s",
                f"--duration={round(warm_up_seconds + arguments.seconds + 1)}s", "--max-pending=32GiB",
                "--progress=0", f"--json={directory / 'report.json'}")
            with subprocess.Popen(command, stdout=subprocess.DEVNULL):
                time.sleep(warm_up_seconds)
                cores = measure_cores(cluster, arguments.seconds)
        report: Json = json.loads((directory / "report.json").read_text())
    costs = {name: 1e9 * (cores[name] - idle_cores[name] * (1 - 1 / slowdown)) / arguments.rate for name in cores}
    shares = ", ".join(f"{name} {cost:.0f}" for name, cost in costs.items() if cost >= 5)
    print(f"{layout}: {sum(costs.values()):.0f} ns a line ({shares}); {report['counters']['retries']} retries; "
          f"acknowledgement p99 {report['latencies']['insert']['p99_ms']:.0f} ms", flush=True)
    return bool(report["correct"] and report["verified"])


def main() -> None:
    arguments = parse_arguments()
    results = [measure_layout(arguments, layout) for layout in arguments.layouts]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
