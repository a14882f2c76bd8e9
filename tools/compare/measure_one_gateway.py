#!/usr/bin/python3
"""Send all inserts of a TLS cluster of three nodes to one of them, and print how its threads share the work.

The cluster gets the last --cores cores. Options that this script does not know go to `wintrail-bench run`.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient

# The senders open their connections meanwhile.
CONNECT_SECONDS = 8
STEP_SECONDS = 3


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--cores", type=int, default=16, help="for all nodes and coordinators together")
    parser.add_argument("--shards", type=int, default=60)
    parser.add_argument("--rate", type=float, default=3e6, help="lines per second")
    parser.add_argument("--gateway-buffer", default="4GiB", help="half of it must hold the rows of over a second")
    parser.add_argument("--duration", type=int, default=30, help="seconds")
    return parser.parse_known_args()


def read_cpu_seconds(cluster: Cluster, url: str) -> dict[str, float]:
    """Return the CPU time of the node's event loop, and of each class of its work."""
    response = HttpClient(cluster.make_tls_context(), cluster.read_token("admin")).get(url, "/metrics")
    samples = re.findall(r'^wintrail_(?:event_loop|work)_cpu_seconds_total(?:{class="(.*)"})? (.*)$',
                         response.require_success().body.decode(), re.MULTILINE)
    return {work_class or "event loop": float(value) for work_class, value in samples}


def run_load(arguments: argparse.Namespace, bench_flags: list[str]) -> tuple[Json, dict[str, float]]:
    """Return the benchmark's report, and the cores that the gateway used in the second half of the run."""
    cores = sorted(os.sched_getaffinity(0))
    flags = ["--secure", "--nodes", 3, "--shards", arguments.shards, "--base-port", arguments.base_port,
             "--", "--gateway-buffer", arguments.gateway_buffer]
    with make_scratch_directory(arguments.scratch_directory) as directory:
        os.sched_setaffinity(0, cores[-arguments.cores:])
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            os.sched_setaffinity(0, cores[:-arguments.cores])
            url = cluster.list_urls()[0]
            start_time = int(time.time()) + CONNECT_SECONDS
            command = cluster.make_bench_command(
                f"--url={url}", "--shape=standard", f"--rate={arguments.rate}", "--query-rate=0", "--threads=10",
                f"--duration={arguments.duration}s", f"--start-time={start_time}", "--retry-period=10s",
                f"--json={directory / 'report.json'}", *bench_flags)
            with subprocess.Popen(command, stdout=sys.stderr):
                time.sleep(start_time + arguments.duration / 2 - time.time())
                before = read_cpu_seconds(cluster, url)
                time.sleep(arguments.duration / 2)
                after = read_cpu_seconds(cluster, url)
        report: Json = json.loads((directory / "report.json").read_text())
    return report, {name: (after[name] - before[name]) / (arguments.duration / 2) for name in after}


def main() -> None:
    report, used_cores = run_load(*parse_arguments())
    line_counts = [second["acknowledged_lines"] for second in report["timeline"]]
    rates = [sum(line_counts[start:start + STEP_SECONDS]) / STEP_SECONDS / 1000
             for start in range(0, len(line_counts), STEP_SECONDS)]
    print(f"Thousands of acknowledged lines/s in steps of {STEP_SECONDS} s:", *(f"{rate:.0f}" for rate in rates))
    shares = [f"{name} {cores:.2f}" for name, cores in used_cores.items() if cores > 0.01]
    print("Cores of the gateway:", ", ".join(shares))
    sys.exit(0 if report["correct"] and report["verified"] else 1)


if __name__ == "__main__":
    main()
