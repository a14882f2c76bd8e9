#!/usr/bin/python3
"""Print the CPU time and the wake-ups of each role's threads, in a TLS cluster with one replica on each storage node.

Each shard gets the main job's rate. Options that this script does not know go to `wintrail-bench run`.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from scenarios import SERVICES_PER_SHARD

LINES_PER_SHARD_SECOND = 2e6 / 60
SENDERS_PER_SHARD = 4000 / 60

# By process id and thread id: the CPU time in nanoseconds, and the number of sleeps.
ThreadCounters = dict[tuple[int, int], tuple[int, int]]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--shards", type=int, default=6, help="each has three storage nodes of its own")
    parser.add_argument("--gateways", type=int, default=12)
    parser.add_argument("--warm-up", type=int, default=15, help="seconds of load before the measurement")
    parser.add_argument("--duration", type=int, default=20, help="seconds")
    return parser.parse_known_args()


def read_thread_counters(pids: list[int]) -> ThreadCounters:
    counters = {}
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                sleep_count = (task / "status").read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0]
                counters[pid, int(task.name)] = int((task / "schedstat").read_text().split()[0]), int(sleep_count)
    return counters


def find_roles(cluster: Cluster, storage_node_count: int) -> dict[int, str]:
    """Return the role of each process by its id."""
    client = HttpClient(cluster.make_tls_context(), cluster.read_token("admin"))
    roles = dict.fromkeys(cluster.get_all_pids(), "etcd")
    roles |= {process["pid"]: "supervisor" for process in cluster.list_processes("coordinator")}
    part_counts = [client.get_metrics(url)["wintrail_parts_sealed_total"] for url in cluster.list_urls()]
    for index, (pid, part_count) in enumerate(zip(cluster.list_node_pids(), part_counts)):
        # A standby seals a few parts when the writer is late.
        is_writer = 2 * part_count > max(part_counts)
        roles[pid] = "gateway" if index >= storage_node_count else "writer" if is_writer else "follower"
    return roles


def print_table(roles: dict[int, str], before: ThreadCounters, after: ThreadCounters, seconds: float) -> None:
    totals: dict[tuple[str, str], list[float]] = defaultdict(lambda: [0, 0])
    for (pid, thread), (cpu_ns, sleep_count) in after.items():
        start_cpu_ns, start_sleep_count = before.get((pid, thread), (0, 0))
        total = totals[roles[pid], "main thread" if pid == thread and roles[pid] != "etcd" else "other threads"]
        total[0] += (cpu_ns - start_cpu_ns) / 1e6
        total[1] += sleep_count - start_sleep_count
    process_counts = Counter(roles.values())
    print(f"{'For each process and second':34}{'CPU, ms':>10}{'Wake-ups':>10}")
    for (role, threads), total in sorted(totals.items()):
        cpu_ms, wake_up_count = (value / process_counts[role] / seconds for value in total)
        print(f"{f'{process_counts[role]} x {role}, {threads}':34}{cpu_ms:10.2f}{wake_up_count:10.1f}")


def main() -> None:
    arguments, bench_flags = parse_arguments()
    shard_count, storage_node_count = arguments.shards, 3 * arguments.shards
    node_count = storage_node_count + arguments.gateways
    flags = ["--secure", "--sites", 3, "--nodes", node_count, "--shards", shard_count, "--base-port",
             arguments.base_port,
             *(f"--set=node-{index}.gateway_only=true" for index in range(storage_node_count, node_count))]
    with (make_scratch_directory(arguments.scratch_directory) as directory,
          start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster):
        command = cluster.make_bench_command(
            f"--url={','.join(cluster.list_urls()[storage_node_count:])}", f"--json={directory / 'report.json'}",
            f"--rate={LINES_PER_SHARD_SECOND * shard_count}", f"--services={SERVICES_PER_SHARD * shard_count}",
            f"--senders={round(SENDERS_PER_SHARD * shard_count)}", "--progress=0",
            f"--duration={arguments.warm_up + arguments.duration + 1}s", *bench_flags)
        with subprocess.Popen(command, stdout=sys.stderr):
            time.sleep(arguments.warm_up)
            roles = find_roles(cluster, storage_node_count)
            print("Processes:", json.dumps(roles), file=sys.stderr, flush=True)
            before = read_thread_counters(list(roles))
            time.sleep(arguments.duration)
            print_table(roles, before, read_thread_counters(list(roles)), arguments.duration)
        report: Json = json.loads((directory / "report.json").read_text())
    sys.exit(0 if report["correct"] and report["verified"] else 1)


if __name__ == "__main__":
    main()
