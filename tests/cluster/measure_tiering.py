#!/usr/bin/python3
"""Measures the figures of docs/tiering.md on one local shard, against SeaweedFS behind a relay.

By default the shard has as many parts as a busy one collects in 30 days, but small ones, so the latencies of cold
queries show the round trips and not the bytes. The last phase compares a load's p99 latencies with and without old
queries that wait for a frozen bucket.
"""

import argparse
import hashlib
import itertools
import json
import random
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from delaying_relay import run_relay
from local_cluster import WINTRAIL
from operated_cluster import NODES, OperatedCluster
from harness.s3_server import run_s3_server
from seaweedfs import require_seaweedfs

DAY_SECONDS = 86400
END_TIME = int(time.time()) // 3600 * 3600 - DAY_SECONDS
START_TIME = END_TIME - 30 * DAY_SECONDS
LINES_PER_PART = 1500
OLD_QUERY_CLIENT_COUNT = 100
# The first replica then works as one of nine nodes does for a lookup in 60 shards.
CONCURRENT_LOOKUP_COUNT = 7
PHASES = ["queries", "backup", "deletion", "isolation"]


def make_id(part_index, line):
    return hashlib.md5(f"{part_index} {line}".encode()).hexdigest()


def fill_cluster(cluster, part_count):
    part_seconds = (END_TIME - START_TIME) / part_count
    for index in range(part_count):
        lines = [{"timestamp": START_TIME + (index + line / LINES_PER_PART) * part_seconds,
                  "service": f"service-{line % 10}", "message": f"request {make_id(index, line)} is done"}
                 for line in range(LINES_PER_PART)]
        cluster.send_request("POST", "/api/v1/insert", "\n".join(map(json.dumps, lines)).encode()).require_success()
        if index == 0:
            cluster.run_command("admin", "set-tiering", "s3://logs/measured", "--after", "1s", "--yes")
    while cluster.read_metric("wintrail_replica_remote_parts") < cluster.read_metric("wintrail_replica_parts"):
        time.sleep(1)
    cluster.run_command("admin", "set-tiering", "s3://logs/measured", "--after", "6h")
    print(f"{cluster.read_metric('wintrail_replica_remote_parts'):.0f} tiered parts", flush=True)


def count_reads(cluster):
    series = 'wintrail_object_requests_total{operation="read"}'
    return [int(cluster.read_metric(series, name)) for name in NODES]


def measure_call(cluster, name, function, *arguments, **options):
    start_counts, start_time = count_reads(cluster), time.monotonic()
    function(*arguments, **options)
    seconds = time.monotonic() - start_time
    counts = [count - start_count for count, start_count in zip(count_reads(cluster), start_counts)]
    print(f"{name}: {seconds:.2f} s, GETs by node {counts}", flush=True)


def send_queries(cluster, parameter_sets):
    def send_query(parameters):
        cluster.send_request("GET", "/api/v1/query", **parameters).require_success()

    with ThreadPoolExecutor(len(parameter_sets)) as executor:
        list(executor.map(send_query, parameter_sets))


def measure_cold_queries(cluster):
    week = {"start": END_TIME - 7 * DAY_SECONDS, "end": END_TIME}
    cases = {
        "newest lines of a week-old range": lambda run: {
            "query": f'{{service="service-{run}"}}', "limit": 100, "start": START_TIME, "end": week["start"] - run},
        "histogram of seven days, by the hour": lambda run: {
            "query": f'sum(count_over_time({{service="service-{run}"}}[1h]))', "step": "1h", **week},
        "id over 30 days": lambda run: {"query": f'{{}} |= "{make_id(run, 7)}"', "start": START_TIME, "end": END_TIME},
    }
    for (name, make_parameters), run in itertools.product(cases.items(), range(3)):
        measure_call(cluster, name, send_queries, cluster, [make_parameters(run)])
    for run in range(1, 4):
        lookups = [cases["id over 30 days"](run * CONCURRENT_LOOKUP_COUNT + index)
                   for index in range(CONCURRENT_LOOKUP_COUNT)]
        measure_call(cluster, f"{len(lookups)} such ids at once", send_queries, cluster, lookups)


def measure_deletions(cluster):
    for run in range(3):
        # No index serves this filter, so the scan reads every part of the day.
        query = f'{{}} |~ "(?i){make_id(run, 9)[:12].upper()}"'
        measure_call(cluster, "deletion from one day's parts", cluster.run_command, "admin", "delete", query, "--yes",
                     "--start", START_TIME, "--end", START_TIME + DAY_SECONDS)


def measure_load(cluster, report_path, arguments, has_old_queries):
    is_stopped = threading.Event()

    def send_old_queries():
        while has_old_queries and not is_stopped.wait(0.1):
            cluster.send_request("GET", "/api/v1/query", query=f'{{}} |= "{random.randbytes(16).hex()}"',
                                 start=START_TIME, end=END_TIME)

    with ThreadPoolExecutor(OLD_QUERY_CLIENT_COUNT) as executor:
        for _ in range(OLD_QUERY_CLIENT_COUNT):
            executor.submit(send_old_queries)
        try:
            subprocess.run([f"{WINTRAIL}-bench", "run", "--cluster-dir", cluster.directory, "--rate", arguments.rate,
                            "--query-rate", arguments.query_rate, "--duration", arguments.duration, "--senders", "100",
                            "--json", report_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
        finally:
            is_stopped.set()
    return json.loads(report_path.read_text())["latencies"]


def measure_isolation(cluster, relay, report_path, arguments):
    latencies = {}
    relay.freeze_requests()
    # The order alternates, because the cluster grows.
    for has_old_queries in [False, True, True, False] * arguments.rounds:
        for name, summary in measure_load(cluster, report_path, arguments, has_old_queries).items():
            latencies.setdefault(name, ([], []))[has_old_queries].append(round(summary["p99_ms"], 1))
    for name, (without_queries, with_queries) in latencies.items():
        if without_queries and with_queries:
            ratio = statistics.median(with_queries) / statistics.median(without_queries)
            print(f"{name}: p99 ms {without_queries} without, {with_queries} with; ratio {ratio:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", type=int, default=3300)
    parser.add_argument("--rate", default="20000")
    parser.add_argument("--query-rate", default="600")
    parser.add_argument("--duration", default="15s")
    parser.add_argument("--rounds", type=int, default=2, help="of four runs each")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_s3_server(require_seaweedfs(), Path(directory)) as server:
        with run_relay(server.url) as relay:
            flags = ["--part-interval", "10ms", "--max-part-size", "1", "--object-cache", "0", "--scrub-bandwidth", "0"]
            cluster = OperatedCluster(Path(directory, "data"), 19560, ["--shards", 1, "--shards-per-group", 1], flags)
            cluster.environment |= server.environment | {"AWS_ENDPOINT_URL_S3": relay.url}
            with cluster:
                fill_cluster(cluster, arguments.parts)
                relay.get_delay_seconds.value = 0.1
                if "queries" in arguments.phases:
                    measure_cold_queries(cluster)
                if "backup" in arguments.phases:
                    measure_call(cluster, "backup", cluster.run_command, "admin", "backup", Path(directory, "backup"))
                if "deletion" in arguments.phases:
                    measure_deletions(cluster)
                if "isolation" not in arguments.phases:
                    return
                # The load gets ordinary seals and merges.
                cluster.run_cluster_command("down")
                cluster.start_all("--", *flags[4:])
                cluster.wait_until_healthy()
                measure_isolation(cluster, relay, Path(directory, "report.json"), arguments)


if __name__ == "__main__":
    main()
