"""`query --all` finishes on wide lines and behind proxies, and `query -C` omits nothing."""

import json
import signal
import socket
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster
from tcp_proxy import run_tcp_proxy

BASE_PORT = 16300
MEBIBYTE = 1 << 20
WIDE_LINE_COUNT = 20_000
WIDE_QUERY_TARGET = "/api/v1/query?query={service=%22wide%22}&limit=20000"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("exports"), BASE_PORT) as running_cluster:
        # The narrow lines come first, so that a page is too large for the wide ones.
        running_cluster.run_command("insert", "--service", "wide", stdin=b"narrow\n" * 10_000)
        for _ in range(10):
            running_cluster.run_command("insert", "--service", "wide", "--batch-size", "32MiB",
                                        stdin=(b"wide text " * 3000 + b"\n") * (WIDE_LINE_COUNT // 20))
        yield running_cluster


def test_export_of_wide_lines_has_bounded_memory(cluster):
    with cluster.start_command("query", '{service="wide"}', "--all", "--forward", stdout=subprocess.PIPE) as process:
        line_count = peak_bytes = 0
        for line_count, _ in enumerate(process.stdout, 1):
            if line_count == WIDE_LINE_COUNT - 100:
                with open(f"/proc/{process.pid}/status") as status:
                    peak_bytes = next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))
    assert (process.returncode, line_count) == (0, WIDE_LINE_COUNT)
    assert 0 < peak_bytes < 700 * MEBIBYTE


@pytest.mark.parametrize("arguments", [['{service="wide"} |= "narrow"', "--all"],
                                       ['sum(count_over_time({service="wide"}[1h]))']])
def test_response_that_a_proxy_truncates_is_requested_again(cluster, arguments):
    responses = [b'HTTP/1.1 200 OK\r\nContent-Length: 25\r\n\r\n{"lines":[{"message":"a"}']

    def replace_first_response(chunk):
        return responses.pop() if responses else chunk

    expected = cluster.run_command("query", *arguments).stdout
    with run_tcp_proxy(cluster.list_urls()[0], transform_response=replace_first_response) as url:
        actual = cluster.run_command("query", *arguments, "--url", url).stdout
    assert not responses and len(actual.splitlines()) == len(expected.splitlines()) > 0


def query_context(cluster, service, events, stages, *flags):
    now = int(time.time())
    lines = [json.dumps({"service": service, "ts": now - 100 + offset} | event) for offset, event in events]
    cluster.run_command("insert", stdin="\n".join(lines).encode())
    output = cluster.run_command("query", f'{{service="{service}"}} {stages}', "-C", 1, *flags).stdout
    return [(line["message"], line.get("host"), "_context" in line) for line in map(json.loads, output.splitlines())]


def test_context_keeps_equal_lines_and_equal_matches(cluster):
    events = [(offset, {"message": text}) for offset, text in
              [(0, "hit"), (0, "hit"), (1, "same"), (1, "same"), (1, "same"), (2, "hit"), (2, "same"), (2, "same")]]
    actual = query_context(cluster, "equal", events, '|= "hit"')
    assert [text for text, _, _ in actual] == ["hit", "hit", "same", "same", "hit", "same"]


@pytest.mark.parametrize(("service", "stage"), [("cut", ""), ("cut-changed", '| label_format node="n"')])
def test_context_surrounds_the_equal_line_that_the_limit_selects(cluster, service, stage):
    events = [(0, {"message": text}) for text in ["a", "hit", "b", "hit", "c"]]
    for suffix, flags, expected in [("", [], ["b", "hit", "c"]), ("-forward", ["--forward"], ["a", "hit", "b"])]:
        actual = query_context(cluster, service + suffix, events, f'|= "hit" {stage}', "--limit", 1, *flags)
        assert [text for text, _, _ in actual] == expected


def test_context_reaches_lines_that_are_days_away(cluster):
    events = [(-400_000, {"message": "before"}), (0, {"message": "hit"}), (400_000, {"message": "after"})]
    assert [text for text, _, _ in query_context(cluster, "daily", events, '|= "hit"')] == ["before", "hit", "after"]


def test_context_reads_no_older_range_than_it_needs(cluster):
    events = [(offset, {"message": text}) for offset, text in enumerate(["a", "b", "hit"])]
    query_context(cluster, "nearby", events, '|= "hit"')
    chunks = []
    with run_tcp_proxy(cluster.list_urls()[0], transform_request=lambda chunk: chunks.append(chunk) or chunk) as url:
        cluster.run_command("query", '{service="nearby"} |= "hit"', "-B", 1, "--url", url)
    assert b"start=2" in b"".join(chunks) and b"start=1677" not in b"".join(chunks)


def test_query_may_be_longer_than_a_request_line(cluster):
    cluster.run_command("insert", "--service", "listed", stdin=b'{"message":"found","order":1000000007}')
    selector = '{service="listed", order=~"%s"}' % "|".join(str(1_000_000_000 + index) for index in range(5100))
    assert cluster.run_command("query", selector, "--output", "raw").stdout == b"found\n"
    assert b",1]]" in cluster.run_command("query", f"sum(count_over_time({selector}[1h]))").stdout


def test_context_tells_a_parsed_match_from_a_line_with_its_message(cluster):
    events = [(0, {"message": "code=2", "host": host}) for host in "abcde"]
    actual = query_context(cluster, "parsed", events, '| logfmt | code = 2 | host = "c"')
    assert actual == [("code=2", "b", True), ("code=2", "c", False), ("code=2", "d", True)]


