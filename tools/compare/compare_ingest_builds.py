"""Compares the server CPU and the stored bytes of two builds, whose clusters receive each request at the same time."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from cluster import Cluster, Json, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from harness.processes import get_precise_cpu_seconds
from ingest_protocols import PROTOCOLS

ENDPOINTS = PROTOCOLS | {"text": ("/api/v1/insert", "text/plain")}
# Each sender waits up to a second for a response, so fewer than the requests of one second would limit the rate.
SENDER_COUNT = 450
PORTS_PER_CLUSTER = 50
# A shard merges its newest parts after 10 seconds without an insert.
SETTLE_SECONDS = 15


def send_bodies(url: str, schedule: list[tuple[float, Path]]) -> None:
    """Sends no Idempotency-Key, so that the gateway also searches each body for retry evidence."""
    with closing(HttpClient()) as client:
        for due_time, body_path in schedule:
            path, content_type = ENDPOINTS[body_path.parent.name]
            body = body_path.read_bytes()
            time.sleep(max(0.0, due_time - time.monotonic()))
            client.post(url, path, body, {"Content-Type": content_type}).require_success()


def get_shard_totals(cluster: Cluster) -> Json:
    shards = HttpClient().get_status(cluster.list_urls())["shards"]
    return {name: sum(shard[name] for shard in shards) for name in ("rows", "bytes", "part_count", "log_position")}


def sample_cpu_seconds(cluster: Cluster) -> dict[str, float]:
    return {"all": get_precise_cpu_seconds(cluster.get_all_pids()),
            "nodes": get_precise_cpu_seconds(cluster.list_node_pids())}


def measure_clusters(clusters: list[Cluster], body_paths: list[Path], request_rate: float) -> list[Json]:
    """Returns the totals of each cluster, with CPU seconds: in all, until the last response, and of its nodes."""
    start_seconds = list(map(sample_cpu_seconds, clusters))
    start_time = time.monotonic()
    schedule = [(start_time + index / request_rate, path) for index, path in enumerate(body_paths)]
    url_lists = [cluster.list_urls() for cluster in clusters]
    with ThreadPoolExecutor(SENDER_COUNT * len(clusters)) as executor:
        senders = [executor.submit(send_bodies, urls[index % len(urls)], schedule[index::SENDER_COUNT])
                   for index in range(SENDER_COUNT) for urls in url_lists]
        for sender in senders:
            sender.result()
    load_seconds = list(map(sample_cpu_seconds, clusters))
    time.sleep(SETTLE_SECONDS)
    end_seconds = list(map(sample_cpu_seconds, clusters))
    return [get_shard_totals(cluster) | {"cpu": end["all"] - start["all"], "load_cpu": load["all"] - start["all"],
                                         "node_cpu": end["nodes"] - start["nodes"]}
            for cluster, start, load, end in zip(clusters, start_seconds, load_seconds, end_seconds, strict=True)]


def format_comparison(baseline: Json, candidate: Json) -> str:
    def format_figure(name: str, scale: float) -> str:
        old, new = (scale * totals[name] / baseline["rows"] for totals in (baseline, candidate))
        return f"{name} {new / old:.3f}x ({old:.1f} to {new:.1f})"

    cpu_figures = [format_figure(name, 1e9) for name in ("cpu", "load_cpu", "node_cpu")]
    counts = [f"{name} {baseline[name]}, {candidate[name]}" for name in ("rows", "part_count", "log_position")]
    return "  ".join([*cpu_figures, format_figure("bytes", 1), *counts])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("baseline_bin_directory", type=Path)
    parser.add_argument("body_directories", type=Path, nargs="+",
                        help="each is named after its protocol, as ingest_decode writes them")
    parser.add_argument("--request-rate", type=float, default=267, help="requests per second")
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()
    for body_directory in arguments.body_directories * arguments.run_count:
        body_paths = sorted(body_directory.iterdir(), key=lambda path: int(path.name))
        with make_scratch_directory(arguments.scratch_directory) as directory, ExitStack() as stack:
            clusters = []
            for index, bin_directory in enumerate([arguments.baseline_bin_directory, arguments.bin_directory]):
                flags = ["--base-port", arguments.base_port + index * PORTS_PER_CLUSTER]
                clusters.append(stack.enter_context(start_cluster(directory / str(index), bin_directory, flags)))
            baseline, candidate = measure_clusters(clusters, body_paths, arguments.request_rate)
        print(f"{body_directory}: per line: {format_comparison(baseline, candidate)}", flush=True)


if __name__ == "__main__":
    main()
