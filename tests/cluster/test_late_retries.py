"""Retries that outlast the deduplication window, with and without their age."""

import math
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from local_cluster import LocalCluster

WINDOW_SECONDS = 4
NODE_FLAGS = ["--deduplication-time", f"{WINDOW_SECONDS}s", "--deduplication-blocks", "2", "--part-interval", "10ms"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("late"), 17460, ["--shards", "1"], NODE_FLAGS) as running_cluster:
        yield running_cluster


def make_token_header(cluster):
    return {"Authorization": "Bearer " + cluster.read_token("admin")} if cluster.is_secure() else {}


def send_batch(cluster, service, age=None, name="node-0"):
    headers = {"Idempotency-Key": "key"} | ({} if age is None else {"Wintrail-Retry-Age": str(age)})
    return cluster.send_request("POST", "/api/v1/insert", b"line", headers | make_token_header(cluster), name,
                                service=service)


def advance_window(cluster, seconds, retry=lambda: None):
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        cluster.send_request("POST", "/api/v1/insert", b"filler", make_token_header(cluster)).require_success()
        retry()
        time.sleep(0.2)


def test_continued_retries_are_stored_once(cluster):
    advance_window(cluster, 2 * WINDOW_SECONDS, lambda: send_batch(cluster, "continued").require_success())
    assert len(cluster.export_lines("continued")) == 1


def test_late_retry_is_refused_only_with_its_age(cluster):
    start_time = time.monotonic()
    send_batch(cluster, "late").require_success()
    advance_window(cluster, WINDOW_SECONDS + 2)
    response = send_batch(cluster, "late", math.ceil(time.monotonic() - start_time))
    error = response.parse_json().get("error", {})
    assert (response.status, error.get("code"), error.get("outcome")) == (409, "retry_too_old", "unknown")
    assert len(cluster.export_lines("late")) == 1
    send_batch(cluster, "young", 1).require_success()
    send_batch(cluster, "late").require_success()
    assert len(cluster.export_lines("late")) == 2


def start_upload(cluster, service):
    """Sends the headers of send_batch, and returns once the node waits for the body."""
    connection = cluster.open_connection("node-2")
    connection.putrequest("POST", f"/api/v1/insert?service={service}")
    for name, value in {"Idempotency-Key": "key", "Content-Length": "4", "Expect": "100-continue"}.items():
        connection.putheader(name, value)
    connection.endheaders()
    assert connection.sock.recv(100, socket.MSG_PEEK).startswith(b"HTTP/1.1 100")
    return connection


def test_slow_upload_is_stored(cluster):
    with closing(start_upload(cluster, "slow")) as connection:
        advance_window(cluster, WINDOW_SECONDS)
        connection.send(b"line")
        assert connection.getresponse().status == 200
    assert len(cluster.export_lines("slow")) == 1


def test_request_that_waited_at_a_paused_node_stores_no_second_copy(cluster):
    upload = start_upload(cluster, "paused")
    connection = cluster.open_connection("node-2")
    cluster.send_signal(signal.SIGSTOP, "node-2")
    try:
        connection.request("POST", "/api/v1/insert?service=paused", b"line", {"Idempotency-Key": "key"})
        upload.send(b"line")
        send_batch(cluster, "paused").require_success()
        advance_window(cluster, WINDOW_SECONDS + 2)
    finally:
        cluster.send_signal(signal.SIGCONT, "node-2")
    assert connection.getresponse().status == 503
    assert upload.getresponse().status == 503
    connection.close()
    upload.close()
    assert len(cluster.export_lines("paused")) == 1


def test_request_whose_tls_handshake_waited_at_a_paused_node_stores_no_second_copy(tmp_path):
    with (LocalCluster(tmp_path, 17480, ["--secure", "--shards", "1"], NODE_FLAGS) as cluster,
          ThreadPoolExecutor() as executor):
        cluster.send_signal(signal.SIGSTOP, "node-2")
        try:
            first_attempt = executor.submit(send_batch, cluster, "handshake", name="node-2")
            send_batch(cluster, "handshake").require_success()
            advance_window(cluster, WINDOW_SECONDS + 2)
        finally:
            cluster.send_signal(signal.SIGCONT, "node-2")
        assert first_attempt.result().status == 503
        response = cluster.send_request("GET", "/loki/api/v1/query_range", headers=make_token_header(cluster),
                                        query='{service="handshake"}')
        assert [len(stream["values"]) for stream in response.parse_json()["data"]["result"]] == [1]


@pytest.mark.parametrize("age", ["-1", "1.5", "1h", "4294967296", "Sun, 10 Jan 2027 03:00:00 GMT"])
def test_invalid_age_is_named(cluster, age):
    response = send_batch(cluster, "invalid", age)
    assert response.status == 400
    assert b"Wintrail-Retry-Age must be a whole number of seconds" in response.body
