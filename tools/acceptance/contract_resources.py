"""docs/limits.md: the limits on a query's time and memory, on concurrent queries, and on slow clients."""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import poll_until

from .batches import create_bulk_body
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_SLOW_STAGES = ' | regexp "(?P<a>[a-f]+)(?P<b>[0-9]+)(?P<c>.*)" | line_format "{{.c}}{{.b}}{{.a}}"'
_SLOW_QUERY = '{service="large"}' + _SLOW_STAGES * 20 + ' |= "absent"'


def _create_cluster(environment: Environment, node_flags: str, batch_count: int) -> LocalCluster:
    cluster = LocalCluster(environment, node_flags, "--shards 1")
    for _ in range(batch_count):
        cluster.insert(create_bulk_body(100000), service="large")
    return cluster


def _expect_small_query(cluster: LocalCluster) -> None:
    cluster.expect_at_most("L4", "seconds until a small query passes again",
                           poll_until(lambda: cluster.query("{}", limit=5).status == 200, 5), 5)


def _expect_overload(cluster: LocalCluster, subject: str, query: str, limit: int) -> None:
    with ThreadPoolExecutor(24) as executor:
        responses = list(executor.map(lambda _: cluster.query(query, limit=limit), range(24)))
    refusals = {(*response.get_status_and_code(), "retry-after" in response.headers)
                for response in responses if response.status != 200}
    cluster.expect_equal("L4", f"refusals past {subject}", sorted(refusals), [(503, "overloaded", True)])
    _expect_small_query(cluster)


@register_scenario
def exceed_query_time_and_memory(environment: Environment) -> None:
    cluster = _create_cluster(environment, "--query-timeout 1s --query-memory 2MiB", 10)
    for subject, query, limit in [("time", _SLOW_QUERY, 100), ("memory", "{}", 100000),
                                  ("memory", "sum by (message) (count_over_time({}[1h]))", 100)]:
        start = time.monotonic()
        response = cluster.query(query, limit=limit)
        cluster.expect_equal("L4", f"past the {subject} limit: {response.body[:300]!r}",
                             response.get_status_and_code(), [400, "limit_exceeded"])
        cluster.expect_at_most("L4", f"seconds until the refusal for {subject}", time.monotonic() - start, 2)
        _expect_small_query(cluster)


@register_scenario
def exceed_total_query_memory(environment: Environment) -> None:
    cluster = _create_cluster(environment, "--total-query-memory 64MiB", 1)
    cluster.expect_equal("L4", "one large page", len(cluster.read_lines("{}")), 100000)
    _expect_overload(cluster, "--total-query-memory", "{}", 100000)


@register_scenario
def exceed_concurrent_queries(environment: Environment) -> None:
    _expect_overload(_create_cluster(environment, "--max-queries 2", 1), "--max-queries", _SLOW_QUERY, 100)


def _upload_slowly(cluster: LocalCluster, bytes_per_second: int) -> str:
    """Sends a body for 8 s without ever stalling, and returns the start of the response."""
    chunk, chunk_count = b"x" * (bytes_per_second // 4 - 1) + b"\n", 32
    with cluster.open_socket() as connection:
        connection.sendall(b"POST /api/v1/insert?service=rate-%d HTTP/1.1\r\nHost: localhost\r\n"
                           b"Content-Length: %d\r\n\r\n" % (bytes_per_second, len(chunk) * chunk_count))
        connection.settimeout(0.25)
        for index in range(chunk_count + 20):
            connection.sendall(chunk if index < chunk_count else b"")
            try:
                return connection.recv(12).decode()
            except socket.timeout:
                continue
    return "no response"


@register_scenario
def exceed_time_of_slow_clients(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--idle-timeout 3s --header-timeout 1s --body-timeout 2s")
    for rate, expected in [(4096, ["HTTP/1.1 503", 0]), (32768, ["HTTP/1.1 200", 32])]:
        cluster.expect_equal("L4", f"a body at {rate} B/s",
                             [_upload_slowly(cluster, rate), len(cluster.read_service(f"rate-{rate}"))], expected)
    with cluster.open_socket() as connection:
        connection.sendall(b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
        start = time.monotonic()
        while connection.recv(65536):
            pass
    cluster.expect_at_least("L4", "seconds until an idle connection is closed", time.monotonic() - start, 3)
    cluster.expect_at_most("L4", "seconds until an idle connection is closed", time.monotonic() - start, 5)


@register_scenario
def cancel_abandoned_query(environment: Environment) -> None:
    cluster = _create_cluster(environment, "", 10)

    def get_cpu_seconds() -> float:
        pages = [cluster.client.get(url, "/metrics").body.decode() for url in cluster.urls]
        return sum(float(re.findall(r"^process_cpu_seconds_total (.+)", page, re.MULTILINE)[0]) for page in pages)

    time.sleep(3)
    response = cluster.client.get(cluster.urls[1], "/api/v1/query", 1, query=_SLOW_QUERY)
    cluster.expect_equal("CHECKER", "status of the abandoned query", response.status, 0)
    time.sleep(1)
    start_seconds = get_cpu_seconds()
    time.sleep(3)
    cluster.expect_at_most("L4", "CPU seconds in the 3 s after the client left", get_cpu_seconds() - start_seconds, 0.3)
