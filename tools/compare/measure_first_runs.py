#!/usr/bin/python3
"""Measures the first run of each expensive query of the incident mix on one shard-hour, which no cached result helps.

A cold run follows a restart and the eviction of the files from the page cache. The exit status is 1 if two runs of a
query disagree, also between builds that share --keep-directory.
"""

import argparse
import json
import subprocess
from pathlib import Path

from cluster import DEFAULT_BIN_DIRECTORY, Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from measure_queries import (START_SECONDS, check_summary, format_runs, get_json, make_cluster_cold, measure_calls,
                             wait_until_idle)

END_SECONDS = START_SECONDS + 3600
RUN_COUNT = 3
# The generator's busiest service logs JSON.
SERVICE = 'service="svc-00000-balance"'
REQUESTS = f'{{{SERVICE}}} | json | __error__=""'
STEPS = {"start": START_SECONDS + 120, "end": END_SECONDS, "step": 60}
QUERIES: dict[str, Json] = {
    "Errors by host": {"query": f'sum by (host) (count_over_time({{{SERVICE}, level="error"}}[1m]))'} | STEPS,
    "Status by route": {"query": f"sum by (route) (count_over_time({REQUESTS} | status >= 500 [1m]))"} | STEPS,
    "Percentile": {"query": f"quantile_over_time(0.99, {REQUESTS} | unwrap duration_ms [1m]) by (service)"} | STEPS,
    "One customer's lines": {"query": f'{REQUESTS} | customer_id="cus_163540"', "start": START_SECONDS,
                             "end": END_SECONDS, "limit": 10_000},
    "Top statuses": {"query": "topk(10, sum by (service) (count_over_time({} | status >= 500 [5m])))",
                     "time": END_SECONDS},
    "Top errors": {"query": 'topk(10, sum by (service) (count_over_time({level="error"}[59m])))', "time": END_SECONDS},
    "New word in all services": {
        "query": 'topk(10, sum by (service) (count_over_time({} |= "timeout" != "zzyzx" [59m])))', "time": END_SECONDS}}


def load_lines(cluster: Cluster, bin_directory: Path, line_count: int, start_seconds: int = START_SECONDS) -> None:
    command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", "--shape", "incident", "--lines", line_count,
               "--services", 3000, "--zipf", 1.2, "--rate", line_count / 3600, "--start-time", start_seconds]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, pipesize=1 << 20) as generator:
        subprocess.run([bin_directory / "wintrail", "insert", "--quiet", "--url", cluster.list_urls()[0]],
                       stdin=generator.stdout, check=True)
    wait_until_idle(cluster)


def measure_query(cluster: Cluster, name: str, answers: Json) -> tuple[float, float]:
    def check_answer(answer: Json) -> None:
        result = answer.get("lines", answer.get("series"))
        check_summary(name, result, answers.setdefault(name, result))

    client, url = HttpClient(), cluster.list_urls()[0]
    return measure_calls(cluster.list_node_pids(), lambda: get_json(client, url, "/api/v1/query", **QUERIES[name]),
                         check_answer, min_seconds=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--keep-directory", type=Path, help="keeps the data here, and reuses it if it exists")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
        directory = arguments.keep_directory or scratch_directory
        answers_path = directory / "answers.json"
        answers = json.loads(answers_path.read_text()) if answers_path.exists() else {}
        flags = ["--shards", 1, "--base-port", arguments.base_port, "--", "--count-cache", 0]
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            if not answers:
                load_lines(cluster, arguments.bin_directory, arguments.lines)
            print("| Query | Cold CPU, ms | Cold latency, ms | Warm CPU, ms | Warm latency, ms |\n" + "|---" * 5 + "|")
            for name in QUERIES:
                make_cluster_cold(cluster)
                # In release 0.3.0, the second run completes a cache.
                cold, _, *warm = (measure_query(cluster, name, answers) for _ in range(2 + RUN_COUNT))
                print(f"| {name} | {cold[0]:.0f} | {cold[1]:.0f} | {format_runs(warm)} |", flush=True)
        answers_path.write_text(json.dumps(answers))


if __name__ == "__main__":
    main()
