#!/usr/bin/python3
"""Measures the first run of requests for patterns on one shard that holds an hour of lines, and checks their counts.

The cluster is restarted before each request, which empties every cache but the kernel's. CPU time is that of the three
nodes, and is divided by the lines that the answer counts. The data is that of measure_adhoc.py.
"""

import argparse
from pathlib import Path

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from measure_adhoc import NODE_FLAGS, load_real_lines
from measure_first_runs import END_SECONDS, SERVICE, load_lines
from measure_queries import START_SECONDS, check_summary, get_json, measure_calls, wait_until_idle

HOUR = {"start": START_SECONDS, "end": END_SECONDS}
COMPARISON = {"start": END_SECONDS - 900, "end": END_SECONDS, "compare": "30m"}
INCIDENT_REQUESTS: dict[str, Json] = {
    "One service": {"query": f"{{{SERVICE}}}"} | HOUR,
    "One service of text": {"query": '{service="svc-00001-backup"}'} | HOUR,
    "All services": {"query": "{}"} | HOUR,
    "All services, one step": {"query": "{}", "step": "1d"} | HOUR,
    "Comparison of one service": {"query": f"{{{SERVICE}}}"} | COMPARISON,
    "Comparison of all services": {"query": "{}"} | COMPARISON}
REAL_REQUESTS: dict[str, Json] = {
    program: {"query": f'{{service=~"{program}-.*"}}'} | HOUR for program in ("etcd", "nginx", "postgresql", "strace")}


def send_request(cluster: Cluster, path: str, parameters: Json) -> Json:
    return get_json(HttpClient(), cluster.list_urls()[0], path, **parameters)


def count_lines(cluster: Cluster, parameters: Json) -> int:
    query = f"sum(count_over_time({parameters['query']}[{parameters['end'] - parameters['start']}s] offset 1ns))"
    answer = send_request(cluster, "/api/v1/query", {"query": query, "time": parameters["end"]})
    return int(answer["series"][0]["values"][0][1])


def measure_request(cluster: Cluster, name: str, parameters: Json) -> str:
    """Return a row of the table."""
    cluster.run_cluster_command("down")
    cluster.start_all()
    wait_until_idle(cluster, period_seconds=0.3)
    answers: list[Json] = []
    (cpu_ms, latency_ms), (repeated_cpu_ms, _) = (
        measure_calls(cluster.list_node_pids(), lambda: send_request(cluster, "/api/v1/patterns", parameters),
                      answers.append, min_seconds=0) for _ in range(2))
    answer = answers[0]
    check_summary(name, answer["count"], count_lines(cluster, parameters))
    line_count = answer["count"] + answer.get("baseline_count", 0)
    entry_count = len(answer.get("patterns", answer.get("changes")))
    return (f"| {name} | {line_count:,} | {entry_count} | {cpu_ms:.0f} | {latency_ms:.0f} "
            f"| {cpu_ms * 1e6 / line_count:.1f} | {repeated_cpu_ms:.0f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--real-logs", type=Path, help="the output of collect_real_logs, instead of `incident` lines")
    parser.add_argument("--keep-directory", type=Path, help="keeps the data here, and reuses it if it exists")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
        directory = (arguments.keep_directory or scratch_directory) / "cluster"
        has_lines = directory.exists()
        flags = ["--shards", 1, "--base-port", arguments.base_port, "--", *NODE_FLAGS]
        with start_cluster(directory, arguments.bin_directory, flags) as cluster:
            if not has_lines and arguments.real_logs:
                load_real_lines(cluster, arguments.real_logs, arguments.lines)
            elif not has_lines:
                load_lines(cluster, arguments.bin_directory, arguments.lines)
            print("| Request | Lines | Entries | CPU, ms | Latency, ms | CPU, ns a line | Repeated, CPU ms |")
            print("|---" * 7 + "|")
            for name, parameters in (REAL_REQUESTS if arguments.real_logs else INCIDENT_REQUESTS).items():
                print(measure_request(cluster, name, parameters), flush=True)


if __name__ == "__main__":
    main()
