#!/usr/bin/python3
"""Compares the restart, queries and memory of a shard with the part count of 30 days and of one with only an hour.

The old parts are small, but have the timestamps of 30 days and their outliers. See journal/thirty-days.md.
"""

import argparse
import functools
import itertools
import json
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack

from cluster import (DEFAULT_BIN_DIRECTORY, Cluster, Json, add_cluster_arguments, evict_files, make_scratch_directory,
                     start_cluster)
from harness import HttpClient, wait_until
from harness.processes import get_precise_cpu_seconds, get_resident_bytes, is_group_running

HOUR_SECONDS = 3600
RETENTION_SECONDS = 30 * 24 * HOUR_SECONDS
RECENT_PART_COUNT = 47
OLD_BATCH_LINE_COUNT = 100
# Each batch stays a part, because no two fit the size limit, as with full parts and the default one.
NODE_FLAGS = ["--part-interval", "1ms", "--max-part-size", "1kB", "--deduplication-time", "1s",
              "--deduplication-blocks", 47]
SERVICE = "svc-00171-charge"
QUERIES_PER_SECOND = 8
ROUND_COUNT = 7
BATCHES_PER_ROUND = 4
MEBIBYTE = 1 << 20
CLIENT = HttpClient()


def generate_batches(start_seconds: int, seconds: int, batch_count: int, line_count: int,
                     has_alias: bool) -> Iterator[bytes]:
    total = batch_count * line_count
    command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", "--services", 500, "--skew-fraction", 0.01,
               "--late-fraction", 0.02, "--start-time", start_seconds, "--lines", total, "--rate", total / seconds]
    alias_line = {"service": "gateway", "service_name": "edge", "message": "alias"}
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as generator:
        assert generator.stdout is not None
        for index in range(batch_count):
            batch = b"".join(itertools.islice(generator.stdout, line_count))
            timestamp = start_seconds + index * seconds // batch_count
            yield batch + (json.dumps({"timestamp": timestamp, **alias_line}).encode() if has_alias else b"")


def insert_batch(cluster: Cluster, batch: bytes) -> None:
    CLIENT.post(cluster.list_urls()[0], "/api/v1/insert", batch).require_success()


def count_parts(cluster: Cluster) -> int:
    return int(CLIENT.get_status(cluster.list_urls())["shards"][0]["part_count"])


def make_queries(end_seconds: int) -> dict[str, Json]:
    hour = {"start": end_seconds - HOUR_SECONDS, "end": end_seconds}
    return {
        "newest 100": {"query": f'{{service="{SERVICE}"}}', "limit": 100, **hour},
        "search": {"query": f'{{service="{SERVICE}"}} |= "timeout"', "limit": 100, **hour},
        "histogram": {"query": f'sum by (level) (count_over_time({{service="{SERVICE}"}}[1m]))', "step": "1m", **hour},
        "all services": {"query": 'topk(10, sum by (service) (count_over_time({level="error"}[1h])))',
                         "time": end_seconds},
    }


def measure_query_cpu(query: Json, cluster: Cluster, batches: list[bytes]) -> float:
    """Returns the nodes' CPU seconds for each query. Each batch changes the snapshot, as a second's part does."""
    cpu_seconds = 0.0
    url, pids = cluster.list_urls()[0], cluster.list_node_pids()
    for batch in batches:
        insert_batch(cluster, batch)
        start_seconds = get_precise_cpu_seconds(pids)
        for _ in range(QUERIES_PER_SECOND):
            CLIENT.get(url, "/api/v1/query", **query).require_success()
        cpu_seconds += get_precise_cpu_seconds(pids) - start_seconds
    return cpu_seconds / len(batches) / QUERIES_PER_SECOND


def measure_insert_cpu(cluster: Cluster, batches: list[bytes]) -> float:
    start_seconds = get_precise_cpu_seconds(cluster.list_node_pids())
    for batch in batches:
        insert_batch(cluster, batch)
    return (get_precise_cpu_seconds(cluster.list_node_pids()) - start_seconds) / len(batches)


