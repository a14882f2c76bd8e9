#!/usr/bin/python3
"""Compares the CPU time of queries on ordinary and parsed fields between one Wintrail shard and embedded ClickHouse.

Both get the same lines, and neither reuses results. A second table repeats dashboard queries over a sliding window with
Wintrail's default caches, while lines arrive. The exit status is 1 if any two answers differ.
"""

import argparse
import collections
import contextlib
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from clickhouse import QUERY_SETTINGS, ClickHouse, start_clickhouse
from cluster import Cluster, Json, add_cluster_arguments, evict_files, make_scratch_directory, start_cluster
from field_inputs import END_SECONDS, SEGMENT_COUNT, SEGMENT_SECONDS
from field_queries import Dataset, Query, make_dashboard_queries, make_datasets
from harness import HttpClient
from harness.processes import get_precise_cpu_seconds
from measure_queries import get_json, make_cluster_cold, summarize_lines, wait_until_idle

RUN_COUNT = 3
REFRESH_COUNT = 24
PART_INTERVAL_SECONDS = 0.25
SEGMENTS_PER_CLICKHOUSE_PART = 20


def summarize_samples(query: Query, samples: Sequence[tuple[float, object, float]]) -> list[tuple[int, float, str]]:
    """Sort (seconds, label, value). topk breaks ties arbitrarily, so the least value of a step loses its label."""
    steps = collections.defaultdict(list)
    for seconds, label, value in samples:
        if float(value) != 0:
            steps[int(seconds) if "step" in query.parameters else 0].append((round(float(value), 6), str(label or "")))
    is_topk = query.parameters["query"].startswith("topk")
    return sorted((seconds, value, "" if is_topk and value == min(values)[0] else label)
                  for seconds, values in steps.items() for value, label in values)


def summarize_answers(query: Query, answer: Json, rows: list[Json]) -> tuple[object, object]:
    if "lines" in answer:
        return summarize_lines(answer["lines"]), summarize_lines(rows)
    samples = [(seconds, "".join(series["labels"].values()), value)
               for series in answer["series"] for seconds, value in series["values"]]
    return (summarize_samples(query, samples),
            summarize_samples(query, [(row.get("seconds", 0), row.get("label"), row["value"]) for row in rows]))


def format_runs(runs_ms: tuple[float, ...]) -> str:
    return f"{statistics.median(runs_ms):,.1f} ({min(runs_ms):,.1f} to {max(runs_ms):,.1f})"


def print_table(headings: str, rows: list[str]) -> None:
    if rows:
        print(f"\n| {headings} |", "|---" * (headings.count("|") + 1) + "|", *(f"| {row} |" for row in rows), sep="\n")


