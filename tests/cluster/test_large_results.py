"""Every accepted line can be read back through each endpoint, in memory that does not grow with the result."""

import contextlib
import json
import time
from urllib.parse import urlencode

import pytest
from local_cluster import LocalCluster, make_lines
from web_socket_client import WebSocketClient

BASE_PORT = 7350
SERIES_BASE_PORT = 17140
MEBIBYTE = 1 << 20
LINE_COUNT = 100_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("large"), BASE_PORT) as running_cluster:
        running_cluster.run_command("insert", stdin=make_lines("wide", LINE_COUNT).replace(b"line ", b"x" * 1000))
        yield running_cluster


def test_slow_clients_hold_a_page_each(cluster):
    initial_bytes = cluster.read_metric("wintrail_memory_live_bytes")
    with contextlib.ExitStack() as stack:
        responses = []
        for _ in range(80):
            connection = stack.enter_context(contextlib.closing(cluster.open_connection()))
            connection.request("GET", f"/api/v1/query?query={{service=%22wide%22}}&limit={LINE_COUNT}")
            responses.append(connection.getresponse())
        assert {response.status for response in responses} == {200}
        # The 80 results together have 8 GB.
        assert cluster.read_metric("wintrail_memory_live_bytes") - initial_bytes < 1024 * MEBIBYTE
        cluster.run_command("insert", stdin=json.dumps({"service": "wide", "time": time.time() - 600}).encode())
        answer = json.loads(responses[-1].read())
    # The later pages reflect the positions of the first, which lack the last insert.
    assert sorted(line["index"] for line in answer["lines"]) == list(range(LINE_COUNT))
    assert answer["next_cursor"] is None


@pytest.mark.parametrize(("service", "path", "line_count"), [
    ("values", "/api/v1/fields/body/values", 1), ("detected", "/loki/api/v1/detected_field/body/values", 50)])
def test_unread_values_take_no_more_memory_than_their_charge(cluster, service, path, line_count):
    values = [f'{index:02}"\\' + "\0" * (5_000_000 // line_count) for index in range(line_count)]
    body = "\n".join(json.dumps({"message": "text", "body": value}) for value in values)
    assert cluster.send_request("POST", "/api/v1/insert", body, service=service).status == 200
    initial_bytes = cluster.read_metric("wintrail_memory_live_bytes")
    with contextlib.ExitStack() as stack:
        responses = []
        for _ in range(30):
            connection = stack.enter_context(contextlib.closing(cluster.open_connection()))
            connection.request("GET", f"{path}?query={{service=%22{service}%22}}")
            responses.append(connection.getresponse())
        assert {response.status for response in responses} == {200}
        # The answers together have 150 MB, and 900 MB with their escapes.
        assert cluster.read_metric("wintrail_memory_live_bytes") - initial_bytes < 700 * MEBIBYTE
        answer = json.loads(responses[-1].read())["values"]
    is_equal = [value["value"] if service == "values" else value for value in answer] == values
    assert is_equal


def test_detected_fields_leave_out_long_lines_that_exceed_the_query_memory(tmp_path):
    with LocalCluster(tmp_path / "cluster", SERIES_BASE_PORT, ["--shards", "1"],
                      ["--query-memory", "16MiB", "--part-interval", "20ms"]) as cluster:
        long_text = "word " * 400_000
        for event in [{"message": long_text}, {"message": "short=1"}, {"message": "text", "long": long_text}]:
            body = "\n".join([json.dumps(event)] * 10)
            cluster.send_request("POST", "/api/v1/insert", body, service="long").require_success()
        response = cluster.send_request("GET", "/loki/api/v1/detected_fields", query='{service="long"}')
        labels = {field["label"] for field in response.require_success().parse_json()["fields"]}
        assert "short" in labels and "long" not in labels


def test_loki_result_of_several_pages_is_complete(cluster):
    data = cluster.send_request("GET", "/loki/api/v1/query_range", query='{service="wide"} |= "xxx" | drop index',
                                limit=20_000).parse_json()["data"]
    entries = [value for stream in data["result"] for value in stream["values"]]
    assert len({text for _, text in entries}) == data["stats"]["summary"]["totalEntriesReturned"] == 20_000
    assert entries == sorted(entries, key=lambda entry: -int(entry[0]))


def test_line_of_50_megabytes_of_nul_bytes_is_readable(cluster):
    query = '{service="truncated"}'
    # A node removes NUL bytes from the start of a line.
    messages = ["before", "start" + "\0" * 50_000_000 + "end", "after"]
    cursor = cluster.send_request("GET", "/api/v1/tail", query=query).parse_json()["next_cursor"]
    with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", query=query) as tail:
        assert cluster.send_request("POST", "/api/v1/insert", "\n".join(messages), service="truncated").status == 200
        received = []
        while len(received) < len(messages):
            streams = json.loads(tail.read_non_ping_message()[1])["streams"]
            received += [value[1] for stream in streams for value in stream["values"]]
    polled = []
    while len(polled) < len(messages):
        answer = cluster.send_request("GET", "/api/v1/tail", query=query, cursor=cursor).parse_json()
        polled += [line["message"] for line in answer["lines"]]
        cursor = answer["next_cursor"]
    exported = [line["message"] for line in cluster.export_lines("truncated")]
    # A failed comparison of the lists would print 300 MB.
    assert [texts == messages for texts in (received, polled, exported)] == [True] * 3


def test_selectors_of_a_series_request_share_one_memory_limit(tmp_path):
    with LocalCluster(tmp_path / "cluster", SERIES_BASE_PORT, ["--shards", "1"],
                      ["--query-memory", "16MiB"]) as cluster:
        for group in range(32):
            streams = [{"stream": {"app": "a", "group": str(group), "pod": f"{index:0900}"},
                        "values": [[str(time.time_ns()), "x"]]} for index in range(700)]
            cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": streams}),
                                 {"Content-Type": "application/json"}).require_success()

        def list_series(selector):
            body = urlencode([("match[]", selector % group) for group in range(32)])
            return cluster.send_request("POST", "/loki/api/v1/series", body,
                                        {"Content-Type": "application/x-www-form-urlencoded"})

        assert len(list_series('{group="0", absent!="%d"}').require_success().parse_json()["data"]) == 700
        response = list_series('{group="%d"}')
        assert (response.status, b"memory limit" in response.body) == (400, True)
