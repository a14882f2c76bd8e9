#!/usr/bin/python3
"""Measures the workers' CPU time for a shard request of the incident mix, on one shard that holds the last hour.

The shard goes on taking lines, and gets its share of 500 queries a second on 60 shards. `cached` has the default
caches, `uncached` has --count-cache 0, and `new` and `new-aligned` run `wintrail-bench --new-queries`. Each mode starts
the nodes again, and measures the second half of its run. Answers are checked only for missing lines among those sent.
"""

import argparse
import json
import re
import subprocess
import time
from pathlib import Path

from cluster import Cluster, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from measure_first_runs import load_lines

QUERY_MIX = "16.5,5,5.5,2.5,15,25,4.5,5,3,10,3"
# The nodes' --count-cache, and the flags of the generator.
MODES: dict[str, tuple[str, list[str]]] = {
    "cached": ("48MiB", []),
    "uncached": ("0", []),
    "new": ("48MiB", ["--new-queries"]),
    "new-aligned": ("48MiB", ["--new-queries", "--window-offset", "0s"])}


def read_query_totals(cluster: Cluster) -> tuple[float, float]:
    """Return the CPU seconds of the query workers, and the number of shard requests."""
    samples = [sample for url in cluster.list_urls() for sample in HttpClient().get_metrics(url).items()]
    return (sum(value for name, value in samples if re.match(r'wintrail_work_cpu.*"(long-)?query"', name)),
            sum(value for name, value in samples if name.startswith("wintrail_shard_queries_total")))


def measure_mode(cluster: Cluster, bench_flags: list[str], arguments: argparse.Namespace, report_path: Path) -> str:
    command = cluster.make_bench_command(
        "--service-prefix", "svc", "--shared-services", "--rate", arguments.lines / 3600, "--services", 3000, "--zipf",
        1.2, "--senders", 70, "--query-rate", arguments.query_rate, "--query-mix", QUERY_MIX, "--duration",
        f"{arguments.duration}s", "--json", report_path, *bench_flags)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
        time.sleep(arguments.duration / 2)
        start_seconds, start_count = read_query_totals(cluster)
        time.sleep(arguments.duration / 2)
        end_seconds, end_count = read_query_totals(cluster)
    if bench.returncode != 0:
        raise SystemExit(f"wintrail-bench exited with {bench.returncode}")
    failed_count = json.loads(report_path.read_text())["counters"]["failed_queries"]
    return f"{1000 * (end_seconds - start_seconds) / (end_count - start_count):.2f} | {failed_count}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--modes", nargs="*", choices=MODES, default=list(MODES))
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--duration", type=int, default=96, help="of each mode, in seconds")
    parser.add_argument("--query-rate", type=float, default=95)
    parser.add_argument("--keep-directory", type=Path, help="keeps the data here, and reuses it if it exists")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
        directory = (arguments.keep_directory or scratch_directory) / "cluster"
        flags = ["--shards", 1, "--base-port", arguments.base_port]
        if not directory.exists():
            with start_cluster(directory, arguments.bin_directory, flags) as cluster:
                load_lines(cluster, arguments.bin_directory, arguments.lines, int(time.time()) - 3600)
        print("| Mode | Worker CPU for a shard request, ms | Failed queries |\n" + "|---" * 3 + "|")
        for mode in arguments.modes:
            cache_size, bench_flags = MODES[mode]
            mode_flags = [*flags, "--", "--count-cache", cache_size]
            with start_cluster(directory, arguments.bin_directory, mode_flags) as cluster:
                row = measure_mode(cluster, bench_flags, arguments, scratch_directory / "report.json")
            print(f"| {mode} | {row} |", flush=True)


if __name__ == "__main__":
    main()
