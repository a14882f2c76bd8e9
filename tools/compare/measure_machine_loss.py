#!/usr/bin/python3
"""Kill one machine under load, and print the survivors' extra CPU time and the time of its rebuild from an empty disk.

The placement is that of the release in --bin-directory, so two runs compare two placements.
"""

import argparse
import itertools
import json
import shutil
import signal
import subprocess
import sys
import time

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient, wait_until
from harness.processes import get_precise_cpu_seconds

GATEWAY_COUNT = 3
SAMPLE_SECONDS = 10
# For the temporary replicas to join.
SETTLING_SECONDS = 16


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--shards", type=int, default=60)
    parser.add_argument("--rate", type=int, default=100_000, help="lines/s")
    parser.add_argument("--send-bandwidth", default="200KB", help="for the rebuild; low, so that it limits a small one")
    return parser.parse_args()


def sample_cpu_seconds(cluster: Cluster, names: list[str]) -> list[float]:
    pids = [cluster.get_process(name)["pid"] for name in names]
    start_seconds = [get_precise_cpu_seconds([pid]) for pid in pids]
    time.sleep(SAMPLE_SECONDS)
    return [get_precise_cpu_seconds([pid]) - seconds for pid, seconds in zip(pids, start_seconds)]


def measure_loss(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    client, urls = HttpClient(), cluster.list_urls()[:GATEWAY_COUNT]
    status = client.get_status(urls)
    placements = [shard["placement"] for shard in status["shards"]]
    *names, victim = [node["name"] for node in status["nodes"]][GATEWAY_COUNT:]
    command = cluster.make_bench_command("--url", ",".join(urls), "--rate", arguments.rate, "--query-rate", 100,
                                         "--duration", f"{5 + 2 * SAMPLE_SECONDS + SETTLING_SECONDS}s", "--faults")
    with subprocess.Popen(command, stdout=sys.stderr) as load:
        time.sleep(5)
        seconds_before = sample_cpu_seconds(cluster, names)
        cluster.send_signal(signal.SIGKILL, victim)
        time.sleep(SETTLING_SECONDS)
        seconds_after = sample_cpu_seconds(cluster, names)
    # Only now, because the merges under load need more.
    cluster.start_processes(victim)
    wait_until(lambda: client.get_status(urls).get("health") == "healthy", 120, "the node has caught up")
    cluster.run_cluster_command("down")
    cluster.start_all("--", "--send-bandwidth", arguments.send_bandwidth)
    cluster.run_cluster_command("stop", victim)
    shutil.rmtree(cluster.get_process(victim)["data_dir"])
    cluster.start_processes(victim)
    rebuild_seconds = wait_until(lambda: is_rebuilt(client.get_status(urls), victim, placements), 600, "the rebuild")
    ratios = [after / before for before, after in zip(seconds_before, seconds_after)]
    return {"is_correct": load.returncode == 0,
            "pairs": len({pair for nodes in placements for pair in itertools.combinations(sorted(nodes), 2)}),
            "peers": len({node for nodes in placements if victim in nodes for node in nodes}) - 1,
            "mean_cpu_ratio": round(sum(seconds_after) / sum(seconds_before), 2),
            "max_cpu_ratio": round(max(ratios), 2),
            "rebuilt_bytes": client.get_status(urls)["nodes"][-1]["stored_bytes"],
            "rebuild_seconds": round(rebuild_seconds, 1)}


def is_rebuilt(status: Json, victim: str, placements: list[list[str]]) -> bool:
    return all(any(replica["node"] == victim and replica["state"] == "active" for replica in shard["replicas"])
               for shard, nodes in zip(status["shards"], placements) if victim in nodes)


def main() -> None:
    arguments = parse_arguments()
    flags = ["--nodes", arguments.nodes, "--shards", arguments.shards, "--sites", 3, "--base-port", arguments.base_port]
    with make_scratch_directory(arguments.scratch_directory) as directory:
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            print(json.dumps(measure_loss(cluster, arguments)))


if __name__ == "__main__":
    main()
