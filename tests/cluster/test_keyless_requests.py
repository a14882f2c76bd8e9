"""Which equal requests without an Idempotency-Key are stored once."""

import http.client
import json
import signal
import socket
import threading
import time

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, send_request
from tcp_proxy import run_tcp_proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("keyless"), 16000) as running_cluster:
        yield running_cluster


def list_messages(cluster, service):
    return [line["message"] for line in cluster.export_lines(service)]


def test_small_batch_is_stored_again_after_a_lost_response(cluster):
    """Its retry equals a second event, so delivery is at least once."""
    target = "/api/v1/insert?service=unanswered"
    with (run_tcp_proxy(cluster.list_urls()[0], transform_response=lambda chunk: b"") as url,
          pytest.raises((OSError, http.client.HTTPException))):
        send_request("POST", url, target, b"once")
    assert list_messages(cluster, "unanswered") == ["once"]
    assert cluster.send_request("POST", target, b"once").status == 200
    assert list_messages(cluster, "unanswered") == ["once", "once"]


def test_equal_bodies_with_durations_are_both_stored(cluster):
    messages = [f"lap took 00:01:{10 + index}.25" for index in range(20)]
    for _ in range(2):
        cluster.send_request("POST", "/api/v1/insert", "\n".join(messages), service="laps")
    assert list_messages(cluster, "laps") == 2 * messages


@pytest.mark.parametrize(("service", "seconds"), [("clock", "02:37:36"), ("epoch", "1799375856")])
def test_equal_bodies_with_undated_times_in_messages_are_both_stored(cluster, service, seconds):
    """Such a time may be a duration or data, so it does not identify a retry."""
    messages = [f"{seconds}.{index:03} GET /" for index in range(1, 21)]
    timestamp = int(time.time()) - 10
    body = json.dumps([{"timestamp": timestamp, "message": message} for message in messages])
    for _ in range(2):
        cluster.send_request("POST", "/api/v1/insert", body, service=service).require_success()
    assert sorted(list_messages(cluster, service)) == sorted(2 * messages)


@pytest.mark.parametrize(("service", "endpoint", "parameters", "expected"), [
    ("indexed", "_doc", {}, ["open", "closed", "open"]),
    ("created", "_create", {}, ["open", "closed"]),
    ("typed", "_doc", {"op_type": "create"}, ["open", "closed"]),
])
def test_only_the_id_of_a_created_document_identifies_a_retry(cluster, service, endpoint, parameters, expected):
    for state in ("open", "closed", "open"):
        cluster.send_request("PUT", f"/{service}/{endpoint}/door", json.dumps({"message": state}), **parameters)
    assert list_messages(cluster, service) == expected


def test_attempts_that_were_abandoned_at_a_paused_node_are_not_stored(cluster):
    connections = [cluster.open_connection() for _ in range(20)]
    cluster.send_signal(signal.SIGSTOP, "node-0")
    try:
        for connection in connections:
            connection.request("POST", "/api/v1/insert?service=paused", "once")
        for connection in connections[:-1]:
            connection.close()
    finally:
        cluster.send_signal(signal.SIGCONT, "node-0")
    assert connections[-1].getresponse().status == 200
    connections[-1].close()
    assert list_messages(cluster, "paused") == ["once"]


def test_abandoned_attempts_are_not_stored_behind_a_tcp_proxy(cluster):
    target = "/api/v1/insert?service=proxied"
    forwarded_bodies = threading.Semaphore(0)

    def count_body(chunk):
        if chunk.endswith(b"once"):
            forwarded_bodies.release()
        return chunk

    with run_tcp_proxy(cluster.list_urls()[0], transform_request=count_body) as url:
        cluster.send_signal(signal.SIGSTOP, "node-0")
        try:
            for _ in range(5):
                connection = http.client.HTTPConnection(url.removeprefix("http://"))
                connection.request("POST", target, "once")
                connection.close()
                assert forwarded_bodies.acquire(timeout=TIMEOUT_SECONDS)
            time.sleep(1)  # The proxy forwards the last end of input.
        finally:
            cluster.send_signal(signal.SIGCONT, "node-0")
        cluster.wait_until_healthy()
        assert send_request("POST", url, target, b"once").status == 200
    assert list_messages(cluster, "proxied") == ["once"]


def test_attempt_that_is_abandoned_during_its_commit_passes_its_key_on_behind_a_tcp_proxy(cluster):
    target = "/api/v1/insert?service=interrupted"
    with run_tcp_proxy(cluster.list_urls()[0]) as url:
        cluster.send_signal(signal.SIGSTOP, "node-1", "node-2")
        try:
            with pytest.raises(OSError):
                send_request("POST", url, target, b"once", timeout=0.3)
            time.sleep(1)  # The node notices the disconnect.
        finally:
            cluster.send_signal(signal.SIGCONT, "node-1", "node-2")
        assert send_request("POST", url, target, b"once").status == 200
    assert list_messages(cluster, "interrupted") == ["once"]


@pytest.mark.parametrize(("service", "is_abandoned"), [("overtaken", True), ("half-closed", False)])
def test_equal_request_before_a_reset_is_a_retry_only_if_the_reset_comes(cluster, service, is_abandoned):
    target = f"/api/v1/insert?service={service}"
    first, second = cluster.open_connection(), cluster.open_connection()
    cluster.wait_until_healthy()
    cluster.send_signal(signal.SIGSTOP, "node-1", "node-2")
    try:
        first.request("POST", target, b"once")
        time.sleep(0.3)  # The node starts the insert.
        first.sock.shutdown(socket.SHUT_WR)
        assert first.sock.recv(1, socket.MSG_PEEK) == b"H"
        second.request("POST", target, b"once")
        time.sleep(0.05)  # The round trip of the reset.
        if is_abandoned:
            first.close()
            time.sleep(0.3)  # The node notices the reset.
    finally:
        cluster.send_signal(signal.SIGCONT, "node-1", "node-2")
    assert second.getresponse().status == 200
    assert is_abandoned or first.getresponse().status == 200
    first.close()
    second.close()
    assert list_messages(cluster, service) == ["once"] * (1 if is_abandoned else 2)
