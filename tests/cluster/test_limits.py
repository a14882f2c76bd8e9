"""Requests past the limits of docs/limits.md are refused in bounded memory, while other inserts all succeed."""

import concurrent.futures
import contextlib
import gzip
import itertools
import re
import socket
import subprocess
import threading
import time

import pytest
from harness.processes import get_resident_bytes
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, wait_until

MEBIBYTE = 1 << 20
MEMORY_CAP_BYTES = 1024 * MEBIBYTE
NODE_FLAGS = ["--receive-buffer", "256MiB", "--gateway-buffer", "256MiB", "--insert-buffer", "128MiB",
              "--query-memory", "16MiB", "--total-query-memory", "64MiB", "--max-series", "1000", "--threads", "4",
              "--header-timeout", "2s", "--body-timeout", "2s", "--max-connections", "200"]
WIDE_LINE_COUNT = 100_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("limits"), 10300, node_flags=NODE_FLAGS) as running_cluster:
        lines = make_lines("wide", WIDE_LINE_COUNT).replace(b'"line ', b'"' + b"padding " * 100)
        running_cluster.run_command("insert", stdin=lines)
        yield running_cluster


@pytest.fixture(autouse=True)
def check_ingest_and_memory(cluster, request):
    """Inserts through node-0 during each test, on one connection and without retries."""
    service = re.sub(r"\W", "_", request.node.name)
    connection = cluster.open_connection()
    connection.connect()
    is_finished = threading.Event()

    def send_inserts():
        for index in itertools.count():
            connection.request("POST", "/api/v1/insert", make_lines(service, 1, index))
            response = connection.getresponse()
            body = response.read()
            assert response.status == 200, body
            if is_finished.is_set():
                return index + 1

    with contextlib.closing(connection), concurrent.futures.ThreadPoolExecutor() as executor:
        sender = executor.submit(send_inserts)
        yield
        is_finished.set()
        line_count = sender.result()
    assert [line["index"] for line in cluster.export_lines(service)] == list(range(line_count))
    assert max(get_resident_bytes(pid, is_peak=True) for pid in cluster.list_node_pids()) < MEMORY_CAP_BYTES


def send_concurrently(count, send_request):
    with concurrent.futures.ThreadPoolExecutor(count) as executor:
        return list(executor.map(lambda _: send_request(), range(count)))


def open_socket(cluster):
    connection = cluster.open_connection()
    return socket.create_connection((connection.host, connection.port), TIMEOUT_SECONDS)


def read_until_closed(connection):
    with connection, connection.makefile("rb") as stream:
        return stream.read()


def test_oversized_body_is_refused_from_its_declared_length(cluster):
    response = cluster.send_request("POST", "/api/v1/insert", headers={"Content-Length": str(64 * MEBIBYTE + 1)})
    assert (response.status, response.parse_json()["outcome"]) == (413, "refused")


def test_oversized_chunked_body_stores_nothing(cluster):
    chunk = make_lines("oversized", 15_000)
    response = cluster.send_request("POST", "/api/v1/insert", itertools.repeat(chunk, 64 * MEBIBYTE // len(chunk) + 1))
    assert response.status == 413
    assert cluster.export_lines("oversized") == []


@pytest.mark.parametrize("encoding", ["gzip", "zstd"])
def test_highly_compressed_bodies_are_refused(cluster, encoding):
    text = make_lines("compressed", 1) * MEBIBYTE
    frame = gzip.compress(text) if encoding == "gzip" else subprocess.check_output(["zstd"], input=text)
    body = frame * (4096 * MEBIBYTE // len(text))
    responses = send_concurrently(
        8, lambda: cluster.send_request("POST", "/api/v1/insert", body, {"Content-Encoding": encoding}))
    assert 413 in {response.status for response in responses} <= {413, 503}
    assert {response.parse_json()["outcome"] for response in responses} == {"refused"}
    assert cluster.export_lines("compressed") == []


def test_deeply_nested_json_is_stored_as_text_or_refused(cluster):
    nested = '{"a":' * 200_000 + "1" + "}" * 200_000
    response = cluster.send_request("POST", "/api/v1/insert", nested, service="nested")
    assert "deeper than 100" in response.parse_json()["warnings"][0]["message"]
    assert [line["message"] for line in cluster.export_lines("nested")] == [nested]
    for path, member in (("/loki/api/v1/push", "streams"), ("/v1/logs", "resourceLogs")):
        body = f'{{"{member}":[{nested}]}}'
        assert cluster.send_request("POST", path, body, {"Content-Type": "application/json"}).status == 400


def test_oversized_headers_are_refused(cluster):
    assert cluster.send_request("GET", "/ready", headers={"X-Padding": "x" * 70_000}).status == 431


def test_stalled_clients_are_disconnected_and_store_nothing(cluster):
    connections = [open_socket(cluster) for _ in range(2)]
    connections[0].sendall(b"POST /api/v1/insert HTTP/1.1\r\nHost: localh")
    connections[1].sendall(b"POST /api/v1/insert HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999\r\n\r\n" +
                           make_lines("stalled", 3))
    for connection in connections:
        assert b'"timeout"' in read_until_closed(connection)
    assert cluster.export_lines("stalled") == []


def test_connections_past_the_limit_are_refused(cluster):
    with contextlib.ExitStack() as stack:
        statuses = []
        for _ in range(210):
            connection = stack.enter_context(contextlib.closing(cluster.open_connection()))
            connection.request("GET", "/ready")
            response = connection.getresponse()
            response.read()
            statuses.append(response.status)
    assert statuses[0] == 200 and statuses[-1] == 503


@pytest.mark.parametrize("parameters, expected_word", [
    ({"query": 'sum by (index) (count_over_time({service="wide"}[1h]))'}, "series"),
    ({"query": 'sum by (index) (count_over_time({service="wide"} | index < 900 [2h]))', "step": "1s",
      "start": int(time.time()), "end": int(time.time()) + 10_000}, "memory"),
    ({"query": '{service="wide"}', "limit": WIDE_LINE_COUNT + 1}, "limit"),
    ({"query": "sum(" * 1000 + "rate({}[1m])" + ")" * 1000}, "64"),
    ({"query": "rate({}[1m])", "step": "1ms"}, "step"),
], ids=["series", "memory", "line_count", "nesting", "points"])
def test_runaway_queries_are_refused(cluster, parameters, expected_word):
    responses = send_concurrently(16, lambda: cluster.send_request("GET", "/api/v1/query", **parameters))
    assert {response.status for response in responses} <= {400, 503}
    response = cluster.send_request("GET", "/api/v1/query", **parameters)
    assert response.status == 400 and expected_word in response.parse_json()["error"]["message"]


def test_export_adapts_its_pages_to_the_memory_limit(cluster):
    assert sorted(line["index"] for line in cluster.export_lines("wide")) == list(range(WIDE_LINE_COUNT))


def test_request_stops_when_its_client_leaves(cluster):
    cursor = cluster.send_request("GET", "/api/v1/tail", query='{service="silent"}').parse_json()["next_cursor"]
    with contextlib.closing(cluster.open_connection()) as connection:
        connection.request("GET", f"/api/v1/tail?query=%7Bservice=%22silent%22%7D&wait=60s&cursor={cursor}")
        wait_until(lambda: cluster.read_metric("wintrail_running_tails") == 1, "the tail runs")
    wait_until(lambda: cluster.read_metric("wintrail_running_tails") == 0, "the tail stops")
    # The only response of this route is the first: the second request was cancelled, and did not time out.
    assert cluster.read_metric('wintrail_http_responses_total{route="/api/v1/tail",right="query",status="200"}') == 1
