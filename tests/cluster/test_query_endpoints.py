"""The native query API, and the requests that Grafana's Loki data source sends, replayed."""

import json
import socket
import urllib.parse

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster

BASE_PORT = 7200
PING_FRAME = b"\x89\x00"
START = 1_700_000_000
TIME_RANGE = {"start": START, "end": START + 60}
LINES = [{"timestamp": f"2023-11-14T22:13:{20 + index // 4}.000000000Z", "service": "api",
          "level": "error" if index % 4 == 0 else "info", "message": f"line n={index}",
          "http": {"response": {"status": 200 + index}}, "id": 2**63 + index} for index in range(40)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("query"), BASE_PORT) as running_cluster:
        body = "".join(json.dumps(line) + "\n" for line in LINES)
        assert running_cluster.send_request("POST", "/api/v1/insert", body).status == 200
        yield running_cluster


def get_json(cluster, path, headers=None, **parameters):
    response = cluster.send_request("GET", path, headers=headers, name="node-1", **parameters)
    assert response.status == 200, response.body
    assert "Wintrail-Positions" in response.headers
    return response.parse_json()


def test_pages_return_the_inserted_lines(cluster):
    page = get_json(cluster, "/api/v1/query", query="{}", limit=5, direction="forward", **TIME_RANGE)
    lines = page["lines"]
    while page["next_cursor"]:
        page = get_json(cluster, "/api/v1/query", query="{}", limit=5, cursor=page["next_cursor"])
        assert page["lines"]
        lines += page["lines"]
    assert lines == LINES


def test_end_is_exclusive_and_lines_are_newest_first(cluster):
    answer = get_json(cluster, "/api/v1/query", query='{http_response_status=~"20."}', provenance="true",
                      start="2023-11-14T23:13:21+01:00", end=(START + 2) * 10**9)
    assert [line["message"] for line in answer["lines"]] == [f"line n={index}" for index in (7, 6, 5, 4)]
    assert answer["lines"][0]["_block"] == 1 and str(answer["lines"][0]["_shard"]) in answer["positions"]


def test_metric_queries(cluster):
    query = 'sum by (level) (count_over_time({service_name="api"}[5s]))'
    assert get_json(cluster, "/api/v1/query", query=query, step="5s", **TIME_RANGE)["series"][0] == {
        "labels": {"level": "error"}, "values": [[START, 1], [START + 5, 5], [START + 10, 4]]}
    form = urllib.parse.urlencode({"query": f"topk(1, {query})", "time": START + 0.5})
    assert cluster.send_request("POST", "/api/v1/query", form).parse_json()["series"] == [
        {"labels": {"level": "info"}, "values": [[START + 0.5, 3]]}]


@pytest.mark.parametrize("parameters, status, code", [
    ({"query": ""}, 400, "bad_request"),
    ({"query": "{} | unwrap x"}, 400, "unsupported"),
    ({"limit": 100_001}, 400, "bad_request"),
    ({"start": "yesterday"}, 400, "bad_request"),
    ({"start": START, "end": START - 1}, 400, "bad_request"),
    ({"direction": "up"}, 400, "bad_request"),
    ({"cursor": "abc"}, 400, "bad_request"),
    ({"local": "true"}, 400, "bad_request"),
    ({"query": "rate({}[1s])", "step": "1ms"}, 400, "limit_exceeded"),
    ({"min_positions": "0:999999", "allow_stale": "true"}, 503, "replica_behind"),
    ({"min_positions": "0:999999", "local": "true", "shard": 0}, 503, "replica_behind")])
def test_refusals(cluster, parameters, status, code):
    response = cluster.send_request("GET", "/api/v1/query", **({"query": "{}"} | parameters))
    assert (response.status, response.get_error_code()) == (status, code)


def test_fields_and_values(cluster):
    assert get_json(cluster, "/api/v1/fields", **TIME_RANGE)["fields"] == [
        "http_response_status", "id", "level", "service"]
    answer = get_json(cluster, "/api/v1/fields/level/values", limit=1, **TIME_RANGE)
    assert (answer["values"], answer["truncated"]) == ([{"value": "info", "count": 30}], True)


