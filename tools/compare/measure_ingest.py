#!/usr/bin/python3
"""Measure the ingest CPU of a whole Wintrail cluster and of ClickHouse, side by side and at the same time.

Wintrail takes the load of all its shards over HTTP. ClickHouse takes one shard's share of the same kind of lines, as
one insert a second from a local file, which is its cheapest form. Both include their merges. One-line requests go to
a ClickHouse server instead.
"""

import argparse
import itertools
import json
import math
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from clickhouse import ClickHouse, start_clickhouse
from clickhouse_server import ClickHouseServer, start_clickhouse_server
from cluster import DEFAULT_BIN_DIRECTORY, Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from scenarios import SCENARIOS, SERVICES_PER_SHARD, Producers, Scenario

# Lets the producers start and the generators build their tables.
START_DELAY_SECONDS = 6
LINES_PER_PRODUCER_SECOND = 250_000
SENDERS_PER_SHARD = {"agents": 4000 / 60, "one-line": 1000}
SENDERS_PER_GENERATOR = {"direct": 7500, "one-line": 7500}
FAULT_SECONDS = 15
PROFILE_LEAD_SECONDS = 2


@contextmanager
def start_process(command: list[str], stdout: int) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=stdout) as process:
        try:
            yield process
        finally:
            process.terminate()


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def count_sent_bytes(cluster: Cluster) -> dict[str, float]:
    """Return the bytes that the nodes have sent to other sites, and those of inserted and of merged parts."""
    credentials = (cluster.make_tls_context(), cluster.read_token("admin")) if cluster.is_secure() else (None, None)
    with closing(HttpClient(*credentials)) as client:
        samples = [sample for url in cluster.list_urls() for sample in client.get_metrics(url).items()]
    labels = {"between sites": 'scope="remote"', "inserted parts": 'sent_total{purpose="stage"',
              "merged parts": 'sent_total{purpose="merge"'}
    return {name: sum(value for series, value in samples if label in series) for name, label in labels.items()}


class Comparison:
    def __init__(self, arguments: argparse.Namespace, scenario: Scenario, directory: Path) -> None:
        self.arguments = arguments
        self.scenario = scenario
        self.directory = directory
        self.producers = Producers(arguments.reference_generator, arguments.corpus_directory)
        self.shard_rate = int(scenario.lines_per_shard_second * arguments.rate_factor)
        self.start_time = 0

    def run_comparison(self) -> Json:
        arguments = self.arguments
        flags = ["--nodes", arguments.nodes, "--shards", arguments.shards, "--base-port", arguments.base_port,
                 *arguments.cluster_flags.split(), "--", "--retention", arguments.retention or "30d",
                 *arguments.node_flags.split()]
        with ExitStack() as stack:
            cluster = stack.enter_context(start_cluster(self.directory / "cluster", arguments.bin_directory, flags))
            clickhouse = None if arguments.without_clickhouse else self.start_peer(stack)
            if clickhouse:
                clickhouse.create_table(self.scenario.extra_columns)
            self.start_time = math.ceil(time.time()) + START_DELAY_SECONDS
            executor = stack.enter_context(ThreadPoolExecutor())
            tasks = {"wintrail": executor.submit(self.load_wintrail, cluster)}
            if clickhouse:
                tasks["clickhouse"] = executor.submit(clickhouse.measure_load, self.produce_shard_batches(),
                                                      self.start_time)
            faults = executor.submit(self.inject_faults, cluster) if arguments.faults else None
            if arguments.profile:
                self.record_profile(cluster)
            if faults:
                faults.result()
        return {name: task.result() for name, task in tasks.items()}

    def start_peer(self, stack: ExitStack) -> ClickHouse | ClickHouseServer:
        directory = self.directory / "clickhouse"
        if self.scenario.clients == "one-line":
            return stack.enter_context(start_clickhouse_server(directory, self.arguments.base_port - 1))
        return stack.enter_context(start_clickhouse(directory))

    def produce_shard_batches(self) -> Iterator[bytes]:
        rate = self.shard_rate
        command = self.producers.make_command(self.scenario, rate, self.arguments.duration, SERVICES_PER_SHARD,
                                              self.start_time, stream_index=0)
        with start_process(command, subprocess.PIPE) as producer:
            assert producer.stdout
            while batch := b"".join(itertools.islice(producer.stdout, rate)):
                yield batch

    def start_producers(self, stack: ExitStack) -> list[int]:
        """Return the file descriptors of their output."""
        rate = self.shard_rate * self.arguments.shards
        count = max(round(rate / LINES_PER_PRODUCER_SECOND), 1)
        commands = [self.producers.make_command(self.scenario, rate // count, self.arguments.duration + 2,
                                                SERVICES_PER_SHARD * self.arguments.shards, self.start_time - 1, index)
                    for index in range(count)]
        producers = [stack.enter_context(start_process(command, subprocess.PIPE)) for command in commands]
        return [producer.stdout.fileno() for producer in producers if producer.stdout]

    def load_wintrail(self, cluster: Cluster) -> Json:
        arguments, clients = self.arguments, self.scenario.clients
        service_count = SERVICES_PER_SHARD * arguments.shards
        sender_count = round(SENDERS_PER_SHARD.get(clients, 0) * arguments.shards)
        generator_count = math.ceil((sender_count or service_count) / SENDERS_PER_GENERATOR.get(clients, math.inf)) or 1
        flags = ["--rate", self.shard_rate * arguments.shards, "--services", service_count, "--clients", clients,
                 "--senders", sender_count, "--duration", f"{arguments.duration}s", "--settle", "3s",
                 "--start-time", self.start_time, "--query-rate", arguments.query_rate, "--progress", "30s",
                 "--retention", arguments.retention or "0", "--generator-count", generator_count,
                 *(["--faults"] if arguments.faults else []), *arguments.bench_flags.split()]
        reports = [self.directory / f"generator-{index}.json" for index in range(generator_count)]
        with ExitStack() as stack:
            inputs = self.start_producers(stack) if self.scenario.is_replayed() else []
            flags += ["--input", *(f"/dev/fd/{fd}" for fd in inputs)] if inputs else ["--shape", self.scenario.source]
            for index, report in enumerate(reports):
                command = cluster.make_bench_command(*flags, "--generator-index", index, "--json", report)
                stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, pass_fds=inputs))
        merged = self.directory / "report.json"
        subprocess.run([DEFAULT_BIN_DIRECTORY / "wintrail-bench", "merge", *reports, "--json", merged],
                       stdout=sys.stderr)
        result: Json = json.loads(merged.read_text())
        result["sent_bytes"] = count_sent_bytes(cluster)
        return result

    def record_profile(self, cluster: Cluster) -> None:
        # perf misses the worker threads that start while it attaches.
        sleep_until(self.start_time - PROFILE_LEAD_SECONDS)
        seconds = self.arguments.duration + PROFILE_LEAD_SECONDS
        subprocess.run(["perf", "record", "--quiet", "-g", "-F", "499", "-e", "cpu-clock", "-o", self.arguments.profile,
                        "-p", ",".join(map(str, cluster.get_all_pids())), "sleep", str(seconds)], check=True)

    def inject_faults(self, cluster: Cluster) -> None:
        """Kill one machine after a third of the run and freeze another after two thirds, coordinators included."""
        killed, frozen = (process["machine"] for process in cluster.list_processes("coordinator")[:2])
        sleep_until(self.start_time + self.arguments.duration / 3)
        cluster.send_signal(signal.SIGKILL, *cluster.list_names(killed))
        time.sleep(FAULT_SECONDS)
        cluster.start_processes(*cluster.list_names(killed))
        sleep_until(self.start_time + self.arguments.duration * 2 / 3)
        cluster.send_signal(signal.SIGSTOP, *cluster.list_names(frozen))
        time.sleep(FAULT_SECONDS)
        cluster.send_signal(signal.SIGCONT, *cluster.list_names(frozen))


