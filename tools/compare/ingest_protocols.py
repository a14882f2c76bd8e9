"""Compares the server CPU per line of the ingest protocols, on the same lines, through a local cluster."""

import argparse
import statistics
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, add_cluster_arguments, make_scratch_directory, start_cluster
from harness import HttpClient
from harness.processes import get_cpu_seconds

# The path and the content type of each directory of bodies that ingest_decode writes.
PROTOCOLS = {
    "ndjson": ("/api/v1/insert", "application/x-ndjson"),
    "otlp_protobuf": ("/v1/logs", "application/x-protobuf"),
    "otlp_json": ("/v1/logs", "application/json"),
    "loki_protobuf": ("/loki/api/v1/push", "application/x-protobuf"),
    "loki_json": ("/loki/api/v1/push", "application/json"),
    "elasticsearch_bulk": ("/_bulk", "application/x-ndjson"),
}
SENDER_PERIOD_SECONDS = 2


def send_bodies(url: str, protocol: str, bodies: list[bytes], start_time: float) -> None:
    path, content_type = PROTOCOLS[protocol]
    client = HttpClient()
    for index, body in enumerate(bodies):
        time.sleep(max(0.0, start_time + index * SENDER_PERIOD_SECONDS - time.monotonic()))
        headers = {"Content-Type": content_type, "Idempotency-Key": uuid.uuid4().hex}
        client.post(url, path, body, headers).require_success()


def measure_cpu_seconds(cluster: Cluster, protocol: str, bodies: list[bytes], repeat_count: int) -> float:
    """Send each body `repeat_count` times on its own connection, and return the CPU time of all server processes."""
    urls = cluster.list_urls()
    pids = cluster.get_all_pids()
    start_cpu_seconds = sum(map(get_cpu_seconds, pids))
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(bodies)) as executor:
        senders = [executor.submit(send_bodies, urls[index % len(urls)], protocol, [body] * repeat_count,
                                   start_time + SENDER_PERIOD_SECONDS * index / len(bodies))
                   for index, body in enumerate(bodies)]
        for sender in senders:
            sender.result()
    return sum(map(get_cpu_seconds, pids)) - start_cpu_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("input", type=Path, help="an NDJSON file, which is sent once every two seconds")
    parser.add_argument("--lines-per-request", type=int, default=2000)
    parser.add_argument("--repeat-count", type=int, default=5, help="how often each run sends the file")
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()
    line_count = arguments.input.read_bytes().count(b"\n") * arguments.repeat_count
    samples: dict[str, list[float]] = {protocol: [] for protocol in PROTOCOLS}
    with make_scratch_directory(arguments.scratch_directory) as directory:
        subprocess.run([arguments.bin_directory / "ingest_decode", arguments.input, str(arguments.lines_per_request),
                        "all", directory], check=True)
        flags = ["--base-port", arguments.base_port]
        for run, protocol in [(run, protocol) for run in range(arguments.run_count) for protocol in PROTOCOLS]:
            bodies = [path.read_bytes() for path in (directory / protocol).iterdir()]
            # A fresh cluster gives each protocol the same merges to do.
            with start_cluster(directory / f"{protocol}-{run}", arguments.bin_directory, flags) as cluster:
                cpu_seconds = measure_cpu_seconds(cluster, protocol, bodies, arguments.repeat_count)
            samples[protocol].append(1e9 * cpu_seconds / line_count)
    for protocol, values in samples.items():
        ratio = statistics.median(values) / statistics.median(samples["ndjson"])
        print(f"{protocol:20} {ratio:.2f}x  ns per line: {' '.join(f'{value:.0f}' for value in sorted(values))}")


if __name__ == "__main__":
    main()