def test_tail_delivers_a_late_line(cluster):
    cursor = get_json(cluster, "/api/v1/tail", query='{service="late"}')["next_cursor"]
    cluster.send_request("POST", "/api/v1/insert", '{"timestamp": 1000000000, "service": "late", "message": "old"}')
    answer = get_json(cluster, "/api/v1/tail", query='{service="late"}', cursor=cursor)
    assert [line["message"] for line in answer["lines"]] == ["old"]
    answer = get_json(cluster, "/api/v1/tail", query='{service="late"}', cursor=answer["next_cursor"], wait="0.3")
    assert answer["lines"] == []


def test_largest_timestamp_can_be_queried(cluster):
    cluster.send_request("POST", "/api/v1/insert", json.dumps({"timestamp": 2**63 - 1, "service": "last"}))
    answer = get_json(cluster, "/api/v1/query", query='{service="last"}', start=-2**63, end=2**63 - 1)
    assert [line["timestamp"] for line in answer["lines"]] == ["2262-04-11T23:47:16.854775807Z"]
    response = cluster.send_request("GET", "/api/v1/query", query="{}", start="0001-01-01T00:00:00Z")
    assert response.status == 400 and b"1678 and 2262" in response.body


def test_loki_tail_pings_when_idle_and_names_the_cause_of_a_failure(cluster):
    query = urllib.parse.quote('{service="tailed"} | line_format `{{ trunc .length "abc" }}`')
    with socket.create_connection(("127.0.0.1", BASE_PORT), TIMEOUT_SECONDS) as connection:
        connection.sendall(f"GET /loki/api/v1/tail?query={query} HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
                           "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                           "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode())
        stream = connection.makefile("rb")
        while stream.readline().strip():
            pass
        assert stream.read(2) == PING_FRAME
        cluster.send_request("POST", "/api/v1/insert", '{"service": "tailed", "length": "long"}')
        while (header := stream.read(2)) == PING_FRAME:
            pass
        reason = stream.read(header[1])
        assert header[0] == 0x88 and int.from_bytes(reason[:2], "big") == 1011 and b"integer length" in reason


def test_grafana_health_check(cluster):
    data = get_json(cluster, "/loki/api/v1/query", query="vector(1)+vector(1)", time=4000000000)["data"]
    assert (data["resultType"], data["result"]) == ("vector", [{"metric": {}, "value": [4000000000, "2"]}])


def test_grafana_explore(cluster):
    query = '{service_name="api"} |= `` | logfmt'
    data = get_json(cluster, "/loki/api/v1/query_range", {"X-Loki-Response-Encoding-Flags": "categorize-labels"},
                    query=query, limit=1, direction="BACKWARD", step="2000ms", **TIME_RANGE)["data"]
    assert list(data) == ["resultType", "encodingFlags", "result", "stats"]
    metadata = {"detected_level": "info", "http_response_status": "239", "id": str(2**63 + 39)}
    assert data["result"] == [{"stream": {"level": "info", "service_name": "api"}, "values": [
        [f"{START + 9}000000000", "line n=39", {"structuredMetadata": metadata, "parsed": {"n": "39"}}]]}]
    volume = f"sum by (level, detected_level) (count_over_time({query} | drop __error__[60000ms]))"
    assert get_json(cluster, "/loki/api/v1/query_range", query=volume, step="60000ms", **TIME_RANGE)["data"][
        "result"][0] == {"metric": {"detected_level": "error", "level": "error"},
                         "values": [[START, "1"], [START + 60, "9"]]}


def test_grafana_drilldown(cluster):
    parameters = {"query": '{service_name="api"}'} | TIME_RANGE
    assert {"label": "n", "type": "int", "cardinality": 40, "parsers": ["logfmt"]} in get_json(
        cluster, "/loki/api/v1/detected_fields", **parameters)["fields"]
    assert get_json(cluster, "/loki/api/v1/detected_field/n/values", limit=2, **parameters)["values"] == ["0", "1"]
    assert {"label": "level", "cardinality": 2} in get_json(
        cluster, "/loki/api/v1/detected_labels", **parameters)["detectedLabels"]
    volume = get_json(cluster, "/loki/api/v1/index/volume_range", step="1m", **parameters)["data"]["result"]
    assert volume == [{"metric": {"service_name": "api"}, "values": [[START + 60, "360"]]}]
