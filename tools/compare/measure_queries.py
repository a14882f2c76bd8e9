#!/usr/bin/python3
"""Measures the server CPU time and latency of the reference queries on one shard-hour, and checks their answers.

The expected answers come from grep and awk over the generator's output. With --clickhouse, ClickHouse gets the same
lines, with its indexes on trace ids and on the words of messages, and runs each query right after Wintrail.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import re
import shlex
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from clickhouse import QUERY_SETTINGS, ClickHouse, start_clickhouse
from cluster import DEFAULT_BIN_DIRECTORY, Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from harness.processes import get_precise_cpu_seconds

T = TypeVar("T")

LINES_PER_SECOND = 33333
START_SECONDS = 1_799_323_200
# Both generators put the rank of a service in its name.
BUSIEST_RANK = "-00000-"
MEDIAN_RANK = "-00249-"

# Each reads the generator's output, and writes the file of its name.
EXTRACTS = {
    "errors": """grep -F '"level":"error"'""",
    "newest": f"""grep -F -e {BUSIEST_RANK} | tail -n 50000""",
    # A line exactly on a minute belongs to the window that ends there.
    "minutes": f"""grep -F -e {BUSIEST_RANK} | cut -c 1-100 | awk -F '"' '
        {{ ++counts[substr($4, 15, 2) + (substr($4, 18) != "00.000000Z") " " substr($4, 12, 2) " " $12] }}
        END {{ for (key in counts) print key, counts[key] }}'""",
    "timeouts": "grep -cF timeout || true",
    "digits": r"""grep -F 123456 | grep -cE '"message":"([^"\]|\\.)*123456' || true""",
}

CLICKHOUSE_INDEXES = ["INDEX traces trace_id TYPE bloom_filter(0.001) GRANULARITY 1",
                      "INDEX words message TYPE text(tokenizer = 'splitByNonAlpha')"]
CLICKHOUSE_BATCH_LINE_COUNT = 1_000_000


@dataclass
class Query:
    name: str
    parameters: Json
    summarize_answer: Callable[[Json], object]
    expected: object
    sql: str
    summarize_sql_rows: Callable[[list[Json]], object]
    expected_from_sql: object


