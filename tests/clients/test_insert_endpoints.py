"""The statuses, headers and bodies of the insert endpoints, and the round trip of a line through a query."""

import gzip
import json
import socket
from urllib.parse import urlsplit

import pytest
from node_api import query_lines, send_request

BASE_PORT = 6400
JSON_TYPE = {"Content-Type": "application/json"}


@pytest.fixture
def urls(cluster):
    return [node["url"] for node in cluster.get_processes(role="node")]


def insert_body(url, body, parameters="", headers=None):
    status, _, response = send_request(f"{url}/api/v1/insert?{parameters}", body, headers)
    assert status == 200, response
    return json.loads(response)


def test_fields_come_back_exactly(urls):
    line = {"timestamp": "2027-01-08T02:37:36.123456789Z", "service": "exact", "level": "error", "message": "é\n\"😀\"",
            "id": 2**64 - 1, "ratio": -0.25, "text": "1", "flag": False, "nothing": None, "empty": {},
            "http": {"response": {"status": 503}, "tags": [1, "a", {"b": []}]}, "a.b": "dotted"}
    result = insert_body(urls[0], json.dumps(line).encode())
    assert (result["accepted"], result["deduplicated"], result["warnings"]) == (1, 0, [])
    assert len(result["positions"]) == 1
    assert query_lines(urls[1], "exact") == [line]


def test_bad_lines_are_stored_with_warnings(urls):
    result = insert_body(urls[0], b'{"msg":"a","time":"noon"}\r\n\r\n{"msg":\r\n', "service=bad")
    assert [warning["line"] for warning in result["warnings"]] == [1, 3]
    assert [(line["message"], line.get("time")) for line in query_lines(urls[0], "bad")] == [("a", "noon"), ('{"msg":', None)]


def test_retry_on_another_node_is_stored_once(urls):
    headers = {"Idempotency-Key": "first", "Content-Type": "text/plain"}
    assert insert_body(urls[0], b"a\nb", "service=retry", headers)["deduplicated"] == 0
    retry = insert_body(urls[1], gzip.compress(b"a\nb"), "service=retry", headers | {"Content-Encoding": "gzip"})
    assert (retry["accepted"], retry["deduplicated"]) == (2, 2)
    assert insert_body(urls[2], b"a\nb", "service=retry")["deduplicated"] == 0
    assert [line["message"] for line in query_lines(urls[0], "retry")] == ["a", "b", "a", "b"]


@pytest.mark.parametrize("body, encoding, expected_status", [
    pytest.param(gzip.compress(b"a\n" * (32 << 20) + b"a", 1), "gzip", 413, id="too_large"),
    pytest.param(gzip.compress(b"a\n" * 1000)[:-5], "gzip", 400, id="truncated"),
    pytest.param(b"a", "br", 400, id="unknown_encoding"),
])
def test_unreadable_request_stores_nothing(urls, body, encoding, expected_status):
    status, _, response = send_request(f"{urls[0]}/api/v1/insert?service=nothing", body, {"Content-Encoding": encoding})
    assert (status, json.loads(response)["outcome"]) == (expected_status, "refused")
    assert query_lines(urls[0], "nothing") == []


def test_truncated_upload_stores_nothing(urls):
    address = urlsplit(urls[0])
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(b"POST /api/v1/insert?service=cut HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\na\nb\n")
        connection.shutdown(socket.SHUT_WR)
        assert not connection.recv(100).startswith(b"HTTP/1.1 200")
    insert_body(urls[0], b"whole", "service=cut")
    assert [line["message"] for line in query_lines(urls[0], "cut")] == ["whole"]


def test_loki_push_answers_204_with_positions(urls):
    body = {"streams": [{"stream": {"app": "loki"}, "values": [["1799375856000000001", "a"]]}]}
    status, headers, _ = send_request(f"{urls[0]}/loki/api/v1/push", json.dumps(body).encode(), JSON_TYPE)
    assert status == 204 and headers["Wintrail-Positions"]
    assert [line["app"] for line in query_lines(urls[0], "loki")] == ["loki"]


def test_otlp_answers_in_the_encoding_of_the_request(urls):
    protobuf_type = {"Content-Type": "application/x-protobuf"}
    assert send_request(f"{urls[0]}/v1/logs", b"{}", JSON_TYPE)[::2] == (200, b"{}")
    assert send_request(f"{urls[0]}/otlp/v1/logs", b"", protobuf_type)[::2] == (200, b"")
    status, _, body = send_request(f"{urls[0]}/v1/logs", b"{", JSON_TYPE)
    assert (status, json.loads(body)["code"]) == (400, 3)
    status, headers, body = send_request(f"{urls[0]}/v1/logs", b"\x0a\x05", protobuf_type)
    assert (status, headers["Content-Type"], body[:3]) == (400, "application/x-protobuf", b"\x08\x03\x12")


def test_bulk_response_has_the_text_that_shippers_search_for(urls):
    status, headers, body = send_request(f"{urls[0]}/bulk-index/_bulk?filter_path=errors", b'{"create":{}}\n{"message":"a"}\n')
    assert (status, headers["X-Elastic-Product"]) == (200, "Elasticsearch")
    assert b'"errors":false,"items":[{"create":{"status":201}}]' in body
    assert [line["message"] for line in query_lines(urls[0], "bulk-index")] == ["a"]
    assert b'"errors":true' in send_request(f"{urls[0]}/_bulk", b'{"delete":{"_id":"1"}}\n')[2]


@pytest.mark.parametrize("path", ["/", "/_cluster/health", "/_cat/health", "/_license", "/_index_template/filebeat"])
def test_elasticsearch_probes_succeed(urls, path):
    status, headers, _ = send_request(urls[0] + path)
    assert (status, headers["X-Elastic-Product"]) == (200, "Elasticsearch")
