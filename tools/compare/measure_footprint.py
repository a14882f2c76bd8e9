#!/usr/bin/python3
"""Measure a small cluster, with one replica on each node: idle CPU, a lone insert, a lone shipper, and memory."""

import argparse
import json
import statistics
import subprocess
import time
import urllib.request

from cluster import Cluster, Json, add_cluster_arguments, get_cpu_seconds, get_resident_bytes
from cluster import make_scratch_directory, start_cluster

MEBIBYTE = 1 << 20
# A shard merges its newest parts ten seconds after the last insert.
IDLE_MERGE_SECONDS = 25
# The share of one of 60 shards at 2M lines/s.
SHARD_LOAD = ("--rate", 33_334, "--services", 500, "--senders", 67, "--query-rate", 8)


def run_load(cluster: Cluster, *flags: object) -> Json:
    report = cluster.directory / "report.json"
    subprocess.run(cluster.make_bench_command(*flags, "--progress", 0, "--json", report), check=True,
                   stdout=subprocess.DEVNULL)
    figures: Json = json.loads(report.read_text())["figures"]
    return figures


def get_node_pids(cluster: Cluster) -> list[int]:
    return [process["pid"] for process in cluster.get_processes(role="node")]


def measure_idle_cpu(cluster: Cluster, seconds: int) -> None:
    before = {pid: get_cpu_seconds(pid) for pid in get_node_pids(cluster)}
    time.sleep(seconds)
    busiest = max(get_cpu_seconds(pid) - cpu_seconds for pid, cpu_seconds in before.items())
    print(f"idle node: {100 * busiest / seconds:.2f}% of a core")


def measure_lone_inserts(cluster: Cluster) -> None:
    latencies_ms = []
    for node in cluster.get_processes(role="node") * 5:
        time.sleep(1.5)
        start = time.monotonic()
        with urllib.request.urlopen(f"{node['url']}/api/v1/insert", b'{"service": "probe", "message": "hello"}'):
            latencies_ms.append(1000 * (time.monotonic() - start))
    print(f"one insert into an idle cluster: median {statistics.median(latencies_ms):.1f} ms, "
          f"maximum {max(latencies_ms):.1f} ms")


def measure_memory(cluster: Cluster, seconds: int) -> None:
    for volume in ("1x", "10x"):
        figures = run_load(cluster, *SHARD_LOAD, "--duration", f"{seconds}s")
        final_bytes = max(map(get_resident_bytes, get_node_pids(cluster)))
        print(f"node at one shard's load with {volume} the data: {final_bytes / MEBIBYTE:.0f} MiB at the end, "
              f"peak {figures['max_node_resident_bytes'] / MEBIBYTE:.0f} MiB")
        if volume == "1x":
            run_load(cluster, "--rate", 8 * 33_334, "--services", 500, "--senders", 67, "--duration", f"{seconds}s")
            time.sleep(30)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--duration", type=int, default=60, help="seconds of each memory and idle measurement")
    arguments = parser.parse_args()
    flags = ["--nodes", 3, "--shards", 1, "--base-port", arguments.base_port]
    with make_scratch_directory(arguments.scratch_directory) as directory:
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            measure_lone_inserts(cluster)
            figures = run_load(cluster, "--clients", "shipper", "--services", 500, "--duration", "10s")
            print(f"lone shipper with 1 MiB requests: {figures['megabytes_per_second'] * 1e6 / MEBIBYTE:.1f} MiB/s")
            measure_memory(cluster, arguments.duration)
            time.sleep(IDLE_MERGE_SECONDS)
            measure_idle_cpu(cluster, arguments.duration)


if __name__ == "__main__":
    main()