def start_generator(generator: Path | None, line_count: int) -> subprocess.Popen[bytes]:
    command = ([generator, "--start-ns", START_SECONDS * 10**9] if generator
               else [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", "--start-time", START_SECONDS])
    command += ["--lines", line_count, "--services", 500, "--rate", LINES_PER_SECOND]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, pipesize=1 << 20)


def run_on_lines(generator: Path | None, line_count: int, script: str, output_path: Path) -> None:
    """Pipe the generator into `script`, unless an earlier run has written `output_path`."""
    if output_path.exists():
        return
    with start_generator(generator, line_count) as source:
        output = subprocess.check_output(["sh", "-c", script], stdin=source.stdout, env=os.environ | {"LC_ALL": "C"})
    output_path.write_bytes(output)


def load_lines(cluster: Cluster, generator: Path | None, line_count: int, directory: Path) -> None:
    url = cluster.list_urls()[0]
    scripts = {directory / name: script for name, script in EXTRACTS.items()}
    scripts[cluster.directory / "insert.json"] = shlex.join(
        [str(cluster.binary), "insert", "--json", "--url", url])
    with ThreadPoolExecutor(len(scripts)) as pool:
        list(pool.map(lambda path: run_on_lines(generator, line_count, scripts[path], path), scripts))


def load_clickhouse(clickhouse: ClickHouse, generator: Path | None, line_count: int) -> None:
    clickhouse.create_table(indexes=CLICKHOUSE_INDEXES)
    with start_generator(generator, line_count) as source:
        assert source.stdout
        while batch := b"".join(itertools.islice(source.stdout, CLICKHOUSE_BATCH_LINE_COUNT)):
            clickhouse.insert_batch(batch)
    clickhouse.wait_for_merges()


def summarize_lines(lines: list[Json]) -> list[tuple[str, str]]:
    """The input has microseconds, and the output nanoseconds."""
    return sorted((line["timestamp"][:26].replace(" ", "T"), line["message"]) for line in lines)


def make_log_query(name: str, text: str, condition: str, end_seconds: int, matches: list[Json]) -> Query:
    expected = summarize_lines(matches)[-100:]
    order = " ORDER BY timestamp DESC LIMIT 100" if len(matches) > 1 else ""
    return Query(name, {"query": text, "start": START_SECONDS - 60, "end": end_seconds, "limit": 100},
                 lambda answer: summarize_lines(answer["lines"]), expected,
                 f"SELECT * FROM logs.lines WHERE {condition}{order}", summarize_lines, expected)


def sum_by_label(counts: Iterable[tuple[str, int]]) -> collections.Counter[str]:
    totals: collections.Counter[str] = collections.Counter()
    for label, count in counts:
        totals[label] += count
    return totals


def make_metric_query(name: str, parameters: Json, sql: str, expected: dict[tuple[str, int], int]) -> Query:
    """SQL puts a line on a whole minute into the next one, so only its total for each label is checked."""
    return Query(name, parameters,
                 lambda answer: {("".join(series["labels"].values()), int(seconds)): value
                                 for series in answer["series"] for seconds, value in series["values"]},
                 expected, sql, lambda rows: sum_by_label((row["label"], int(row["total"])) for row in rows),
                 sum_by_label((label, count) for (label, _), count in expected.items()))


def make_queries(directory: Path, line_count: int) -> list[Query]:
    end_seconds = START_SECONDS + (line_count // LINES_PER_SECOND // 60 + 1) * 60
    error_counts: collections.Counter[str] = collections.Counter()
    timeouts: dict[str, list[Json]] = collections.defaultdict(list)
    lines_with_ids = []
    with (directory / "errors").open() as errors:
        for text in errors:
            service = text.split('"', 8)[7]
            error_counts[service] += 1
            if (BUSIEST_RANK in service or MEDIAN_RANK in service) and "timeout" in text:
                timeouts[service].append(json.loads(text))
            if BUSIEST_RANK in service and "trace_id" in text and "transaction" in text:
                lines_with_ids.append(text)
    busiest, median = sorted(timeouts)
    needle = json.loads(lines_with_ids[len(lines_with_ids) // 2])
    minute_counts: collections.Counter[tuple[str, int]] = collections.Counter()
    for minute, hour, level, count in map(str.split, (directory / "minutes").read_text().splitlines()):
        minute_counts[level, START_SECONDS // 86400 * 86400 + int(hour) * 3600 + int(minute) * 60] += int(count)
    newest = [json.loads(text) for text in (directory / "newest").read_text().splitlines()]
    window = f"[{end_seconds - START_SECONDS + 60}s]"
    trace_id, word = needle["trace_id"], re.findall("[0-9a-f]{16}", needle["message"])[0]
    return [
        make_log_query("Q1", f'{{service="{busiest}"}}', f"service = '{busiest}'", end_seconds, newest),
        # LIKE would go through the text index, which is much slower here.
        *(make_log_query(f"Q2 {name}", f'{{service="{service}", level="error"}} |= "timeout"',
                         f"service = '{service}' AND level = 'error' AND position(message, 'timeout') > 0",
                         end_seconds, timeouts[service])
          for name, service in [("busiest", busiest), ("median", median)]),
        make_metric_query("Q3", {"query": f'sum by (level) (count_over_time({{service="{busiest}"}}[1m]))',
                                 "start": START_SECONDS, "end": end_seconds, "step": "1m"},
                          "SELECT toStartOfMinute(timestamp) AS minute, level AS label, count() AS total "
                          f"FROM logs.lines WHERE service = '{busiest}' GROUP BY minute, label",
                          dict(minute_counts)),
        make_log_query("Q4", f'{{trace_id="{trace_id}"}}', f"trace_id = '{trace_id}'", end_seconds, [needle]),
        make_log_query("Q5", f"{{}} |~ `\\b{word}\\b`", f"hasToken(message, '{word}')", end_seconds, [needle]),
        make_metric_query("Q6", {"query": f'sum(count_over_time({{}} |= "timeout" {window}))', "time": end_seconds},
                          "SELECT '' AS label, count() AS total FROM logs.lines WHERE message LIKE '%timeout%'",
                          {("", end_seconds): int((directory / "timeouts").read_text())}),
        make_metric_query("Q7", {"query": f'topk(10, sum by (service) (count_over_time({{level="error"}}{window})))',
                                 "time": end_seconds},
                          "SELECT service AS label, count() AS total FROM logs.lines WHERE level = 'error' "
                          "GROUP BY label ORDER BY total DESC LIMIT 10",
                          {(service, end_seconds): count for service, count in error_counts.most_common(10)}),
        make_metric_query("Q8", {"query": f'sum(count_over_time({{}} |= "123456" {window}))', "time": end_seconds},
                          "SELECT '' AS label, count() AS total FROM logs.lines WHERE position(message, '123456') > 0",
                          {("", end_seconds): int((directory / "digits").read_text())}),
        make_log_query("Q9", f"{{}} |~ any_field(`\\b{trace_id}\\b`)",
                       f"(trace_id = '{trace_id}' OR hasToken(message, '{trace_id}'))", end_seconds, [needle])]


def get_json(client: HttpClient, url: str, path: str, **parameters: Any) -> Json:
    return dict(client.get(url, path, **parameters).require_success().parse_json())


def wait_until_idle(cluster: Cluster, period_seconds: float = 12) -> None:
    """Return after a period without a merge. The default period exceeds the merge policy's idle time."""
    pids = cluster.list_node_pids()
    while True:
        cpu_seconds = get_precise_cpu_seconds(pids)
        time.sleep(period_seconds)
        if get_precise_cpu_seconds(pids) - cpu_seconds < 0.04 * period_seconds:
            return


def make_cluster_cold(cluster: Cluster) -> None:
    """Empty the caches, and let the work that follows a start end, since it is not that of a query."""
    cluster.drop_caches()
    wait_until_idle(cluster, period_seconds=0.5)


def measure_calls(pids: list[int], run_query: Callable[[], T], check_answer: Callable[[T], None],
                  min_seconds: float) -> tuple[float, float]:
    """Return the mean CPU time of the processes and the median latency, in ms, over at least one call."""
    latencies: list[float] = []
    cpu_seconds = get_precise_cpu_seconds(pids)
    while not latencies or sum(latencies) < min_seconds:
        start_time = time.perf_counter()
        answer = run_query()
        latencies.append(time.perf_counter() - start_time)
        check_answer(answer)
    return 1000 * (get_precise_cpu_seconds(pids) - cpu_seconds) / len(latencies), 1000 * statistics.median(latencies)


def check_summary(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"{name}: expected {expected}, got {actual}")


def measure_query(cluster: Cluster, query: Query, min_seconds: float) -> tuple[float, float]:
    client, url = HttpClient(), cluster.list_urls()[0]
    return measure_calls(cluster.list_node_pids(),
                         lambda: get_json(client, url, "/api/v1/query", **query.parameters),
                         lambda answer: check_summary(query.name, query.summarize_answer(answer), query.expected),
                         min_seconds)


def measure_sql(clickhouse: ClickHouse, query: Query, min_seconds: float) -> tuple[float, float]:
    def check_output(output: str) -> None:
        rows = [json.loads(line) for line in output.splitlines()]
        check_summary(f"{query.name} on ClickHouse", query.summarize_sql_rows(rows), query.expected_from_sql)

    statement = f"{query.sql} SETTINGS {QUERY_SETTINGS} FORMAT JSONEachRow"
    return measure_calls([clickhouse.process.pid], lambda: clickhouse.execute_statements(statement), check_output,
                         min_seconds)


def format_runs(runs: list[tuple[float, float]]) -> str:
    return " | ".join(f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"
                      for values in zip(*runs))


def print_query_row(cluster: Cluster, clickhouse: ClickHouse | None, query: Query, cold_run_count: int) -> None:
    cold_runs = []
    for _ in range(cold_run_count):
        make_cluster_cold(cluster)
        cold_runs.append(measure_query(cluster, query, 0))
    warm_runs, sql_runs = [], []
    for _ in range(4):
        warm_runs.append(measure_query(cluster, query, 0.3))
        sql_runs += [measure_sql(clickhouse, query, 0.3)] if clickhouse else []
    columns = filter(None, map(format_runs, [warm_runs[1:], cold_runs, sql_runs[1:]]))
    print(f"| {query.name} | {' | '.join(columns)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", type=Path, nargs="?",
                        help="the reference workload's generate_logs; by default `wintrail-bench generate`")
    parser.add_argument("--lines", type=int, default=120_000_000)
    parser.add_argument("--keep-directory", type=Path, help="keeps Wintrail's data here, and reuses it if it exists")
    parser.add_argument("--cold-runs", type=int, default=3)
    parser.add_argument("--clickhouse", action="store_true", help="takes 8 GB of disk for 120M lines")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as scratch_directory, contextlib.ExitStack() as stack:
        directory = arguments.keep_directory or scratch_directory
        directory.mkdir(parents=True, exist_ok=True)
        # Without the count cache, a repeated query does all its work again, as it does on the peers.
        flags = ["--shards", 1, "--base-port", arguments.base_port, "--", "--count-cache", 0]
        cluster = stack.enter_context(start_cluster(directory / "cluster", arguments.bin_directory, flags))
        is_loaded = (cluster.directory / "insert.json").exists()
        load_lines(cluster, arguments.generator, arguments.lines, directory)
        clickhouse = None
        if arguments.clickhouse:
            clickhouse = stack.enter_context(start_clickhouse(scratch_directory / "clickhouse"))
            load_clickhouse(clickhouse, arguments.generator, arguments.lines)
        if not is_loaded:
            wait_until_idle(cluster)
        parts = get_json(HttpClient(), cluster.list_urls()[0], "/api/v1/shards/0")["parts"]
        print(f"{arguments.lines} lines in {len(parts)} parts of {sum(part['bytes'] for part in parts)} bytes\n")
        runs = ["Warm"] + ["Cold"] * (arguments.cold_runs > 0) + ["ClickHouse"] * arguments.clickhouse
        print("| Query |" + "".join(f" {run} CPU, ms | {run} latency, ms |" for run in runs))
        print("|---" * (1 + 2 * len(runs)) + "|")
        for query in make_queries(directory, arguments.lines):
            print_query_row(cluster, clickhouse, query, arguments.cold_runs)


if __name__ == "__main__":
    main()
