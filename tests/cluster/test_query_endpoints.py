"""The native query API, and the requests that Grafana's Loki data source sends, replayed."""

import json
import urllib.parse

import pytest
from local_cluster import LocalCluster, wait_until
from web_socket_client import PING_OPCODE, WebSocketClient

BASE_PORT = 7200
START = 1_700_000_000
TIME_RANGE = {"start": START, "end": START + 60}
PUSHED_RANGE = {"start": START + 1000, "end": START + 2000}
LINES = [{"timestamp": f"2023-11-14T22:13:{20 + index // 4}.000000000Z", "service": "api",
          "level": "error" if index % 4 == 0 else "info", "message": f"line n={index}",
          "http": {"response": {"status": 200 + index}}, "id": 2**63 + index} for index in range(40)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("query"), BASE_PORT, ["--shards", "8", "--shards-per-group", "2"],
                      ["--slow-query-time", "1ns"]) as running_cluster:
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
    ({"query": "{} | unwrap x"}, 400, "bad_request"),
    ({"query": "{} | distinct x"}, 400, "unsupported"),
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


def test_loki_tail_pings_when_idle_and_marks_a_line_that_exceeds_a_limit(cluster):
    query = '{service="tailed"} | line_format `{{ repeat (int .length) "abc" }}`'
    with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", query=query) as tail:
        assert tail.read_message() == (PING_OPCODE, b"")
        cluster.send_request("POST", "/api/v1/insert", '{"service": "tailed", "length": 100000000}')
        [stream] = json.loads(tail.read_non_ping_message()[1])["streams"]
        assert stream["stream"]["__error__"] == "LimitExceededErr"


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
                         "values": [[START + 40, "10"]]}  # The next multiple of the step.


def test_grafana_drilldown(cluster):
    parameters = {"query": '{service_name="api"}'} | TIME_RANGE
    assert {"label": "n", "type": "int", "cardinality": 40, "parsers": ["logfmt"]} in get_json(
        cluster, "/loki/api/v1/detected_fields", **parameters)["fields"]
    assert get_json(cluster, "/loki/api/v1/detected_field/n/values", limit=2, **parameters)["values"] == ["0", "1"]
    assert {"label": "level", "cardinality": 2} in get_json(
        cluster, "/loki/api/v1/detected_labels", **parameters)["detectedLabels"]
    volume = get_json(cluster, "/loki/api/v1/index/volume_range", step="1m", **parameters)["data"]["result"]
    assert volume == [{"metric": {"service_name": "api"}, "values": [[START + 40, "350"]]}]


def push_stream(cluster, labels, messages, first_second=START + 1000):
    values = [[str((first_second + index) * 10**9), message] for index, message in enumerate(messages)]
    body = json.dumps({"streams": [{"stream": labels, "values": values}]})
    assert cluster.send_request("POST", "/loki/api/v1/push", body, {"Content-Type": "application/json"}).status == 204


def query_messages(cluster, query, **parameters):
    data = get_json(cluster, "/loki/api/v1/query_range", query=query, **(PUSHED_RANGE | parameters))["data"]
    return [value[1] for stream in data["result"] for value in stream["values"]]


def test_series_and_volumes_describe_the_pushed_streams(cluster):
    push_stream(cluster, {"app": "shop", "pod": "p1", "zone": "a"}, ["é" * 50, "x"])
    push_stream(cluster, {"app": "shop", "pod": "p2"}, ["y" * 1000])
    parameters = {"query": '{app="shop"}'} | PUSHED_RANGE

    def get_volumes(**options):
        result = get_json(cluster, "/loki/api/v1/index/volume", **parameters, **options)["data"]["result"]
        return [(series["metric"], int(series["value"][1])) for series in result]

    assert get_json(cluster, "/loki/api/v1/series", **{"match[]": '{app="shop"}'}, **PUSHED_RANGE)["data"] == [
        {"app": "shop", "pod": "p1", "service_name": "shop", "zone": "a"},
        {"app": "shop", "pod": "p2", "service_name": "shop"}]
    assert get_json(cluster, "/loki/api/v1/index/stats", **parameters) == {
        "streams": 2, "chunks": 2, "entries": 3, "bytes": 1101}
    assert get_volumes() == [({"app": "shop"}, 1101)]
    assert get_volumes(targetLabels="pod") == [({"pod": "p2"}, 1000), ({"pod": "p1"}, 101)]
    assert get_volumes(targetLabels="zone") == [({"zone": "a"}, 101)]
    assert get_volumes(aggregateBy="labels")[-1] == ({"zone": ""}, 101)


