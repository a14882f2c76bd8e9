"""The statuses, headers and bodies of the insert endpoints, and the round trip of a line through a query."""

import gzip
import json
import socket

import pytest
from local_cluster import LocalCluster

BASE_PORT = 6200
JSON_TYPE = {"Content-Type": "application/json"}
FRAMED_SNAPPY_BODY = b"\xff\x06\0\0sNaPpY\0\x0f\0\0\xe5\xb0\x8a\xc7\x09\x20123456789"
PROTOBUF_TYPE = {"Content-Type": "application/x-protobuf"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("endpoints") / "cluster", BASE_PORT) as started_cluster:
        yield started_cluster


def insert_body(cluster, body, headers=None, **parameters):
    response = cluster.send_request("POST", "/api/v1/insert", body, headers, **parameters)
    assert response.status == 200, response.body
    return response.parse_json()


def list_messages(cluster, service):
    return [line["message"] for line in cluster.export_lines(service)]


def test_fields_come_back_exactly(cluster):
    line = {"timestamp": "2020-01-08T02:37:36.123456789Z", "service": "exact", "level": "error", "message": 'é\n"😀"',
            "id": 2**64 - 1, "ratio": -0.25, "text": "1", "flag": False, "nothing": None, "empty": {},
            "http": {"response": {"status": 503}, "tags": [1, "a", {"b": []}]}, "a.b": "dotted"}
    result = insert_body(cluster, json.dumps(line).encode())
    assert (result["accepted"], result["deduplicated"], result["warnings"]) == (1, 0, [])
    assert len(result["positions"]) == 1
    response = cluster.send_request("GET", "/api/v1/query", name="node-1", query='{service="exact"}',
                                    start="2020-01-08T00:00:00Z")
    assert response.parse_json()["lines"] == [line]


def test_bad_lines_are_stored_with_warnings(cluster):
    result = insert_body(cluster, b'{"msg":"a","time":"noon"}\r\n\r\n{"msg":\r\n', service="bad")
    assert [warning["line"] for warning in result["warnings"]] == [1, 3]
    stored = [(line["message"], line.get("time")) for line in cluster.export_lines("bad")]
    assert stored == [("a", "noon"), ('{"msg":', None)]


def test_retry_on_another_node_is_stored_once(cluster):
    headers = {"Idempotency-Key": "first", "Content-Type": "text/plain"}
    assert insert_body(cluster, b"a\nb", headers, service="retry")["deduplicated"] == 0
    headers["Content-Encoding"] = "gzip"
    retry = insert_body(cluster, gzip.compress(b"a\nb"), headers, name="node-1", service="retry")
    assert (retry["accepted"], retry["deduplicated"]) == (2, 2)
    assert insert_body(cluster, b"a\nb", name="node-2", service="retry")["deduplicated"] == 0
    assert list_messages(cluster, "retry") == ["a", "b", "a", "b"]


@pytest.mark.parametrize("body, encoding, expected_status", [
    pytest.param(gzip.compress(b"a\n" * (32 << 20) + b"a", 1), "gzip", 413, id="too_large"),
    pytest.param(gzip.compress(b"a\n" * 1000)[:-5], "gzip", 400, id="truncated"),
    pytest.param(b"a", "br", 400, id="unknown_encoding"),
])
def test_unreadable_request_stores_nothing(cluster, body, encoding, expected_status):
    response = cluster.send_request("POST", "/api/v1/insert", body, {"Content-Encoding": encoding}, service="nothing")
    assert (response.status, response.parse_json()["outcome"]) == (expected_status, "refused")
    assert list_messages(cluster, "nothing") == []


def test_multipart_form_is_refused(cluster):
    headers = {"Content-Type": "multipart/form-data; boundary=x"}
    response = cluster.send_request("POST", "/api/v1/insert", b"--x\r\n\r\na\r\n--x--\r\n", headers)
    assert (response.status, response.get_error_code()) == (400, "unsupported")


def test_truncated_upload_stores_nothing(cluster):
    connection = cluster.open_connection()
    connection.request("POST", "/api/v1/insert?service=cut", b"a\nb\n", {"Content-Length": "9"})
    connection.sock.shutdown(socket.SHUT_WR)
    assert not connection.sock.recv(100).startswith(b"HTTP/1.1 200")
    connection.close()
    insert_body(cluster, b"whole", service="cut")
    assert list_messages(cluster, "cut") == ["whole"]


def test_loki_push_answers_204_with_positions(cluster):
    body = {"streams": [{"stream": {"app": "loki"}, "values": [["now", "a"]]}]}
    response = cluster.send_request("POST", "/loki/api/v1/push", json.dumps(body), JSON_TYPE)
    assert response.status == 204 and response.headers["Wintrail-Positions"]
    assert [(line["app"], line["timestamp_raw"]) for line in cluster.export_lines("loki")] == [("loki", "now")]