def format_summary(name: str, results: Json) -> str:
    def format_figures(figures: Json) -> str:
        return (f"{figures['lines_per_cpu_second']:.0f} lines and {figures['megabytes_per_cpu_second']:.1f} MB "
                f"per CPU-s, {figures['stored_bytes_per_line']:.1f} B/line")

    wintrail = results["wintrail"]
    missed = [f"{limit} ({check['value']:g})" for limit, check in wintrail["limits"].items()
              if check["passed"] is False]
    text = f"{name}: Wintrail {format_figures(wintrail['figures'])}, missed limits: {', '.join(missed) or 'none'}"
    if wintrail["sent_bytes"]["between sites"] > 0:
        line_count = wintrail["counters"]["acknowledged_lines"]
        text += "; B/line sent: " + ", ".join(f"{name} {byte_count / line_count:.1f}"
                                              for name, byte_count in wintrail["sent_bytes"].items())
    if "clickhouse" in results:
        ratio = wintrail["figures"]["megabytes_per_cpu_second"] / results["clickhouse"]["megabytes_per_cpu_second"]
        text += f"; ClickHouse {format_figures(results['clickhouse'])}; ratio {ratio:.2f}"
    return text


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    add_cluster_arguments(parser)
    parser.add_argument("--reference-generator", type=Path, help="a program that takes --lines, --rate, --services, "
                        "--start-ns and --stream, and writes NDJSON")
    parser.add_argument("--corpus-directory", type=Path, help="the output of collect_real_logs")
    parser.add_argument("--duration", type=int, default=120, help="seconds")
    parser.add_argument("--shards", type=int, default=60, help="also scales the rate, services and senders")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the scenario's rate")
    parser.add_argument("--query-rate", type=float, default=0)
    parser.add_argument("--retention", help="such as 3m, to bound the disk space of a long run")
    parser.add_argument("--faults", action="store_true", help="kill one machine and later freeze another")
    parser.add_argument("--cluster-flags", default="", help="for `wintrail cluster up`, as --cluster-flags=--secure")
    parser.add_argument("--node-flags", default="", help="for `wintrail node`")
    parser.add_argument("--bench-flags", default="", help="for `wintrail-bench run`")
    parser.add_argument("--without-clickhouse", action="store_true")
    parser.add_argument("--profile", type=Path, help="write a perf profile of all server processes to this file")
    parser.add_argument("--output-directory", type=Path, help="keep each scenario's full results here, as JSON")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    is_correct = True
    for name in arguments.scenarios:
        with make_scratch_directory(arguments.scratch_directory) as directory:
            results = Comparison(arguments, SCENARIOS[name], directory).run_comparison()
        if arguments.output_directory:
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            (arguments.output_directory / f"{name}.json").write_text(json.dumps(results))
        print(format_summary(name, results), flush=True)
        is_correct = is_correct and results["wintrail"]["correct"] and results["wintrail"]["verified"]
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
