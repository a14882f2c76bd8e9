#!/usr/bin/python3
"""Measures the CPU time of one shard that holds a full hour and gets its share of the main job's lines and queries.

The data set is a backup of 120M lines of 1,000 services, in about 20 merged parts. Each run restores it to three
replicas and a gateway with TLS, and sets the generator's clock to the end of that hour. The generator must be that of
this checkout. Answers are checked only for missing lines among those that the run sends.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from cluster import (DEFAULT_BIN_DIRECTORY, Cluster, add_cluster_arguments, evict_files, make_scratch_directory,
                     start_cluster)
from harness import HttpClient
from harness.http_client import Response
from measure_queries import wait_until_idle

HOUR_START_SECONDS = 1_799_607_600
WORKLOAD_FLAGS = ["--shape", "incident", "--services", 1000, "--zipf", 1.2]
# A line has 476 bytes, and a shard seals a part after 0.9 s.
BATCH_BYTES_PER_LINE = 428
# Requests a second to one of 60 shards, when the cluster gets 500 queries a second. In the order of --query-mix.
REQUEST_RATES = {
    "newest_lines": 9.6, "newest_errors": 2.9, "level_counts": 3.2, "substring_count": 1.46, "top_errors": 15,
    "id_lookup": 25, "errors_by_host": 2.6, "status_by_route": 2.9, "customer_lines": 1.75, "top_statuses": 10,
    "percentile": 1.75, "full_scan": 0.2}
# The nodes' flags, and the generator's.
MODES: dict[str, tuple[list[str], list[str]]] = {
    "cached": ([], []),
    "uncached": (["--count-cache", "0"], []),
    "new": ([], ["--new-queries"]),
    "new-aligned": ([], ["--new-queries", "--window-offset", "0s"])}
# New parts merge once, and those of the data set stay as they are.
LAYOUT_FLAGS = ["--max-part-size", "105MB"]
COLUMNS = ["Mode", "Kind", "Requests/s", "Workers, ms a request", "Workers, ms/s", "Replicas' loops, ms/s",
           "Gateway's workers, ms/s", "Gateway's loop, ms/s", "Reads a request", "Failed queries"]


def insert_lines(cluster: Cluster, lines_per_second: float, seconds: range) -> None:
    """Each batch is about a second of lines and becomes one part, so the merges are those of a real hour."""
    command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", *WORKLOAD_FLAGS, "--rate", lines_per_second,
               "--lines", round(lines_per_second * len(seconds)), "--start-time", HOUR_START_SECONDS + seconds.start,
               "--seed", 1 + seconds.start]
    client, url = HttpClient(), cluster.list_urls()[0]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, pipesize=1 << 20) as generator, \
            ThreadPoolExecutor() as executor:
        assert generator.stdout is not None
        pending: deque[Future[Response]] = deque()
        while batch := generator.stdout.read(round(BATCH_BYTES_PER_LINE * lines_per_second)):
            pending.append(executor.submit(client.post, url, "/api/v1/insert", batch + generator.stdout.readline()))
            if len(pending) > 2:
                pending.popleft().result().require_success()
        for future in pending:
            future.result().require_success()
    wait_until_idle(cluster)


def build_data_set(arguments: argparse.Namespace, scratch_directory: Path) -> None:
    """The first 45 minutes end up in three parts. The others merge once, as they have just before a second merge."""
    flags = ["--shards", 1, "--base-port", arguments.base_port, "--", "--part-interval", "5ms"]
    with start_cluster(scratch_directory, arguments.bin_directory, flags) as cluster:
        insert_lines(cluster, arguments.lines / 3600, range(2700))
        cluster.run_cluster_command("down")
        cluster.start_all(*flags, *LAYOUT_FLAGS)
        insert_lines(cluster, arguments.lines / 3600, range(2700, 3600))
        cluster.run_text_command("admin", "backup", "--url", cluster.list_urls()[0], "--bandwidth", 0,
                                 arguments.data_set)


def link_parts(data_set: Path, directory: Path, is_cold: bool) -> None:
    """A restore keeps the part files that it finds. Links share the page cache, so a cold run needs its own copy."""
    for source in (data_set / "parts").iterdir():
        name = f"{source.name.split('-')[1]}-000000000000.part"
        if is_cold:
            source = shutil.copyfile(source, directory / name)
            evict_files([source])
        for node_index in range(3):
            shard_directory = directory / f"node-{node_index}/shards/0"
            shard_directory.mkdir(parents=True, exist_ok=True)
            (shard_directory / name).hardlink_to(source)


@contextmanager
def restore_cluster(arguments: argparse.Namespace, node_flags: list[str]) -> Iterator[Cluster]:
    with make_scratch_directory(arguments.scratch_directory) as directory:
        cluster, port = Cluster(arguments.bin_directory / "wintrail", directory), arguments.base_port
        cluster.run_text_command(
            "cluster", "init", "--config-dir", cluster.config_directory, "--data-root", directory, "--restore-from",
            arguments.data_set, "--hosts", "127.0.0.1", "127.0.0.2", "127.0.0.3", "--gateway-hosts", "127.0.0.4",
            "--port", port, "--peer-port", port + 1, "--store-port", port + 2, "--store-peer-port", port + 3)
        link_parts(arguments.data_set, directory, arguments.cold)
        with cluster.run_all("--", *LAYOUT_FLAGS, *node_flags, *arguments.node_flags):
            yield cluster


def read_totals(cluster: Cluster) -> Counter[str]:
    """Return the shard requests, the replicas' read calls, and CPU times in microseconds."""
    client = HttpClient(tls_context=cluster.make_tls_context(), token=cluster.read_token("admin"))
    totals: Counter[str] = Counter()
    *replicas, gateway = cluster.list_processes("node")
    for node in [*replicas, gateway]:
        for name, value in client.get_metrics(node["url"]).items():
            if name.startswith("wintrail_shard_queries_total"):
                totals["requests"] += round(value)
            elif name == "wintrail_event_loop_cpu_seconds_total":
                totals["gateway_loop" if node is gateway else "loops"] += round(1e6 * value)
            elif match := re.fullmatch(r'wintrail_work_cpu_seconds_total\{class="(?:long-)?(query|gateway)"\}', name):
                totals[match[1]] += round(1e6 * value)
    for node in replicas:
        totals["reads"] += int(re.findall(r"syscr: (\d+)", Path(f"/proc/{node['pid']}/io").read_text())[0])
    return totals