@pytest.mark.parametrize("stage", ["drop host", "keep service", 'label_format host="a"'])
def test_context_is_refused_if_a_stage_makes_a_match_equal_to_another_line(cluster, stage):
    service = stage.split()[0]
    events = [(0, {"message": "same", "host": host, "zone": "z"}) for host in "abcde"]
    actual = query_context(cluster, service, events, '| host = "c" | drop zone | label_format node="n"')
    assert actual == [("same", "b", True), ("same", "c", False), ("same", "d", True)]
    result = cluster.run_command("query", f'{{service="{service}"}} | host = "c" | {stage}', "-C", 1,
                                 expected_exit_code=None)
    assert result.returncode != 0 and b"have the same message" in result.stderr and not result.stdout


def test_context_prints_each_line_once_if_a_match_has_a_second_service(cluster):
    events = [(0, {"message": "a"}), (1, {"message": "hit 1"}),
              (2, {"message": "hit 2", "service_name": "second", "service": ["x", "y"]}), (3, {"message": "b"})]
    actual = query_context(cluster, "second", events, '|= "hit"')
    assert actual == [("a", None, True), ("hit 1", None, False), ("hit 2", None, False), ("b", None, True)]


def test_context_includes_lines_whose_labels_shadow_either_service_name(cluster):
    now_ns = time.time_ns()
    streams = [{"stream": {"service_name": "shadowed", "service": "other", "app": "shadowed"},
                "values": [[str(now_ns - 4), "hit 1"], [str(now_ns - 1), "b"]]},
               {"stream": {"service": "shadowed", "app": "shadowed"},
                "values": [[str(now_ns - 5), "a"], [str(now_ns - 3), "between"], [str(now_ns - 2), "hit 2"]]}]
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": streams}),
                         {"Content-Type": "application/json"})
    output = cluster.run_command("query", '{app="shadowed"} |= "hit"', "-C", 1).stdout
    assert [(line["message"], "_context" in line) for line in map(json.loads, output.splitlines())] == [
        ("a", True), ("hit 1", False), ("between", True), ("hit 2", False), ("b", True)]


def test_context_follows_the_stored_service_of_a_neighbour_with_a_service_label(cluster):
    now_ns = time.time_ns()
    shop, payments = {"service_name": "shop"}, {"service_name": "payments"}
    entries = [(payments, "ready"), *((shop | {"service": "payments"}, f"call {index}") for index in range(10)),
               (shop, "order failed"), (payments, "card declined")]
    streams = [{"stream": labels, "values": [[str(now_ns - 100 + index), message]]}
               for index, (labels, message) in enumerate(entries)]
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": streams}),
                         {"Content-Type": "application/json"})
    for expected in (["call 9", "order failed"], ["ready", "card declined"]):
        output = cluster.run_command("query", f'{{service=~"shop|payments"}} |= "{expected[1]}"', "-B", 1).stdout
        assert [json.loads(line)["message"] for line in output.splitlines()] == expected


@pytest.mark.parametrize("name", ["timestamp", "message"])
def test_context_is_refused_if_a_stage_drops_a_label_that_is_shown_as_raw(cluster, name):
    service, time_ns = f"raw-{name}", str(time.time_ns())
    stream = {"stream": {"service_name": service}, "values": [[time_ns, "same"], [time_ns, "same", {name: "b"}]]}
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": [stream]}),
                         {"Content-Type": "application/json"}).require_success()
    result = cluster.run_command("query", f'{{service="{service}"}} | {name}_raw="b" | drop {name}_raw', "-A", 1,
                                 expected_exit_code=2)
    assert b"keeps the labels" in result.stderr


def test_context_is_refused_if_a_stage_drops_a_service_name_field(cluster):
    events = [(0, {"message": "same", "service": "aliased", **fields}) for fields in ({}, {"service_name": "b"})]
    query_context(cluster, "aliased", events, '| service_name = "b"')
    result = cluster.run_command("query", '{service="aliased"} | service_name = "b" | drop service_name = "b"', "-A", 1,
                                 expected_exit_code=2)
    assert b"keeps the labels" in result.stderr


@pytest.mark.parametrize(("service", "other_fields"), [("folded", {"año": "1"}), ("folded-absent", {})])
def test_context_is_refused_if_a_stage_drops_a_label_by_its_folded_name(cluster, service, other_fields):
    events = [(0, {"message": "same", "host": "a", **fields}) for fields in (other_fields, {"año": "2"})]
    query_context(cluster, service, events, '| a_o = "2"')
    result = cluster.run_command("query", f'{{service="{service}"}} | a_o = "2" | drop a_o', "-A", 1,
                                 expected_exit_code=2)
    assert b"keeps the labels" in result.stderr


# It kills node-0, so it must be the last test.
def test_death_of_a_node_resets_an_unchunked_response(cluster):
    with socket.create_connection(("127.0.0.1", BASE_PORT), TIMEOUT_SECONDS) as connection:
        connection.sendall(f"GET {WIDE_QUERY_TARGET} HTTP/1.0\r\n\r\n".encode())
        assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
        cluster.send_signal(signal.SIGKILL, "node-0")
        with pytest.raises(ConnectionResetError):
            while connection.recv(MEBIBYTE):
                pass
