#!/usr/bin/python3
"""Measure what a further line costs the nodes at several shard counts, with batches of uniformly drawn services.

One host cannot take the full load of hundreds of shards, so their fixed cost would hide that of a line. Each cluster
therefore gets a low rate and then a high one, and the difference counts. Merges are left out, since few start in a run.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from measure_one_gateway import read_cpu_seconds

BATCH_LINE_COUNT = 500
SENDER_COUNT = 1000
WARM_UP_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layouts", nargs="+", metavar="SHARDS[/SHARDS_PER_GROUP]")
    add_cluster_arguments(parser)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--rates", type=int, nargs=2, default=[250_000, 1_250_000], help="lines per second")
    parser.add_argument("--seconds", type=int, default=18, help="of the measurement at each rate")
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
    flags = ["--secure", "--nodes", arguments.nodes, "--shards", shard_text, "--shards-per-group", group_text or 2,
             "--base-port", arguments.base_port]
    low_rate, high_rate = arguments.rates
    phase_seconds = WARM_UP_SECONDS + arguments.seconds + 1
    with make_scratch_directory(arguments.scratch_directory) as directory:
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            start_time = int(time.time()) + 3
            command = cluster.make_bench_command(
                "--shape=incident", "--zipf=0", f"--rate={low_rate}", f"--batch-lines={BATCH_LINE_COUNT}",
                f"--senders={SENDER_COUNT}", f"--start-time={start_time}", f"--duration={2 * phase_seconds}s",
                f"--burst-factor={high_rate / low_rate}", f"--burst-start={phase_seconds}s",
                f"--burst-duration={phase_seconds}s", "--progress=0", f"--json={directory / 'report.json'}")
            cores = []
            with subprocess.Popen(command, stdout=subprocess.DEVNULL):
                for phase in range(2):
                    time.sleep(max(0, start_time + phase * phase_seconds + WARM_UP_SECONDS - time.time()))
                    cores.append(measure_cores(cluster, arguments.seconds))
        report: Json = json.loads((directory / "report.json").read_text())
    line_counts = [second["acknowledged_lines"] for second in report["timeline"]][WARM_UP_SECONDS + 1:]
    rates = [sum(line_counts[start:start + arguments.seconds]) / arguments.seconds for start in (0, phase_seconds)]
    costs = {name: 1e9 * (cores[1][name] - cores[0][name]) / (rates[1] - rates[0]) for name in cores[0]}
    shares = ", ".join(f"{name} {cost:.0f}" for name, cost in costs.items() if abs(cost) >= 5)
    print(f"{layout}: {sum(costs.values()):.0f} ns a further line ({shares}); "
          f"{sum(cores[1].values()):.2f} cores at {rates[1]:.0f} lines/s; "
          f"{report['counters']['retries']} retries; "
          f"acknowledgement p99 {report['latencies']['insert']['p99_ms']:.0f} ms", flush=True)
    return bool(report["correct"] and report["verified"])


def main() -> None:
    arguments = parse_arguments()
    results = [measure_layout(arguments, layout) for layout in arguments.layouts]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
