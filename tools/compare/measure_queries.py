#!/usr/bin/python3
"""Measures the server CPU time and latency of the reference queries on one shard-hour, and checks their answers.

The expected answers come from grep and awk over the generator's output.
"""

import argparse
import collections
import http.client
import json
import os
import shlex
import statistics
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster

LINES_PER_SECOND = 33333
START_SECONDS = 1_799_323_200
BUSIEST_SERVICE = "svc-00000-identity"
MEDIAN_SERVICE = "svc-00249-campaign"

# Each reads the generator's output, and writes the file of its name.
EXTRACTS = {
    "errors": """grep -F '"level":"error"'""",
    "newest": f"""grep -F '"service":"{BUSIEST_SERVICE}"' | tail -n 50000""",
    # A line exactly on a minute belongs to the window that ends there.
    "minutes": f"""grep -F '"service":"{BUSIEST_SERVICE}"' | cut -c 1-100 | awk -F '"' '
        {{ ++counts[substr($4, 15, 2) + (substr($4, 18) != "00.000000Z") " " substr($4, 12, 2) " " $12] }}
        END {{ for (key in counts) print key, counts[key] }}'""",
    "timeouts": "grep -cF timeout || true",
}


@dataclass
class Query:
    name: str
    parameters: Json
    summarize_answer: Callable[[Json], object]
    expected: object


def run_on_lines(generator: Path, line_count: int, script: str, output_path: Path) -> None:
    """Pipe the generator into `script`, unless an earlier run has written `output_path`."""
    if output_path.exists():
        return
    generate = [str(generator), "--lines", str(line_count), "--services", "500", "--rate", str(LINES_PER_SECOND),
                "--start-ns", str(START_SECONDS * 10**9)]
    with subprocess.Popen(generate, stdout=subprocess.PIPE, pipesize=1 << 20) as source:
        output = subprocess.check_output(["sh", "-c", script], stdin=source.stdout, env=os.environ | {"LC_ALL": "C"})
    output_path.write_bytes(output)


def load_lines(cluster: Cluster, generator: Path, line_count: int, directory: Path) -> None:
    url = cluster.get_processes(role="node")[0]["url"]
    scripts = {directory / name: script for name, script in EXTRACTS.items()}
    scripts[cluster.directory / "insert.json"] = shlex.join(
        [str(cluster.bin_directory / "wintrail"), "insert", "--json", "--url", url])
    with ThreadPoolExecutor(len(scripts)) as pool:
        list(pool.map(lambda path: run_on_lines(generator, line_count, scripts[path], path), scripts))


def summarize_lines(lines: list[Json]) -> list[tuple[str, str]]:
    """The input has microseconds, and the output nanoseconds."""
    return sorted((line["timestamp"][:26], line["message"]) for line in lines)


def make_log_query(name: str, text: str, end_seconds: int, matches: list[Json]) -> Query:
    return Query(name, {"query": text, "start": START_SECONDS - 60, "end": end_seconds, "limit": 100},
                 lambda answer: summarize_lines(answer["lines"]), summarize_lines(matches)[-100:])


def make_metric_query(name: str, parameters: Json, expected: dict[tuple[str, int], int]) -> Query:
    return Query(name, parameters, lambda answer: {
        ("".join(series["labels"].values()), int(seconds)): value
        for series in answer["series"] for seconds, value in series["values"]}, expected)