class Comparison:
    """One dataset in both systems."""

    def __init__(self, dataset: Dataset, arguments: argparse.Namespace, parent_directory: Path) -> None:
        self.dataset = dataset
        self.arguments = arguments
        self.segment_line_count = int(dataset.line_count * arguments.scale) // SEGMENT_COUNT
        self.line_count = self.segment_line_count * SEGMENT_COUNT
        self.directory = parent_directory / f"{dataset.name}-{self.line_count}"
        self.mismatch_count = 0
        self.warm_ratios: list[float] = []
        self.cold_ratios: list[float] = []

    @contextlib.contextmanager
    def start_wintrail(self, directory: Path, *node_flags: object) -> Iterator[Cluster]:
        flags = ["--shards", 1, "--base-port", self.arguments.base_port, "--", "--query-timeout", "5m",
                 "--shutdown-delay", "0s", "--scrub-bandwidth", "1kB",
                 "--part-interval", f"{PART_INTERVAL_SECONDS * 1000:.0f}ms", *node_flags]
        if self.dataset.measures_refreshes:
            flags += ["--merge-fan-in", 15, "--max-part-size", 4 * self.line_count]
        with start_cluster(directory / "wintrail", self.arguments.bin_directory, flags) as cluster:
            yield cluster

    def generate_segments(self, indexes: range) -> Iterator[bytes]:
        return (self.dataset.generate_segment(index, self.segment_line_count) for index in indexes)

    def insert_into_wintrail(self, cluster: Cluster, indexes: range) -> None:
        command = [str(cluster.binary), "insert", "--quiet", "--url", cluster.list_urls()[0]]
        with subprocess.Popen(command, stdin=subprocess.PIPE, pipesize=1 << 20) as client:
            assert client.stdin
            start_time = time.monotonic()
            for count, segment in enumerate(self.generate_segments(indexes), 1):
                client.stdin.write(segment)
                # With about one segment in each inserted part, 15 of them fit --max-part-size.
                if self.dataset.measures_refreshes:
                    time.sleep(max(start_time + count * PART_INTERVAL_SECONDS - time.monotonic(), 0))

    def describe_parts(self, parts: list[Json], cpu_seconds: float) -> str:
        row_count, byte_count = (sum(int(part[name]) for part in parts) for name in ("rows", "bytes"))
        if row_count != self.line_count:
            raise RuntimeError(f"{row_count} rows of {self.dataset.name} are stored, expected {self.line_count}")
        return f"{cpu_seconds / row_count * 1e6:.2f} | {byte_count / row_count:.1f} | {len(parts)}"

    def load_wintrail(self) -> str:
        with self.start_wintrail(self.directory) as cluster:
            self.insert_into_wintrail(cluster, range(SEGMENT_COUNT))
            wait_until_idle(cluster)
            return self.describe_parts(get_json(HttpClient(), cluster.list_urls()[0], "/api/v1/shards/0")["parts"],
                                       get_precise_cpu_seconds(cluster.list_node_pids()))

    def load_clickhouse(self) -> str:
        with start_clickhouse(self.directory / "clickhouse") as clickhouse:
            clickhouse.create_table(typed_columns=self.dataset.input_columns,
                                    computed_columns=self.dataset.computed_columns,
                                    settings="max_bytes_to_merge_at_max_space_in_pool = 1, old_parts_lifetime = 0")
            clickhouse.execute_statements("SET min_insert_block_size_bytes = 0, min_insert_block_size_rows = 2000000")
            for first in range(0, SEGMENT_COUNT, SEGMENTS_PER_CLICKHOUSE_PART):
                indexes = range(first, first + SEGMENTS_PER_CLICKHOUSE_PART)
                clickhouse.insert_batch(b"".join(self.generate_segments(indexes)))
            if self.dataset.is_clickhouse_merged:
                clickhouse.execute_statements("OPTIMIZE TABLE logs.lines FINAL")
            parts = clickhouse.select_rows("SELECT rows, bytes_on_disk AS bytes FROM system.parts WHERE active")
            return self.describe_parts(parts, clickhouse.get_cpu_seconds())

    def load_systems(self) -> str:
        """Load each system unless an earlier run has, and return a table row."""
        cells = [self.dataset.name, f"{self.line_count:,}"]
        for name, load_system in (("wintrail", self.load_wintrail), ("clickhouse", self.load_clickhouse)):
            path = self.directory / name / "load.txt"
            if not path.exists():
                shutil.rmtree(path.parent, ignore_errors=True)
                path.write_text(load_system())
            cells.append(path.read_text())
        return " | ".join(cells)

    def measure_query(self, cluster: Cluster, clickhouse: ClickHouse, query: Query) -> tuple[float, float]:
        """Run `query` on each system, compare the answers, and return both CPU times in ms."""
        client, url, pids = HttpClient(), cluster.list_urls()[0], cluster.list_node_pids()
        client.connect(url)
        wintrail_seconds = -get_precise_cpu_seconds(pids)
        answer = get_json(client, url, "/api/v1/query", **query.parameters)
        wintrail_seconds += get_precise_cpu_seconds(pids)
        clickhouse_seconds = -get_precise_cpu_seconds([clickhouse.process.pid])
        rows = clickhouse.select_rows(f"{query.sql} SETTINGS {QUERY_SETTINGS}")
        clickhouse_seconds += get_precise_cpu_seconds([clickhouse.process.pid])
        actual, expected = summarize_answers(query, answer, rows)
        if actual != expected or not expected:
            self.mismatch_count += actual != expected
            print(f"{self.dataset.name}, {query.name}: Wintrail gives {str(actual)[:300]}, and ClickHouse "
                  f"{str(expected)[:300]}", file=sys.stderr)
        return 1000 * wintrail_seconds, 1000 * clickhouse_seconds

    def measure_cold_query(self, cluster: Cluster, query: Query) -> str:
        """Both systems restart, and their files leave the page cache."""
        make_cluster_cold(cluster)
        with start_clickhouse(self.directory / "clickhouse") as clickhouse:
            clickhouse.execute_statements("SELECT count() FROM logs.lines")
            evict_files(clickhouse.directory.glob("**/*"))
            wintrail_ms, clickhouse_ms = self.measure_query(cluster, clickhouse, query)
        self.cold_ratios.append(clickhouse_ms / wintrail_ms)
        return f" | {wintrail_ms:,.1f} | {clickhouse_ms:,.1f} | {self.cold_ratios[-1]:.3g}"

    def measure_queries(self) -> list[str]:
        rows = []
        with self.start_wintrail(self.directory, "--count-cache", 0) as cluster:
            with start_clickhouse(self.directory / "clickhouse") as clickhouse:
                for query in self.dataset.queries:
                    runs = [self.measure_query(cluster, clickhouse, query) for _ in range(1 + RUN_COUNT)][1:]
                    wintrail_ms, clickhouse_ms = zip(*runs)
                    self.warm_ratios.append(statistics.median(clickhouse_ms) / statistics.median(wintrail_ms))
                    rows.append(f"{self.dataset.name} | {query.name} | {format_runs(wintrail_ms)} | "
                                f"{statistics.median(wintrail_ms) * 1e6 / self.line_count:.2f} | "
                                f"{format_runs(clickhouse_ms)} | {self.warm_ratios[-1]:.3g}")
            if self.arguments.cold:
                rows = [row + self.measure_cold_query(cluster, query) for row, query in zip(rows, self.dataset.queries)]
        return rows

    def measure_refreshes(self) -> list[str]:
        """Each refresh follows the insert of one more segment. A copy restores the loaded data afterwards."""
        with make_scratch_directory(self.arguments.scratch_directory) as directory:
            for name in ("wintrail", "clickhouse"):
                shutil.copytree(self.directory / name, directory / name, symlinks=True)
            try:
                runs = self.run_dashboard()
            finally:
                shutil.rmtree(self.directory)
                shutil.move(directory, self.directory)
        rows = []
        for query, query_runs in zip(make_dashboard_queries(END_SECONDS), zip(*runs)):
            (first_ms, *refreshes_ms), clickhouse_ms = zip(*query_runs)
            rows.append(f"{self.dataset.name} | {query.name} | {first_ms:,.1f} | {format_runs(tuple(refreshes_ms))} | "
                        f"{statistics.mean(refreshes_ms):,.1f} | {statistics.median(clickhouse_ms):,.0f}")
        return rows

    def run_dashboard(self) -> list[list[tuple[float, float]]]:
        runs = []
        with (self.start_wintrail(self.directory, "--count-cache", "48MiB") as cluster,
              start_clickhouse(self.directory / "clickhouse") as clickhouse):
            for index in range(1 + REFRESH_COUNT):
                runs.append([self.measure_query(cluster, clickhouse, query)
                             for query in make_dashboard_queries(END_SECONDS + index * SEGMENT_SECONDS)])
                indexes = range(SEGMENT_COUNT + index, SEGMENT_COUNT + index + 1)
                self.insert_into_wintrail(cluster, indexes)
                clickhouse.insert_batch(b"".join(self.generate_segments(indexes)))
                # The CPU time of a merge is not that of a query.
                wait_until_idle(cluster, period_seconds=0.3)
        return runs


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("datasets", nargs="*", help="nested, container, json, logfmt, standard, skewed or real")
    parser.add_argument("--real-logs", type=Path, help="the output of collect_real_logs, for the dataset `real`")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the line counts")
    parser.add_argument("--cold", action="store_true", help="also runs each query once with empty caches")
    parser.add_argument("--no-refreshes", action="store_true")
    parser.add_argument("--keep-directory", type=Path, help="keeps the loaded data here, and reuses it if it exists")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    comparisons, load_rows, query_rows, refresh_rows = [], [], [], []
    for dataset in make_datasets(arguments.real_logs):
        if arguments.datasets and dataset.name not in arguments.datasets:
            continue
        with make_scratch_directory(arguments.scratch_directory) as directory:
            comparison = Comparison(dataset, arguments, (arguments.keep_directory or directory).resolve())
            comparisons.append(comparison)
            load_rows.append(comparison.load_systems())
            query_rows += comparison.measure_queries()
            if dataset.measures_refreshes and not arguments.no_refreshes:
                refresh_rows += comparison.measure_refreshes()
    print_table("Input | Lines | Three replicas, µs/line | B/line | Parts | ClickHouse, µs/line | B/line | Parts",
                load_rows)
    print_table("Input | Query | Wintrail, ms | ns/line | ClickHouse, ms | Ratio"
                + " | Cold Wintrail | Cold ClickHouse | Cold ratio" * arguments.cold, query_rows)
    print_table("Input | Dashboard query | First run, ms | Refresh, ms | Mean refresh | ClickHouse, ms", refresh_rows)
    for name, ratios in (("Warm", [ratio for comparison in comparisons for ratio in comparison.warm_ratios]),
                         ("Cold", [ratio for comparison in comparisons for ratio in comparison.cold_ratios])):
        if ratios:
            print(f"\n{name} ratios: least {min(ratios):.3g}, geometric mean {statistics.geometric_mean(ratios):.3g}")
    mismatch_count = sum(comparison.mismatch_count for comparison in comparisons)
    print(f"Answers that differ: {mismatch_count}")
    return 1 if mismatch_count else 0


if __name__ == "__main__":
    sys.exit(main())
