#!/usr/bin/python3
"""Measures the first run of ad-hoc queries on one shard that holds an hour of lines, and checks their answers.

The cluster is restarted before each run, which empties every cache but the kernel's. CPU time is that of the three
nodes, and is divided by the lines of the queried services. The expected answer is that of a plain scan: `decolorize`
changes none of the lines, but makes the stages after it run on each line. Builds that share --keep-directory share the
expected answers. The data takes about 110 bytes a line.
"""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

from adhoc_queries import INCIDENT_QUERIES, REAL_QUERIES, Query
from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from measure_first_runs import END_SECONDS, load_lines
from measure_queries import START_SECONDS, check_summary, get_json, measure_calls, wait_until_idle

NODE_FLAGS = ["--query-timeout", "5m", "--shutdown-delay", "0s", "--scrub-bandwidth", "1kB"]


def make_window_parameters(window_kind: str) -> Json:
    unaligned_start_ns = (START_SECONDS + 60) * 10**9 + 7_321_000_000
    windows: dict[str, Json] = {
        "instant": {"time": END_SECONDS},
        "range": {"start": START_SECONDS, "end": END_SECONDS},
        "lines": {"start": START_SECONDS, "end": END_SECONDS, "limit": 100},
        "context": {"start": START_SECONDS, "end": START_SECONDS + 1801, "limit": 50},
        "steps": {"start": START_SECONDS + 60, "end": END_SECONDS, "step": 60},
        "unaligned_steps": {"start": unaligned_start_ns, "end": unaligned_start_ns + 3525 * 10**9, "step": 15}}
    return windows[window_kind]


def load_real_lines(cluster: Cluster, directory: Path, line_count: int) -> None:
    command = [sys.executable, Path(__file__).with_name("replay_corpus.py"), directory, "--lines", line_count, "--rate",
               line_count // 36_000 * 10, "--services", 500, "--start-ns", START_SECONDS * 10**9, "--stream", 0]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, pipesize=1 << 20) as generator:
        subprocess.run([cluster.binary, "insert", "--quiet", "--url", cluster.list_urls()[0]], stdin=generator.stdout,
                       check=True)
    wait_until_idle(cluster)


def run_query(cluster: Cluster, query: Query, text: str) -> Json:
    return get_json(HttpClient(), cluster.list_urls()[0], query.path, query=text,
                    **make_window_parameters(query.window_kind))


def summarize_answer(answer: Json) -> object:
    """The last digits of a sum depend on the order in which threads finish."""
    result = next(answer[key] for key in ("lines", "series", "data") if key in answer)
    if isinstance(result, dict):
        result = result["result"]
    return json.loads(json.dumps(result), parse_float=lambda text: f"{float(text):.9g}")


def compute_expected_answer(cluster: Cluster, query: Query) -> object:
    plain_text = query.text.replace(f"{query.selector} |", f"{query.selector} | decolorize |")
    return summarize_answer(run_query(cluster, query, plain_text))


def count_lines(cluster: Cluster, selector: str) -> int:
    query = Query("count", "instant", selector, f"sum(count_over_time({selector}[1h]))")
    return int(run_query(cluster, query, query.text)["series"][0]["values"][0][1])


def measure_first_run(cluster: Cluster, query: Query, expected: object) -> tuple[float, float]:
    """Return the CPU time and the latency, in ms."""
    cluster.run_cluster_command("down")
    cluster.start_all()
    wait_until_idle(cluster, period_seconds=0.3)
    return measure_calls(cluster.list_node_pids(), lambda: run_query(cluster, query, query.text),
                         lambda answer: check_summary(query.name, summarize_answer(answer), expected), min_seconds=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the queries to run; by default all")
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--real-logs", type=Path, help="the output of collect_real_logs, instead of `incident` lines")
    parser.add_argument("--keep-directory", type=Path, help="keeps the data here, and reuses it if it exists")
    parser.add_argument("--runs", type=int, default=1, help="of each query; the median is reported")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    queries = [query for query in (REAL_QUERIES if arguments.real_logs else INCIDENT_QUERIES)
               if not arguments.names or query.name in arguments.names]
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
        directory = arguments.keep_directory or scratch_directory
        answers_path = directory / "answers.json"
        flags = ["--shards", 1, "--base-port", arguments.base_port, "--", *NODE_FLAGS]
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            if not answers_path.exists():
                if arguments.real_logs:
                    load_real_lines(cluster, arguments.real_logs, arguments.lines)
                else:
                    load_lines(cluster, arguments.bin_directory, arguments.lines)
                answers_path.write_text("{}")
            answers = json.loads(answers_path.read_text())
            costs_ns = []
            print("| Query | CPU, ms | Latency, ms | CPU, ns a line |\n" + "|---" * 4 + "|")
            for query in queries:
                if query.name not in answers:
                    answers[query.name] = compute_expected_answer(cluster, query)
                    answers_path.write_text(json.dumps(answers))
                runs = [measure_first_run(cluster, query, answers[query.name]) for _ in range(arguments.runs)]
                cpu_ms, latency_ms = (statistics.median(run[column] for run in runs) for column in (0, 1))
                costs_ns.append(cpu_ms * 1e6 / count_lines(cluster, query.selector))
                print(f"| {query.name} | {cpu_ms:.1f} | {latency_ms:.0f} | {costs_ns[-1]:.2f} |", flush=True)
            print(f"Geometric mean: {statistics.geometric_mean(costs_ns):.2f} ns a line")


if __name__ == "__main__":
    main()
