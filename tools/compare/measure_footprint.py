#!/usr/bin/python3
"""Measure a small cluster, with one replica on each node: idle CPU, a lone insert, a lone shipper, and memory."""

import argparse
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from harness.processes import get_cpu_seconds, get_resident_bytes

MEBIBYTE = 1 << 20
# A shard merges its newest parts ten seconds after the last insert.
IDLE_MERGE_SECONDS = 25
# A node returns its free pages after a whole quiet interval of 30 s.
PURGE_SECONDS = 62
# The share of one of 60 shards at 2M lines/s.
SHARD_LOAD = ("--shape", "standard", "--rate", 33_334, "--services", 500, "--senders", 67, "--query-rate", 8)
# The default caches are still filling at ten times the data, which would hide any growth that has no bound.
SMALL_CACHES = ("--index-cache", "1MiB", "--count-cache", 0)
LIVE_SAMPLE_COUNT = 23


def run_load(cluster: Cluster, *flags: object) -> Json:
    report = cluster.directory / "report.json"
    subprocess.run(cluster.make_bench_command(*flags, "--progress", 0, "--json", report), check=True,
                   stdout=subprocess.DEVNULL)
    figures: Json = json.loads(report.read_text())["figures"]
    return figures


def measure_idle_cpu(cluster: Cluster, seconds: int) -> None:
    before = {pid: get_cpu_seconds(pid) for pid in cluster.list_node_pids()}
    time.sleep(seconds)
    busiest = max(get_cpu_seconds(pid) - cpu_seconds for pid, cpu_seconds in before.items())
    print(f"idle node: {100 * busiest / seconds:.2f}% of a core")


def measure_lone_inserts(cluster: Cluster) -> None:
    latencies_ms = []
    for url in cluster.list_urls() * 5:
        time.sleep(1.5)
        start = time.monotonic()
        HttpClient().post(url, "/api/v1/insert", b'{"service": "probe", "message": "hello"}').require_success()
        latencies_ms.append(1000 * (time.monotonic() - start))
    print(f"one insert into an idle cluster: median {statistics.median(latencies_ms):.1f} ms, "
          f"maximum {max(latencies_ms):.1f} ms")


def measure_under_load(cluster: Cluster, seconds: int) -> str:
    """A node's live memory is the least of its samples in the load's last quarter, which omits work in progress."""
    urls = cluster.list_urls()
    samples: dict[str, list[float]] = {url: [] for url in urls}
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load, cluster, *SHARD_LOAD, "--duration", f"{seconds}s")
        time.sleep(0.75 * seconds)
        for _ in range(LIVE_SAMPLE_COUNT):
            time.sleep(0.25 * seconds / LIVE_SAMPLE_COUNT)
            for url in urls:
                samples[url].append(HttpClient().get_metrics(url)["wintrail_memory_live_bytes"])
        peak_bytes = load.result()["max_node_resident_bytes"]
    final_bytes = max(map(get_resident_bytes, cluster.list_node_pids()))
    live_bytes = max(min(values) for values in samples.values())
    return (f"live {live_bytes / MEBIBYTE:.1f} MiB; resident {final_bytes / MEBIBYTE:.0f} MiB at the end, "
            f"peak {peak_bytes / MEBIBYTE:.0f} MiB")


def measure_memory(cluster: Cluster, seconds: int, label: str) -> None:
    print(f"largest node at one shard's load, {label}, 1x the data: {measure_under_load(cluster, seconds)}")
    run_load(cluster, "--rate", 8 * 33_334, "--services", 500, "--senders", 67, "--duration", f"{seconds}s")
    time.sleep(PURGE_SECONDS)
    print(f"largest node at one shard's load, {label}, 10x the data: {measure_under_load(cluster, seconds)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--duration", type=int, default=60, help="seconds of each memory and idle measurement")
    arguments = parser.parse_args()
    flags = ["--nodes", 3, "--shards", 1, "--base-port", arguments.base_port]
    with make_scratch_directory(arguments.scratch_directory) as directory:
        with start_cluster(directory / "default", arguments.bin_directory, flags) as cluster:
            measure_lone_inserts(cluster)
            figures = run_load(cluster, "--clients", "shipper", "--services", 500, "--duration", "10s")
            print(f"lone shipper with 1 MiB requests: {figures['megabytes_per_second'] * 1e6 / MEBIBYTE:.1f} MiB/s")
            measure_memory(cluster, arguments.duration, "default caches")
            time.sleep(IDLE_MERGE_SECONDS)
            measure_idle_cpu(cluster, arguments.duration)
        with start_cluster(directory / "uncached", arguments.bin_directory, [*flags, "--", *SMALL_CACHES]) as cluster:
            measure_memory(cluster, arguments.duration, "minimal caches")


if __name__ == "__main__":
    main()