def make_queries(directory: Path, line_count: int) -> list[Query]:
    end_seconds = START_SECONDS + (line_count // LINES_PER_SECOND // 60 + 1) * 60
    error_counts: collections.Counter[str] = collections.Counter()
    timeouts: dict[str, list[Json]] = {BUSIEST_SERVICE: [], MEDIAN_SERVICE: []}
    lines_with_ids = []
    with (directory / "errors").open() as errors:
        for text in errors:
            service = text.split('"', 8)[7]
            error_counts[service] += 1
            if service in timeouts and "timeout" in text:
                timeouts[service].append(json.loads(text))
            if service == BUSIEST_SERVICE and "trace_id" in text and "transaction" in text:
                lines_with_ids.append(text)
    needle = json.loads(lines_with_ids[len(lines_with_ids) // 2])
    minute_counts: collections.Counter[tuple[str, int]] = collections.Counter()
    for minute, hour, level, count in map(str.split, (directory / "minutes").read_text().splitlines()):
        minute_counts[level, START_SECONDS // 86400 * 86400 + int(hour) * 3600 + int(minute) * 60] += int(count)
    newest = [json.loads(text) for text in (directory / "newest").read_text().splitlines()]
    window = f"[{end_seconds - START_SECONDS + 60}s]"
    return [
        make_log_query("Q1", f'{{service="{BUSIEST_SERVICE}"}}', end_seconds, newest),
        *(make_log_query(f"Q2 {name}", f'{{service="{service}", level="error"}} |= "timeout"', end_seconds,
                         timeouts[service])
          for name, service in [("busiest", BUSIEST_SERVICE), ("median", MEDIAN_SERVICE)]),
        make_metric_query("Q3", {"query": f'sum by (level) (count_over_time({{service="{BUSIEST_SERVICE}"}}[1m]))',
                                 "start": START_SECONDS, "end": end_seconds, "step": "1m"}, dict(minute_counts)),
        make_log_query("Q4", f'{{trace_id="{needle["trace_id"]}"}}', end_seconds, [needle]),
        make_log_query("Q5", f'{{}} |~ `\\b{needle["message"].split()[-3]}\\b`', end_seconds, [needle]),
        make_metric_query("Q6", {"query": f'sum(count_over_time({{}} |= "timeout" {window}))', "time": end_seconds},
                          {("", end_seconds): int((directory / "timeouts").read_text())}),
        make_metric_query("Q7", {"query": f'topk(10, sum by (service) (count_over_time({{level="error"}}{window})))',
                                 "time": end_seconds},
                          {(service, end_seconds): count for service, count in error_counts.most_common(10)})]


def get_json(connection: http.client.HTTPConnection, path: str, parameters: Json) -> Json:
    connection.request("GET", f"{path}?{urllib.parse.urlencode(parameters)}")
    response = connection.getresponse()
    answer: Json = json.loads(response.read())
    if response.status != 200:
        raise SystemExit(f"{path} {parameters} answered {response.status}: {answer}")
    return answer


def open_connection(cluster: Cluster) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urllib.parse.urlsplit(cluster.get_processes(role="node")[0]["url"]).netloc)


def get_node_cpu_seconds(pids: list[int]) -> float:
    """/proc counts in 10 ms ticks, so this reads the clock that clock_getcpuclockid(3) names."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def wait_until_idle(cluster: Cluster) -> None:
    """Return once no merge has run for longer than the merge policy's idle time."""
    pids = [node["pid"] for node in cluster.get_processes(role="node")]
    while True:
        cpu_seconds = get_node_cpu_seconds(pids)
        time.sleep(12)
        if get_node_cpu_seconds(pids) - cpu_seconds < 0.5:
            return


def measure_query(cluster: Cluster, query: Query, min_seconds: float) -> tuple[float, float]:
    """Return the mean CPU time of all nodes and the median latency, in ms, over at least one run."""
    pids = [node["pid"] for node in cluster.get_processes(role="node")]
    connection = open_connection(cluster)
    latencies: list[float] = []
    cpu_seconds = get_node_cpu_seconds(pids)
    while not latencies or sum(latencies) < min_seconds:
        start_time = time.perf_counter()
        answer = get_json(connection, "/api/v1/query", query.parameters)
        latencies.append(time.perf_counter() - start_time)
        if query.summarize_answer(answer) != query.expected:
            raise SystemExit(f"{query.name}: expected {query.expected}, got {query.summarize_answer(answer)}")
    return 1000 * (get_node_cpu_seconds(pids) - cpu_seconds) / len(latencies), 1000 * statistics.median(latencies)


def drop_caches(cluster: Cluster) -> None:
    """Restart the cluster, which empties the index caches, and evict its own files from the page cache."""
    cluster.run_command("down")
    cluster.run_command("up", "--detach")
    for path in filter(Path.is_file, cluster.directory.glob("**/shards/**/*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def format_runs(runs: list[tuple[float, float]]) -> str:
    return " | ".join(f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"
                      for values in zip(*runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", type=Path, help="the generate_logs executable")
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--keep-directory", type=Path, help="keeps the data here, and reuses it if it exists")
    parser.add_argument("--cold-runs", type=int, default=3)
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
        directory = arguments.keep_directory or scratch_directory
        directory.mkdir(parents=True, exist_ok=True)
        # Without the count cache, a repeated query does all its work again, as it does on the peers.
        flags = ["--shards", 1, "--base-port", arguments.base_port, "--", "--count-cache", 0]
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            is_loaded = (cluster.directory / "insert.json").exists()
            load_lines(cluster, arguments.generator, arguments.lines, directory)
            if not is_loaded:
                wait_until_idle(cluster)
            queries = make_queries(directory, arguments.lines)
            parts = get_json(open_connection(cluster), "/api/v1/shards/0", {})["parts"]
            print(f"{arguments.lines} lines in {len(parts)} parts of {sum(part['bytes'] for part in parts)} bytes\n")
            print("| Query | Warm CPU, ms | Warm latency, ms | Cold CPU, ms | Cold latency, ms |\n" + "|---" * 5 + "|")
            for query in queries:
                cold_runs = []
                for _ in range(arguments.cold_runs):
                    drop_caches(cluster)
                    cold_runs.append(measure_query(cluster, query, 0))
                warm_runs = [measure_query(cluster, query, 0.3) for _ in range(4)][1:]
                print(f"| {query.name} | {format_runs(warm_runs)} | {format_runs(cold_runs)} |", flush=True)


if __name__ == "__main__":
    main()
