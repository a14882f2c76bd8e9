#!/usr/bin/python3
"""Measures the figures of docs/tiering.md on one local shard, against SeaweedFS behind a proxy.

The shard has as many parts as a busy one collects in 30 days, but small ones, so the latencies of cold queries show the
round trips and not the bytes. The second phase compares a load's p99 latencies with and without old queries that wait
for a frozen bucket.
"""

import argparse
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

from local_cluster import WINTRAIL
from operated_cluster import OperatedCluster
from s3_proxy import run_s3_proxy
from s3_server import run_s3_server

DAY_SECONDS = 86400
END_TIME = int(time.time()) // 3600 * 3600 - DAY_SECONDS
START_TIME = END_TIME - 30 * DAY_SECONDS
LINES_PER_PART = 1500
OLD_QUERY_CLIENT_COUNT = 100


def make_id(part_index, line):
    return random.Random(part_index * LINES_PER_PART + line).randbytes(16).hex()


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


def measure_cold_queries(cluster, proxy):
    week = {"start": END_TIME - 7 * DAY_SECONDS, "end": END_TIME}
    cases = {
        "newest lines of a week-old range": lambda run: {
            "query": f'{{service="service-{run}"}}', "limit": 100, "start": START_TIME, "end": week["start"] - run},
        "histogram of seven days, by the hour": lambda run: {
            "query": f'sum(count_over_time({{service="service-{run}"}}[1h]))', "step": "1h", **week},
        "id over 30 days": lambda run: {"query": f'{{}} |= "{make_id(run, 7)}"', "start": START_TIME, "end": END_TIME},
    }
    proxy.get_delay_seconds = 0.1
    for (name, make_parameters), run in itertools.product(cases.items(), range(3)):
        proxy.request_counts.clear()
        start_time = time.monotonic()
        cluster.send_request("GET", "/api/v1/query", **make_parameters(run)).require_success()
        print(f"{name}: {time.monotonic() - start_time:.2f} s, {proxy.request_counts['GET']} GETs", flush=True)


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
                            "--query-rate", "100", "--duration", arguments.duration, "--senders", "100", "--json",
                            report_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
        finally:
            is_stopped.set()
    return json.loads(report_path.read_text())["latencies"]


def measure_isolation(cluster, proxy, report_path, arguments):
    latencies = {}
    proxy.is_running.clear()
    # The order alternates, because the cluster grows.
    for has_old_queries in [False, True, True, False] * arguments.rounds:
        for name, summary in measure_load(cluster, report_path, arguments, has_old_queries).items():
            latencies.setdefault(name, ([], []))[has_old_queries].append(round(summary["p99_ms"], 1))
    for name, (without_queries, with_queries) in latencies.items():
        if without_queries and with_queries:
            ratio = statistics.median(with_queries) / statistics.median(without_queries)
            print(f"{name}: p99 in ms {without_queries} without, {with_queries} with; ratio {ratio:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", type=int, default=3300)
    parser.add_argument("--rate", default="20000")
    parser.add_argument("--duration", default="15s")
    parser.add_argument("--rounds", type=int, default=2, help="of four runs each")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_s3_server(Path(directory)) as server:
        with run_s3_proxy(server.url) as proxy:
            flags = ["--part-interval", "10ms", "--max-part-size", "1", "--object-cache", "0", "--scrub-bandwidth", "0"]
            cluster = OperatedCluster(Path(directory, "data"), 19560, ["--shards", 1, "--shards-per-group", 1], flags)
            cluster.environment |= server.environment | {"AWS_ENDPOINT_URL_S3": proxy.url}
            with cluster:
                fill_cluster(cluster, arguments.parts)
                measure_cold_queries(cluster, proxy)
                # The load gets ordinary seals and merges.
                cluster.run_cluster_command("down")
                cluster.start_all("--", *flags[4:])
                cluster.wait_until_healthy()
                measure_isolation(cluster, proxy, Path(directory, "report.json"), arguments)


if __name__ == "__main__":
    main()