def test_otlp_answers_in_the_encoding_of_the_request(cluster):
    response = cluster.send_request("POST", "/v1/logs", b"{}", JSON_TYPE)
    assert (response.status, response.body) == (200, b"{}")
    response = cluster.send_request("POST", "/otlp/v1/logs", b"", PROTOBUF_TYPE)
    assert (response.status, response.body) == (200, b"")
    response = cluster.send_request("POST", "/v1/logs", b"{", JSON_TYPE)
    assert (response.status, response.parse_json()["code"]) == (400, 3)
    response = cluster.send_request("POST", "/v1/logs", b"\x0a\x05", PROTOBUF_TYPE)
    assert (response.status, response.body[:3]) == (400, b"\x08\x03\x12")
    assert response.headers["Content-Type"] == PROTOBUF_TYPE["Content-Type"]


def test_bulk_response_has_the_text_that_shippers_search_for(cluster):
    response = cluster.send_request("POST", "/shop/_bulk", b'{"create":{}}\n{"message":"a"}\n', filter_path="errors")
    assert (response.status, response.headers["X-Elastic-Product"]) == (200, "Elasticsearch")
    assert b'"errors":false,"items":[{"create":{"_index":"shop","status":201}}]' in response.body
    assert list_messages(cluster, "shop") == ["a"]
    assert b'"errors":true' in cluster.send_request("POST", "/_bulk", b'{"delete":{"_id":"1"}}\n').body


def test_bulk_response_fits_the_buffer_of_fluent_bit(cluster):
    headers, line_count = {"User-Agent": "Fluent-Bit"}, 20_000
    body = b'{"create":{"_index":"fluent-bit"}}\n{"message":"a"}\n' * line_count
    response = cluster.send_request("POST", "/_bulk", body, headers)
    assert (response.status, response.body) == (200, b'{"took":0,"errors":false,"items":[]}')
    assert len(list_messages(cluster, "fluent-bit")) == line_count
    items = cluster.send_request("POST", "/_bulk", b'{"create":{}}\n{}\n{"delete":{}}\n', headers).parse_json()["items"]
    assert [result["status"] for item in items for result in item.values()] == [201, 400]


def test_each_bulk_item_names_its_index(cluster):
    body = b'{"index":{"_index":"a"}}\n{}\n' * 2 + b'{"delete":{"_index":"b\\""}}\n{"create":{}}\n{}\n'
    items = cluster.send_request("POST", "/c/_bulk", body).parse_json()["items"]
    assert [result["_index"] for item in items for result in item.values()] == ["a", "a", 'b"', "c"]


def test_single_documents_are_stored_even_if_an_indexed_id_repeats(cluster):
    for method, path in [("POST", "/single/_doc"), ("PUT", "/single/_doc/1"), ("PUT", "/single/_create/2")] * 2:
        response = cluster.send_request(method, path, json.dumps({"message": "a", "b": {"c": 1}}, indent=1))
        assert (response.status, response.parse_json()["result"]) == (201, "created")
    assert [(line.get("_id"), line["b"]) for line in cluster.export_lines("single")] == [
        (document_id, {"c": 1}) for document_id in (None, "1", "2", None, "1")]


def test_logstash_sets_up_index_lifecycle_management(cluster):
    for method, path in [("HEAD", "/logstash"), ("PUT", "/%3Clogstash-%7Bnow%2Fd%7D-000001%3E"),
                         ("GET", "/_ilm/policy/logstash-policy"), ("PUT", "/_index_template/logstash")]:
        assert cluster.send_request(method, path).status == 200, path
    for method, path in [("GET", "/logstash"), ("PUT", "/v1/logs"), ("PUT", "/_unknown")]:
        assert cluster.send_request(method, path).status == 404, path


@pytest.mark.parametrize("encoding, body", [
    ("snappy", FRAMED_SNAPPY_BODY), ("x-snappy-framed", FRAMED_SNAPPY_BODY),
    ("lz4", b"\x04\x22\x4d\x18\x60\x40\x82\x09\0\0\x80123456789\0\0\0\0")], ids=["snappy", "framed", "lz4"])
def test_framed_encodings_of_the_collector(cluster, encoding, body):
    insert_body(cluster, body, {"Content-Encoding": encoding}, service=encoding)
    assert list_messages(cluster, encoding) == ["123456789"]


@pytest.mark.parametrize(("method", "path"), [
    ("GET", "/_cluster/health/logs"), ("POST", "/_aliases"), ("GET", "/_aliases"), ("GET", "/_alias"),
    ("GET", "/logs/_alias"), ("GET", "/logs/_alias/current"), ("PUT", "/logs/_alias/current"),
    ("POST", "/logs/_aliases/current")])
def test_elasticsearch_alias_and_health_calls_succeed(cluster, method, path):
    response = cluster.send_request(method, path)
    assert (response.status, response.headers.get("X-Elastic-Product")) == (200, "Elasticsearch")


@pytest.mark.parametrize("path", ["/", "/_cluster/health", "/_cat/health", "/_license", "/_index_template/filebeat"])
def test_elasticsearch_probes_succeed(cluster, path):
    response = cluster.send_request("GET", path)
    assert (response.status, response.headers["X-Elastic-Product"]) == (200, "Elasticsearch")