def test_volume_steps_cover_exactly_the_time_range(cluster):
    start = START + 5200  # A multiple of each step.
    for offset in (-1, 0, 30, 70, 99, 100):
        push_stream(cluster, {"app": "steps"}, ["x" * 10], first_second=start + offset)

    def get_values(step):
        return get_json(cluster, "/loki/api/v1/index/volume_range", query='{app="steps"}', start=start, end=start + 100,
                        step=step)["data"]["result"][0]["values"]

    assert get_values(60) == [[start + 60, "20"], [start + 100, "20"]]
    assert get_values(50) == [[start + 50, "20"], [start + 100, "20"]]
    assert get_values(600) == [[start + 100, "40"]]


def test_stream_is_found_by_both_of_its_service_labels(cluster):
    cursor = get_json(cluster, "/api/v1/tail", query='{service_raw="billing"}')["next_cursor"]
    workers = [f"worker-{index}" for index in range(10)]  # They hash to all four shard groups.
    for worker in workers:
        push_stream(cluster, {"service": "billing", "service_name": worker}, [worker])
        push_stream(cluster, {"service": "other", "service_name": worker}, ["other"])
    assert sorted(query_messages(cluster, '{service="billing"}')) == workers
    assert sorted(query_messages(cluster, '{service_name="worker-3"}')) == ["other", "worker-3"]
    assert query_messages(cluster, '{service_name="worker-3", service="billing"}') == ["worker-3"]
    assert query_messages(cluster, '{service_name="billing"}') == []
    query = 'sum by (service) (count_over_time({service_raw="billing"}[1h]))'
    assert get_json(cluster, "/api/v1/query", query=query, time=PUSHED_RANGE["end"])["series"] == [
        {"labels": {"service": worker}, "values": [[PUSHED_RANGE["end"], 1]]} for worker in workers]
    lines = get_json(cluster, "/api/v1/tail", query='{service_raw="billing"}', cursor=cursor)["lines"]
    assert sorted(line["message"] for line in lines) == workers


@pytest.mark.parametrize("direction, interval, limit, expected_indexes", [
    ("forward", "2s", 3, [0, 2, 4]), ("backward", "2500ms", 4, [299, 296, 293, 290]),
    ("forward", "100", 100, [0, 100, 200]), ("backward", "1ms", 2, [299, 298]), ("forward", "250y", 5, [0])])
def test_interval_spaces_the_lines(cluster, direction, interval, limit, expected_indexes):
    push_stream(cluster, {"app": direction + interval}, map(str, range(300)))
    messages = query_messages(cluster, f'{{app="{direction}{interval}"}}', direction=direction, interval=interval,
                              limit=limit)
    assert list(map(int, messages)) == expected_indexes


def test_statistics_count_the_scanned_and_matched_lines(cluster):
    query = 'sum(count_over_time({service="api"} | logfmt | n >= 30 [2m]))'
    summary = get_json(cluster, "/loki/api/v1/query", query=query, time=START + 60)["data"]["stats"]["summary"]
    assert (summary["totalLinesProcessed"], summary["totalPostFilterLines"]) == (40, 10)
    assert summary["totalBytesProcessed"] > 0 and summary["execTime"] > 0


def test_slow_query_is_logged_without_its_search_text(cluster):
    get_json(cluster, "/api/v1/query", query='{service="logged", user=`ada`} |= "hunter\\"2" # hunter3')
    wait_until(lambda: 'query="{service=\\"logged\\", user=?} |= ? ?"' in cluster.read_log("node-1"), "it is logged")
    assert "hunter" not in cluster.read_log("node-1")
