#!/usr/bin/python3
"""Flood a TLS cluster that has cold caches with queries, and print what happens to its inserts and to the queries.

Options that this script does not know go to `wintrail-bench run`, such as --query-mix. The exit status is 1 if an
answer is wrong or a line is lost.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import DEFAULT_BIN_DIRECTORY, Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from scan_clients import ScanLoad, run_scan_load

BENCH = DEFAULT_BIN_DIRECTORY / "wintrail-bench"
# The senders open their connections meanwhile. The queries start without any.
CONNECT_SECONDS = 6
NORMAL_SECONDS = 5
HISTORY_SECONDS = 3300


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--cores", type=int, default=2, help="for all nodes and coordinators together")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--services", type=int, default=3000)
    parser.add_argument("--history-lines", type=int, default=12_000_000, help="stored before the run")
    parser.add_argument("--rate", type=int, default=50_000, help="lines per second")
    parser.add_argument("--query-rate", type=int, default=1000, help="queries per second")
    parser.add_argument("--scan-rate", type=float, default=0,
                        help="full scans per second beside those, from clients that time out after 5 s and reconnect")
    parser.add_argument("--flood-duration", type=int, default=20, help="seconds")
    parser.add_argument("--json", type=Path, help="keep the benchmark's report, with its timeline, in this file")
    return parser.parse_known_args()


def insert_history(cluster: Cluster, line_count: int, workload_flags: list[str]) -> None:
    command = [str(BENCH), "generate", f"--lines={line_count}", f"--rate={line_count / HISTORY_SECONDS}"]
    url = cluster.list_urls()[0]
    with subprocess.Popen(command + workload_flags, stdout=subprocess.PIPE) as generator:
        subprocess.run([str(cluster.binary), "insert", "--quiet", "--concurrency=48", "--url", url,
                        *cluster.get_credential_flags()], stdin=generator.stdout, check=True)


def run_flood(arguments: argparse.Namespace, bench_flags: list[str]) -> Json:
    cores = sorted(os.sched_getaffinity(0))
    flags = ["--secure", "--nodes", arguments.nodes, "--shards", arguments.shards, "--base-port", arguments.base_port]
    workload_flags = [f"--services={arguments.services}", "--service-prefix=svc"]
    with make_scratch_directory(arguments.scratch_directory) as directory, ThreadPoolExecutor() as executor:
        report_path = arguments.json or directory / "run.json"
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            insert_history(cluster, arguments.history_lines, workload_flags)
            os.sched_setaffinity(0, cores[-arguments.cores:])
            cluster.drop_caches()
            os.sched_setaffinity(0, cores[:-arguments.cores])
            start_time = int(time.time()) + CONNECT_SECONDS
            scans = executor.submit(run_scan_load, ScanLoad(
                cluster.list_urls(), str(cluster.config_directory / "ca.pem"), cluster.read_token("query"),
                arguments.scan_rate, start_time + NORMAL_SECONDS,
                arguments.flood_duration))
            subprocess.run(cluster.make_bench_command(
                *workload_flags, "--shape=standard", "--shared-services", "--senders=100", f"--rate={arguments.rate}",
                f"--query-rate={arguments.query_rate}", f"--query-delay={NORMAL_SECONDS}s", "--query-timeout=5s",
                f"--duration={NORMAL_SECONDS + arguments.flood_duration}s", f"--json={report_path}",
                f"--start-time={start_time}", *bench_flags), stdout=subprocess.DEVNULL)
            print(f"Outcomes of the scans: {dict(scans.result())}", flush=True)
        subprocess.run([str(BENCH), "merge", report_path, f"--from={NORMAL_SECONDS}s"])
        report: Json = json.loads(report_path.read_text())
        return report


def main() -> None:
    report = run_flood(*parse_arguments())
    sys.exit(0 if report["correct"] and report["verified"] else 1)


if __name__ == "__main__":
    main()
