"""A logcli tail resumes after its last line only if the node has ended its connection."""

import json
import time
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from web_socket_client import WebSocketClient

BASE_PORT = 15080
START_NS = (int(time.time()) - 60) * 10**9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("reconnection") / "cluster", BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms", "--body-timeout", "1s"]) as started_cluster:
        yield started_cluster


def insert_lines(cluster, service, offsets, padding=""):
    """Each line has the timestamp START_NS + offset, and starts with its offset."""
    body = "\n".join(json.dumps({"timestamp": START_NS + offset, "message": f"{offset} {padding}"})
                     for offset in offsets)
    wait_until(lambda: cluster.send_request("POST", "/api/v1/insert", body, service=service).status == 200,
               "the insert succeeds")


def open_tail(service, start_offset):
    return WebSocketClient(BASE_PORT, "/loki/api/v1/tail", {"User-Agent": "loki-logcli/3.0"},
                           query=f'{{service="{service}"}}', start=START_NS + start_offset)


def read_offsets(tail):
    streams = json.loads(tail.read_non_ping_message()[1])["streams"]
    return [int(value[1].split()[0]) for stream in streams for value in stream["values"]]


def read_first_message(service, start_offset):
    with open_tail(service, start_offset) as tail:
        return read_offsets(tail)


def read_record_file(cluster):
    try:
        return (cluster.directory / "node-0" / "tail_records").read_bytes()
    except FileNotFoundError:
        return b""


def start_node(cluster):
    cluster.run_cluster_command("start", "node-0")
    cluster.wait_until_healthy()


def test_restart_skips_only_the_recorded_line_of_an_interrupted_tail(cluster):
    services = ["resumed", "tied", "earlier", "shared", "quit"]
    for service in services:
        insert_lines(cluster, service, [1, 2, 2] if service == "tied" else [1, 2])
    assert read_first_message("quit", 0) == [1, 2]
    with (open_tail("resumed", 0) as resumed, open_tail("tied", 0) as tied, open_tail("earlier", 0) as earlier,
          open_tail("shared", 0) as first_shared, open_tail("shared", 0) as second_shared):
        for tail in (resumed, tied, earlier, first_shared, second_shared):
            assert read_offsets(tail)[-1] == 2
        cluster.run_cluster_command("stop", "node-0")
    start_node(cluster)
    for service in services:
        insert_lines(cluster, service, [3])
    assert {service: read_first_message(service, 1 if service == "earlier" else 2) for service in services} == {
        "resumed": [3], "tied": [2, 2, 3], "earlier": [1, 2, 3], "shared": [2, 3], "quit": [2, 3]}
    assert read_first_message("resumed", 2) == [2, 3]


@pytest.mark.parametrize(("is_damaged", "expected"), [(False, [3]), (True, [2, 3])])
def test_record_survives_a_kill_unless_it_is_damaged(cluster, is_damaged, expected):
    service = f"killed-{is_damaged}"
    insert_lines(cluster, service, [1, 2])
    time.sleep(0.5)  # Lets the node write the changes of earlier tests.
    previous_contents = read_record_file(cluster)
    with open_tail(service, 0) as tail:
        assert read_offsets(tail) == [1, 2]
        wait_until(lambda: read_record_file(cluster) not in (b"", previous_contents), "the record is written")
        cluster.kill_processes("node-0")
    if is_damaged:
        (cluster.directory / "node-0" / "tail_records").write_bytes(read_record_file(cluster)[:-1])
    start_node(cluster)
    insert_lines(cluster, service, [3])
    assert read_first_message(service, 2) == expected


def test_client_that_quits_gets_the_line_at_its_next_start(cluster):
    insert_lines(cluster, "closed", [1, 2])
    assert read_first_message("closed", 0) == [1, 2]
    insert_lines(cluster, "closed", [3])
    assert read_first_message("closed", 2) == [2, 3]


def test_second_tail_does_not_resume_from_an_open_one(cluster):
    insert_lines(cluster, "open", [1, 2])
    with open_tail("open", 0) as tail:
        assert read_offsets(tail) == [1, 2]
        assert read_first_message("open", 2) == [2]


def test_slow_reader_resumes_after_its_last_whole_message(cluster):
    insert_lines(cluster, "slow", [1, 2])
    with open_tail("slow", 0) as tail:
        assert read_offsets(tail) == [1, 2]
        insert_lines(cluster, "slow", [3], "x" * 20_000_000)  # More than the socket buffers take.
        # Only the node's end of the connection has its port as the local one. State 01 is ESTABLISHED.
        connection = f":{BASE_PORT:04X} 0100007F:{tail.connection.getsockname()[1]:04X} 01"
        wait_until(lambda: connection not in Path("/proc/net/tcp").read_text(), "the node closes the connection")
    assert read_first_message("slow", 2) == [3]