def measure_restart(cluster: Cluster, query: Json, batch: bytes) -> str:
    """Kills the shard's writer, and evicts its files from the page cache."""
    node = cluster.list_processes("node")[0]
    cluster.send_signal(signal.SIGKILL, node["name"])
    wait_until(lambda: not is_group_running(node["pid"]), 10, "the node exits")
    evict_files(cluster.directory.glob(f"**/{node['name']}/**/*"))
    start_time = time.monotonic()
    cluster.start_processes(node["name"])
    wait_until(lambda: CLIENT.get(node["url"], "/ready").is_ok, 60, "the node is ready", interval=0.01)
    ready_seconds = time.monotonic() - start_time
    CLIENT.get(node["url"], "/api/v1/query", **query).require_success()
    query_seconds = time.monotonic() - start_time
    insert_batch(cluster, batch)
    insert_seconds = time.monotonic() - start_time
    return f"ready {ready_seconds:.2f} s, first query {query_seconds:.2f} s, first insert {insert_seconds:.2f} s"


def describe_memory(cluster: Cluster) -> str:
    live_bytes = CLIENT.get_metrics(cluster.list_urls()[0])["wintrail_memory_live_bytes"]
    resident_bytes = get_resident_bytes(cluster.list_node_pids()[0])
    return f"live {live_bytes / MEBIBYTE:.1f} MiB, resident {resident_bytes / MEBIBYTE:.0f} MiB"


def compare_cpu(name: str, clusters: list[Cluster], measure: Callable[[Cluster, list[bytes]], float],
                batches: Iterator[bytes]) -> None:
    """Alternates between the clusters, after a round that fills their caches."""
    rounds = []
    for _ in range(1 + ROUND_COUNT):
        round_batches = list(itertools.islice(batches, BATCHES_PER_ROUND))
        rounds.append([measure(cluster, round_batches) for cluster in clusters])
    hour, month = (statistics.median(seconds) for seconds in zip(*rounds[1:]))
    ratios = sorted(second / first for first, second in rounds[1:])
    print(f"{name}: {1e6 * hour:.0f} and {1e6 * month:.0f} us of CPU; ratio {statistics.median(ratios):.2f} "
          f"({ratios[0]:.2f} to {ratios[-1]:.2f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--parts", type=int, default=4400, help="old parts")
    parser.add_argument("--recent-lines", type=int, default=20_000, help="lines in each of the last hour's parts")
    parser.add_argument("--aliases", action="store_true",
                        help="give each part a line whose service_name is not its service")
    arguments = parser.parse_args()
    end_seconds = int(time.time()) // 60 * 60
    start_seconds = end_seconds - HOUR_SECONDS
    with ExitStack() as stack:
        directory = stack.enter_context(make_scratch_directory(arguments.scratch_directory))
        clusters = [stack.enter_context(start_cluster(
            directory / name, arguments.bin_directory,
            ["--nodes", 3, "--shards", 1, "--base-port", arguments.base_port + 1000 * index, "--", *NODE_FLAGS]))
            for index, name in enumerate(["hour", "month"])]
        # No old line is late enough to fall into the last hour, so both clusters scan the same lines.
        old_seconds = RETENTION_SECONDS - 4 * HOUR_SECONDS
        for batch in generate_batches(end_seconds - RETENTION_SECONDS, old_seconds, arguments.parts,
                                      OLD_BATCH_LINE_COUNT, arguments.aliases):
            insert_batch(clusters[1], batch)
        for batch in generate_batches(start_seconds, HOUR_SECONDS, RECENT_PART_COUNT, arguments.recent_lines,
                                      arguments.aliases):
            for cluster in clusters:
                insert_batch(cluster, batch)
        print(f"parts: {count_parts(clusters[0])} and {count_parts(clusters[1])}")
        queries = make_queries(end_seconds)
        live_count = 1 + (1 + len(queries)) * (1 + ROUND_COUNT) * BATCHES_PER_ROUND
        batches = generate_batches(end_seconds - 60, 60, live_count, OLD_BATCH_LINE_COUNT, arguments.aliases)
        batch = next(batches)
        for cluster in clusters:
            print(f"restart, {cluster.directory.name}: {measure_restart(cluster, queries['histogram'], batch)}")
        for cluster in clusters:
            print(f"memory after the restart, {cluster.directory.name}: {describe_memory(cluster)}")
        for name, query in queries.items():
            compare_cpu(name, clusters, functools.partial(measure_query_cpu, query), batches)
        compare_cpu("insert of one part", clusters, measure_insert_cpu, batches)
        for cluster in clusters:
            print(f"memory at the end, {cluster.directory.name}: {describe_memory(cluster)}")


if __name__ == "__main__":
    main()