def make_load_command(cluster: Cluster, arguments: argparse.Namespace, kinds: list[str],
                      clock_seconds: int) -> list[str]:
    *rates, scan_rate = (arguments.rate_factor * rate * (kind in kinds) for kind, rate in REQUEST_RATES.items())
    # The generator sends no scans without other queries.
    rates[0] = max(rates[0], 1e-6)
    return cluster.make_bench_command(
        *WORKLOAD_FLAGS, "--url", cluster.list_urls()[-1], "--service-prefix", "svc", "--shared-services", "--rate",
        arguments.lines / 3600, "--senders", 70, "--query-rate", sum(rates), "--query-mix", ",".join(map(str, rates)),
        "--scan-interval", f"{round(1000 / scan_rate) if scan_rate else 0}ms", "--absent-id-fraction", 59 / 60,
        "--clock-start", clock_seconds, "--duration", f"{arguments.warm_up + arguments.duration + 1}s", "--progress",
        "0s", "--json", cluster.directory / "report.json")


def measure_load(cluster: Cluster, command: list[str], arguments: argparse.Namespace) -> str:
    """Return the cells of COLUMNS after the first two."""
    with subprocess.Popen(command, stdout=None if arguments.verbose else subprocess.DEVNULL) as bench:
        time.sleep(arguments.warm_up)
        start_totals, start_time = read_totals(cluster), time.monotonic()
        if arguments.profile:
            subprocess.run(["perf", "record", "-q", "-e", "cpu-clock", "-F", "2000", "-g", "-o", arguments.profile,
                            "-p", ",".join(map(str, cluster.list_node_pids())), "sleep", str(arguments.duration)])
        else:
            time.sleep(arguments.duration)
        totals, seconds = read_totals(cluster) - start_totals, time.monotonic() - start_time
    report = json.loads((cluster.directory / "report.json").read_text())
    if not report["correct"]:
        raise SystemExit(f"wintrail-bench exited with {bench.returncode}: {report['problems']}")
    request_count = max(totals["requests"], 1)
    cells = [f"{totals['requests'] / seconds:.1f}", f"{totals['query'] / 1000 / request_count:.2f}",
             *(f"{totals[name] / 1000 / seconds:.1f}" for name in ("query", "loops", "gateway", "gateway_loop")),
             f"{totals['reads'] / request_count:.0f}", str(report["counters"]["failed_queries"])]
    return " | ".join(cells)


def measure_mode(mode: str, arguments: argparse.Namespace) -> None:
    node_flags, bench_flags = MODES[mode]
    with restore_cluster(arguments, node_flags) as cluster:
        start_time = time.monotonic()
        for kinds in [[kind] for kind in arguments.kinds] if arguments.by_kind else [arguments.kinds]:
            clock_seconds = HOUR_START_SECONDS + 3600 + int(time.monotonic() - start_time)
            command = make_load_command(cluster, arguments, kinds, clock_seconds) + bench_flags
            name = "all" if len(kinds) == len(REQUEST_RATES) else ", ".join(kinds)
            print(f"| {mode} | {name} | {measure_load(cluster, command, arguments)} |", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_set", type=Path, help="a directory on a disk; the first run builds it in minutes")
    parser.add_argument("--modes", nargs="*", choices=MODES, default=["cached", "new"])
    parser.add_argument("--kinds", nargs="+", choices=REQUEST_RATES, default=list(REQUEST_RATES))
    parser.add_argument("--by-kind", action="store_true", help="run each of --kinds alone, in turn, on the same nodes")
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the rate of each kind")
    parser.add_argument("--warm-up", type=int, default=30, help="seconds of load before the measurement")
    parser.add_argument("--duration", type=int, default=60, help="seconds of the measurement")
    parser.add_argument("--cold", action="store_true", help="start from a copy of the parts outside the page cache")
    parser.add_argument("--lines", type=int, default=120_000_000, help="in the data set's hour")
    parser.add_argument("--profile", type=Path, help="write a `perf record` of the nodes' last measurement here")
    parser.add_argument("--verbose", action="store_true", help="print the generator's report, with the latencies")
    parser.add_argument("--serve", action="store_true", help="only restore the cluster, and run it until interrupted")
    parser.add_argument("--node-flags", type=str.split, default=[], help='as in --node-flags="--index-cache 1GiB"')
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    arguments.data_set = arguments.data_set.resolve()
    # Hard links need the data set's file system.
    arguments.scratch_directory = arguments.scratch_directory or arguments.data_set.parent
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.data_set.exists():
        with make_scratch_directory(arguments.scratch_directory) as scratch_directory:
            build_data_set(arguments, scratch_directory)
    if arguments.serve:
        with restore_cluster(arguments, []) as cluster:
            print(f"--url={cluster.list_urls()[-1]}", *cluster.get_credential_flags(), flush=True)
            signal.pause()
    print(f"| {' | '.join(COLUMNS)} |\n" + "|---" * len(COLUMNS) + "|", flush=True)
    for mode in arguments.modes:
        measure_mode(mode, arguments)


if __name__ == "__main__":
    main()
