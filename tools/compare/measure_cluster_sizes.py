#!/usr/bin/python3
"""Measures what grows with the cluster: a node's connections, idle traffic and CPU, and a quiet service's queries."""

import argparse
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from harness.processes import get_precise_cpu_seconds, get_resident_bytes

# The share of the nodes that take clients in a cluster with dedicated gateways, as in docs/scale.md.
GATEWAY_SHARE = 0.1
# A node checks its connections every 10 s, and opens 40 a second.
CONNECTION_CHECK_SECONDS = 10
CONNECTIONS_PER_SECOND = 40
ROUND_COUNT = 7
QUERIES_PER_ROUND = 1000
QUIET_QUERIES: dict[str, Json] = {
    "newest 100": {"query": '{service="quiet"}', "limit": 100},
    "count": {"query": 'sum by (level) (count_over_time({service="quiet"}[1h]))'},
}


def make_client(cluster: Cluster) -> HttpClient:
    return HttpClient(cluster.make_tls_context(), cluster.read_token("admin"))


def describe_idle_nodes(cluster: Cluster, seconds: int) -> str:
    client, urls, pids = make_client(cluster), cluster.list_urls(), cluster.list_node_pids()
    store_pids = list(set(cluster.get_all_pids()) - set(pids))
    with ThreadPoolExecutor(4) as executor:
        first_metrics = list(executor.map(client.get_metrics, urls))
        start_time, node_seconds, store_seconds = time.monotonic(), *map(get_precise_cpu_seconds, (pids, store_pids))
        time.sleep(seconds)
        node_seconds = get_precise_cpu_seconds(pids) - node_seconds
        store_seconds = get_precise_cpu_seconds(store_pids) - store_seconds
        metrics = list(executor.map(client.get_metrics, urls))
    sent_bytes = statistics.mean(last["wintrail_peer_sent_bytes_total"] - first["wintrail_peer_sent_bytes_total"]
                                 for first, last in zip(first_metrics, metrics))
    connection_counts = [node_metrics["wintrail_peer_connections"] for node_metrics in metrics]
    return (f"connections: median {statistics.median(connection_counts):.0f}, maximum {max(connection_counts):.0f}, "
            f"cluster {sum(connection_counts) / 2:.0f}; for each idle node: "
            f"{sent_bytes / (time.monotonic() - start_time):.0f} B/s to peers, "
            f"{100 * node_seconds / seconds / len(pids):.3f}% of a core and "
            f"{100 * store_seconds / seconds / len(pids):.3f}% in the coordinators, "
            f"{statistics.mean(map(get_resident_bytes, pids)) / (1 << 20):.0f} MiB")


def measure_nodes(arguments: argparse.Namespace, directory: Path, node_count: int) -> None:
    flags = ["--nodes", node_count, "--shards", node_count, "--machines", 30, "--secure",
             "--base-port", arguments.base_port]
    with start_cluster(directory, arguments.bin_directory, flags) as cluster:
        client, urls = make_client(cluster), cluster.list_urls()
        map_bytes = next(directory.glob("**/cluster_map")).stat().st_size
        print(f"{node_count} nodes and shards: the map has {map_bytes} bytes")
        gateway_count = int(GATEWAY_SHARE * node_count)
        steps = {"no clients": urls[:0], "clients at a tenth": urls[:gateway_count],
                 "clients at all": urls[gateway_count:]}
        for name, new_urls in steps.items():
            for url in new_urls:
                client.get(url, "/api/v1/query", query='{service="quiet"}').require_success()
                time.sleep(arguments.client_spacing)
            time.sleep(CONNECTION_CHECK_SECONDS + 2 + node_count / CONNECTIONS_PER_SECOND)
            print(f"  {name}: {describe_idle_nodes(cluster, arguments.duration)}", flush=True)


def measure_quiet_queries(arguments: argparse.Namespace, directory: Path) -> None:
    """Alternates between 60 and 600 shards, with ten replicas on a node. Idle CPU time is subtracted."""
    with ExitStack() as stack:
        clusters = [stack.enter_context(start_cluster(
            directory / str(shard_count), arguments.bin_directory,
            ["--nodes", shard_count * 3 // 10, "--shards", shard_count, "--secure",
             "--base-port", arguments.base_port + 1000 * index]))
            for index, shard_count in enumerate([60, 600])]
        clients = [make_client(cluster) for cluster in clusters]
        for index in range(20):
            body = "\n".join(json.dumps({"service": "quiet", "message": f"line {index} {line}"}) for line in range(50))
            for cluster, client in zip(clusters, clients):
                client.post(cluster.list_urls()[-1], "/api/v1/insert", body.encode()).require_success()
        # Until the parts are merged, and the gateways have their connections.
        time.sleep(30)
        for name, query in QUIET_QUERIES.items():
            rounds = [[measure_query(cluster, client, query) for cluster, client in zip(clusters, clients)]
                      for _ in range(ROUND_COUNT)]
            for cluster, samples in zip(clusters, zip(*rounds)):
                cpu_us, latency_us, shard_counts = zip(*samples)
                print(f"{name}, {cluster.directory.name} shards: asks {max(shard_counts)}; "
                      f"CPU {statistics.median(cpu_us):.0f} us ({min(cpu_us):.0f} to {max(cpu_us):.0f}); "
                      f"latency {statistics.median(latency_us):.0f} us")


def measure_query(cluster: Cluster, client: HttpClient, query: Json) -> tuple[float, float, int]:
    """Returns the CPU time and the latency of one query in microseconds, and the number of shards that it asks."""
    url, pids = cluster.list_urls()[-1], cluster.list_node_pids()
    start_time, start_seconds = time.monotonic(), get_precise_cpu_seconds(pids)
    for _ in range(QUERIES_PER_ROUND):
        response = client.get(url, "/api/v1/query", **query).require_success()
    duration, end_seconds = time.monotonic() - start_time, get_precise_cpu_seconds(pids)
    time.sleep(duration)
    cpu_seconds = 2 * end_seconds - start_seconds - get_precise_cpu_seconds(pids)
    shard_count = len(response.get_positions() or {})
    return 1e6 * cpu_seconds / QUERIES_PER_ROUND, 1e6 * duration / QUERIES_PER_ROUND, shard_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("measurement", choices=["nodes", "quiet-query"])
    parser.add_argument("--nodes", type=int, nargs="+", default=[60, 180, 600])
    parser.add_argument("--duration", type=int, default=20, help="seconds of each idle measurement")
    parser.add_argument("--client-spacing", type=float, default=0.2, help="seconds between nodes' first clients")
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as directory:
        if arguments.measurement == "quiet-query":
            measure_quiet_queries(arguments, directory)
        for node_count in arguments.nodes if arguments.measurement == "nodes" else []:
            measure_nodes(arguments, directory / str(node_count), node_count)


if __name__ == "__main__":
    main()
