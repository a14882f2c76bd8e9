"""docs/limits.md: refusals at each limit, and overload."""

import gzip
import json
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import Response
from harness.processes import get_resident_bytes

from .batches import create_bulk_body, encode_lines
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_MIB = 2**20


def _get_peak_memory(cluster: LocalCluster, name: str) -> float:
    """Returns the peak resident size in MiB."""
    return get_resident_bytes(cluster.get_process(name)["pid"], is_peak=True) / 2**20


def _check_insert_limits(cluster: LocalCluster) -> None:
    line = b'{"message":"' + b"x" * 1009 + b'"}\n'
    largest = line * (64 * _MIB // len(line))
    cluster.expect_equal("L1", "exactly 64 MiB", [cluster.insert(largest, service="fits").status,
                                                  cluster.count_lines('{service="fits"}')], [200, 65536])
    labels = json.dumps({"streams": [{"stream": {"a": "x" * _MIB}, "values": [["1772600400000000000", ""]] * 9999}]})
    streams = [{"stream": {"service": "over"} | {f"k{index}": "0" for index in range(label_count)},
                "values": [[str(time.time_ns()), "x"]]} for label_count in [0, 300000]]
    for name, path, body in [
            ("64 MiB and a byte", "/api/v1/insert", largest + b"x"),
            ("1 GiB in gzip", "/api/v1/insert", gzip.compress(largest, 1) * 16),
            ("300,000 labels", "/loki/api/v1/push", json.dumps({"streams": streams}).encode()),
            ("repeated labels", "/loki/api/v1/push", labels.encode())]:
        response = cluster.post(path, body, {"Content-Type": "application/json"}, service="over")
        cluster.expect_equal("L1", name, [response.status, cluster.read_service("over")], [413, []])
    wide_line = encode_lines([{f"k{index}": 0 for index in range(250001)}])
    response = cluster.insert(wide_line, service="wide")
    messages = [stored["message"] for stored in cluster.read_service("wide")]
    cluster.expect_equal("L1", "250,001 fields", [response.status, messages == [wide_line.decode().strip()]],
                         [200, True])
    for name, body, count in [("one line of 30 MiB", b"y" * 30 * _MIB, 1), ("a million lines", b"y\n" * 10**6, 10**6),
                              ("100,000 services", encode_lines([{"service": f"s{index}", "name": "many"}
                                                                 for index in range(10**5)]), 10**5)]:
        response = cluster.insert(body, {"Content-Type": "text/plain"} if body[0] == ord("y") else {}, service=name)
        selector = f'{{service="{name}"}}' if body[0] == ord("y") else '{name="many"}'
        cluster.expect_equal("L1", f"{name} {response.body[:200]!r}", [response.status, cluster.count_lines(selector)],
                             [200, count])
    for framing in [b"Content-Length: 999\r\n\r\n", b"Transfer-Encoding: chunked\r\n\r\n400\r\n"]:
        with cluster.open_socket() as connection:
            connection.sendall(b"POST /api/v1/insert?service=cut HTTP/1.1\r\nHost: localhost\r\n" + framing)
            connection.sendall(b"a\n" * 9)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(100)
    time.sleep(1.5)
    cluster.expect_equal("IN7", "truncated uploads", cluster.read_service("cut"), [])


def _check_connection_limits(cluster: LocalCluster) -> None:
    cluster.expect_equal("L2", "headers of 70 KiB", cluster.client.send(
        "GET", cluster.urls[0], "/ready", headers={"X": "x" * 70000}).get_status_and_code(), [431, "too_large"])
    for name, start in [("headers", b"GET /ready HTTP/1.1\r\n"),
                        ("body", b"POST /api/v1/insert HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\na")]:
        with cluster.open_socket() as connection:
            connection.sendall(start)
            cluster.expect_equal("L2", f"stalled {name}", connection.recv(12).decode(), "HTTP/1.1 503")
    connections = [cluster.open_socket() for _ in range(60)]
    connections[-1].sendall(b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
    cluster.expect_equal("L2", "--max-connections", connections[-1].recv(12).decode(), "HTTP/1.1 503")
    for connection in connections:
        connection.close()


def _check_query_limits(cluster: LocalCluster) -> None:
    count = "count_over_time({}[1m])"
    for name, parameters in {
            "length": {"query": '{} |= "' + "x" * 66000 + '"'}, "nesting": {"query": "(" * 9999 + count + ")" * 9999},
            "operators": {"query": "vector(1)" + "+1" * 65}, "regular expressions": {"query": "{}" + ' |~ "a.b"' * 65},
            "stages": {"query": "{}" + ' |= "a"' * 1001}, "range aggregations": {"query": "+".join([count] * 17)},
            "steps": {"query": count, "step": "1ms"},
            "series": {"query": 'sum by (service) (count_over_time({name="many"}[1h]))'}}.items():
        response = cluster.post("/api/v1/query", urllib.parse.urlencode(parameters).encode(),
                                {"Content-Type": "application/x-www-form-urlencoded"})
        cluster.expect_equal("L3", name, response.get_status_and_code(), [400, "limit_exceeded"])
    cursor = cluster.client.get(cluster.urls[1], "/api/v1/tail", query="{}").parse_json()["next_cursor"]
    with ThreadPoolExecutor(6) as executor:
        statuses = executor.map(lambda _: cluster.client.get(cluster.urls[1], "/api/v1/tail", query="{}", wait="2s",
                                                             cursor=cursor).status, range(6))
    cluster.expect_equal("L3", "--max-tails", sorted(statuses), [200] * 4 + [503] * 2)
    cluster.expect_equal("L3", "limit=100000", len(cluster.read_service("a million lines")), 100000)
    cluster.expect_equal("L3", "limit=100001", cluster.query("{}", limit=100001).status, 400)
    for parameters in [{"cursor": "AAAA"}, {"limit": "-1"}, {"start": "soon"}, {"direction": "up"}, {"shard": "99"}]:
        cluster.expect_equal("API2", f"invalid {parameters}", cluster.query("{}", **parameters).status // 100, 4)


@register_scenario
def exceed_limits(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--header-timeout 2s --body-timeout 2s --max-connections 50 --max-series 50000 "
                                        "--max-tails 4")
    for check in [_check_insert_limits, _check_query_limits, _check_connection_limits]:
        check(cluster)


@register_scenario
def overload_gateway(environment: Environment) -> None:
    """One service sends far more than the buffers hold, while another sends a line at a time to the same node."""
    cluster = LocalCluster(environment, "--receive-buffer 64MiB --gateway-buffer 64MiB --insert-buffer 32MiB "
                                        "--total-query-memory 64MiB")
    body, deadline = create_bulk_body(20000), time.monotonic() + 12

    def send_batches(service: str, content: bytes, pause: float) -> list[tuple[Response, float]]:
        results, content = [], content.replace(b"{", b'{"service":"%s",' % service.encode())
        while (start := time.monotonic()) < deadline:
            results.append((cluster.insert(content), time.monotonic() - start))
            time.sleep(pause)
        return results

    with ThreadPoolExecutor(170) as executor:
        overload = [executor.submit(send_batches, "overload", body, 0.3) for _ in range(160)]
        small = [executor.submit(send_batches, "small", create_bulk_body(1), 0.1) for _ in range(5)]
        medium = [executor.submit(send_batches, "medium", create_bulk_body(2000), 0.3) for _ in range(2)]
    responses = [response for future in overload for response, _ in future.result()]
    refusals = [response for response in responses if response.status != 200]
    cluster.expect_at_least("CHECKER", "refused requests of the overload", len(refusals), 1)
    cluster.expect_equal("P9", "answers to the overload other than 200 and 503 with Retry-After", [
        [response.status, response.get_error()] for response in refusals
        if response.status != 503 or "retry-after" not in response.headers][:3], [])
    unknown_count = sum(response.get_error().get("outcome") != "refused" for response in refusals)
    stored = cluster.count_lines('{service="overload"}') / 20000
    cluster.expect_at_least("P9", "stored batches of the overload", stored, len(responses) - len(refusals))
    cluster.expect_at_most("P9", "stored batches of the overload", stored,
                           len(responses) - len(refusals) + unknown_count)
    for name, futures in [("one-line", small), ("200 kB", medium)]:
        results = [result for future in futures for result in future.result()]
        errors = [response.get_error() for response, _ in results if response.status != 200]
        cluster.expect_at_most("P9", f"refused share of {len(results)} {name} requests of another service {errors[:1]}",
                               len(errors) / len(results), 0.01)
    cluster.expect_at_most("P9", "peak MiB of the gateway, against twice the sum of its buffers",
                           _get_peak_memory(cluster, "node-0"), 2 * 224)
