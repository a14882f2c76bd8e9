"""OTLP, Loki and Elasticsearch requests, built by hand from their specifications."""

import json
import struct
import time

from harness import Response

from .batches import encode_lines, format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_PROMISES = {"otlp": "PR1", "loki": "PR2", "bulk": "PR3"}
_JSON = {"Content-Type": "application/json"}
_PROTOBUF = {"Content-Type": "application/x-protobuf"}


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def _encode_field(number: int, value: bytes | int) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def _encode_snappy(content: bytes) -> bytes:
    """One literal of up to 65,536 bytes."""
    return encode_varint(len(content)) + bytes([61 << 2]) + struct.pack("<H", len(content) - 1) + content


def _create_requests(times: list[int]) -> dict[str, tuple[str, bytes, dict[str, str], int]]:
    """Each request holds an error line `m` with the field k=v at each time, for the service that is its name."""
    def encode_attribute(key: bytes, value: bytes) -> bytes:
        return _encode_field(1, key) + _encode_field(2, _encode_field(1, value))

    otlp_records = b"".join(_encode_field(
        2, b"\x09" + struct.pack("<Q", now) + _encode_field(2, 17) + _encode_field(5, _encode_field(1, b"m"))
        + _encode_field(6, encode_attribute(b"k", b"v")) + _encode_field(99, b"unknown field")) for now in times)
    otlp = _encode_field(1, _encode_field(2, otlp_records)
                         + _encode_field(1, _encode_field(1, encode_attribute(b"service.name", b"otlp"))))
    otlp_json = {"resourceLogs": [{"scopeLogs": [{"logRecords": [{
        "timeUnixNano": str(now), "severityNumber": 17, "body": {"stringValue": "m"},
        "attributes": [{"value": {"stringValue": "v"}, "key": "k"}]} for now in times]}],
        "resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "otlp_json"}}]}}]}
    loki_entries = b"".join(_encode_field(
        2, _encode_field(1, _encode_field(1, now // 10**9) + _encode_field(2, now % 10**9))
        + _encode_field(2, b"m") + _encode_field(3, _encode_field(1, b"k") + _encode_field(2, b"v"))) for now in times)
    loki = _encode_field(1, _encode_field(1, b'{level="error", service_name="loki"}') + loki_entries)
    loki_json = {"streams": [{"values": [[str(now), "m", {"k": "v"}] for now in times],
                              "stream": {"service_name": "loki_json", "level": "error"}}]}
    bulk = b"".join(encode_lines([{"create": {}}, {"@timestamp": format_timestamp(now), "level": "error",
                                                   "message": "m", "k": "v"}]) for now in times)
    return {"otlp": ("/v1/logs", otlp, _PROTOBUF, 200),
            "otlp_json": ("/otlp/v1/logs", json.dumps(otlp_json).encode(), _JSON, 200),
            "loki": ("/loki/api/v1/push", _encode_snappy(loki), _PROTOBUF, 204),
            "loki_json": ("/loki/api/v1/push", json.dumps(loki_json).encode(), _JSON, 204),
            "bulk": ("/bulk/_bulk", bulk, {"Content-Type": "application/x-ndjson"}, 200)}


def _check_keyless_retries(cluster: LocalCluster, now: int) -> None:
    """Ten distinct times make a retry recognisable, and nine do not."""
    for line_count, copy_count in [(10, 1), (9, 3)]:
        start = now - line_count * 86400 * 10**9
        for name, (path, body, headers, _) in _create_requests([start + 2 * n for n in range(line_count)]).items():
            for node in range(3):
                cluster.post(path, body, headers, node)
            cluster.expect_equal(_PROMISES[name[:4]], f"{line_count} lines of {name}, sent three times", len(
                cluster.read_lines(f'{{service="{name}"}}', start=start, end=start + 100)), line_count * copy_count)


def _check_loki_queries(cluster: LocalCluster, now: int) -> None:
    def get(path: str, **parameters: str) -> Response:
        return cluster.client.get(cluster.urls[2], f"/loki/api/v1/{path}", 8, **parameters)

    response = get("query_range", query='{service_name="loki"}')
    values = [stream["values"] for stream in response.parse_json()["data"]["result"]]
    cluster.expect_equal("PR4", "query_range", [values, bool(response.get_positions())], [[[[str(now), "m"]]], True])
    vector = get("query", query='sum(count_over_time({k="v"}[1h]))').parse_json()["data"]
    cluster.expect_equal("PR4", "query", [vector["resultType"], vector["result"][0]["value"][1]], ["vector", "5"])
    # Only stream labels are listed: `k` is a field or structured metadata in every protocol.
    for name, response in [("labels", get("labels")), ("labels of a selector", get("labels", query='{k="v"}'))]:
        cluster.expect_equal("PR4", name, response.parse_json()["data"], ["level", "service", "service_name"])
    cluster.expect_equal("PR4", "k among the detected fields", "k" in [
        field["label"] for field in get("detected_fields", query='{level="error"}').parse_json()["fields"]], True)
    cluster.expect_equal("PR4", "label values", get("label/k/values").parse_json()["data"], ["v"])
    cluster.expect_equal("PR4", "index/stats", get("index/stats", query='{k="v"}').parse_json()["entries"], 5)
    for path in ["labels", "label/k/values", "index/stats", "index/volume", "detected_fields", "detected_labels"]:
        cluster.expect_equal("P4", f"positions of {path}", bool(get(path, query='{k="v"}').get_positions()), True)
    for path in ["/api/v1/fields", "/api/v1/fields/k/values"]:
        cluster.expect_equal("P4", f"positions of {path}",
                             bool(cluster.client.get(cluster.urls[0], path).get_positions()), True)


def _check_loki_tail(cluster: LocalCluster) -> None:
    """The server's frames are not masked, so each message can be counted in the raw stream."""
    with cluster.open_socket() as connection:
        connection.sendall(b"GET /loki/api/v1/tail?query=%7Bservice%3D%22ws%22%7D HTTP/1.1\r\nHost: localhost\r\n"
                           b"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                           b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
        stream = connection.recv(65536)
        time.sleep(1)
        for index in range(10):
            cluster.insert(encode_lines([{"message": f"<{index}>", "timestamp": "2001-01-01T00:00:00Z"}]), service="ws")
        time.sleep(2)
        stream += connection.recv(65536)
    cluster.expect_equal("PR4", "late lines on the WebSocket", [stream.count(b"<%d>" % index) for index in range(10)],
                         [1] * 10)


def _check_freshness_options(cluster: LocalCluster) -> None:
    for options in [{"limit": "1"}, {"allow_stale": "true"}, {"allow_partial": "true"},
                    {"local": "true", "shard": "0"}]:
        for form in ["0:9999", '{"0": 9999}']:
            response = cluster.query("{}", min_positions=form, **options)
            cluster.expect_equal("P4", f"min_positions={form} with {options}",
                                 [*response.get_status_and_code(), b"9999" in response.body],
                                 [503, "replica_behind", True])
    for form in ["0:x", "0", "0:-1", "99:1"]:
        cluster.expect_equal("P4", f"min_positions={form}", cluster.query("{}", min_positions=form).status, 400)


@register_scenario
def speak_protocols(environment: Environment) -> None:
    cluster, now = LocalCluster(environment), time.time_ns() | 1
    _check_keyless_retries(cluster, now)
    requests = _create_requests([now])
    for name, (path, body, headers, status) in requests.items():
        promise = _PROMISES[name[:4]]
        responses = [cluster.post(path, body, {**headers, "Idempotency-Key": name}, node) for node in range(3)]
        cluster.expect_equal(promise, name, [[response.status, bool(response.get_positions())]
                                             for response in responses], [[status, True]] * 3)
        if name != "bulk":
            cluster.expect_equal("IN7", f"cut {name}", cluster.post(path, body[:-3], headers).status, 400)
        cluster.expect_equal(promise, f"{name}, sent three times", [
            {key: value for key, value in line.items() if key != "_index"}
            for line in cluster.read_lines(f'{{service="{name}"}}', start=now)],
            [{"timestamp": format_timestamp(now), "service": name, "level": "error", "message": "m", "k": "v",
              **({"severity_number": 17} if promise == "PR1" else {})}])
    answer = cluster.post("/_bulk", encode_lines([
        {"index": {"_index": "e", "_id": "1"}}, {"message": "a"}, {"delete": {"_index": "e", "_id": "1"}},
        {"update": {"_index": "e", "_id": "1"}}, {"doc": {}}, {"index": {"_index": "e", "_id": "1"}}, {"index": {}}]))
    cluster.expect_equal("PR3", "mixed actions", [
        [next(iter(item.values()))["status"] for item in answer.parse_json()["items"]], len(cluster.read_service("e"))],
        [[201, 400, 400, 201], 2])
    _check_loki_queries(cluster, now)
    _check_loki_tail(cluster)
    _check_freshness_options(cluster)
    for method, path, expected in [("GET", "/api/v1/nothing", [404, "not_found"]), ("GET", "/api/v1/query", [
            400, "bad_request"]), ("DELETE", "/api/v1/query", [405, "bad_request"])]:
        cluster.expect_equal("API2", f"{method} {path}",
                             cluster.client.send(method, cluster.urls[0], path).get_status_and_code(), expected)
    root = cluster.client.send("GET", cluster.urls[0], "/", headers={"Accept": "text/html"})
    cluster.expect_equal("API4", "/ in a browser", [root.status // 100, "ui" in root.headers.get("location", "")],
                         [3, True])
    cluster.expect_equal("API4", "/ready, /metrics and /ui/", [
        cluster.client.get(cluster.urls[0], path).status for path in ["/ready", "/metrics", "/ui/"]], [200] * 3)
    cluster.run_cluster_command("stop", "coordinator-0", "coordinator-1")
    time.sleep(3)
    for name, (path, body, headers, _) in _create_requests([now + 2]).items():
        response = cluster.post(path, body, headers)
        cluster.expect_equal("API2", f"{name} without a quorum", [response.status, "retry-after" in response.headers],
                             [503, True])
    error = cluster.insert(b"line\n").get_error()
    cluster.expect_equal("P5", "an insert 3 s after the loss of the quorum", [error.get("code"), error.get("outcome")],
                         ["no_quorum", "refused"])
    cluster.run_cluster_command("stop", "node-0", "node-2")
    cluster.run_cluster_command("stop", "node-1")
    cluster.run_cluster_command("start", "node-1")
    answer = cluster.query("{}", allow_partial="true")
    strict_answer = cluster.query("{}")
    cluster.expect_equal("Q8", f"a lone restarted node: {answer.body!r}; without allow_partial: {strict_answer.body!r}",
                         [strict_answer.status, answer.status, answer.parse_json().get("missing_shards")],
                         [503, 200, [0, 1, 2, 3]])
