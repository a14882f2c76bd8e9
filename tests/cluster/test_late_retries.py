"""Retries that outlast the deduplication window, with and without their age."""

import math
import signal
import time

import pytest
from local_cluster import LocalCluster

WINDOW_SECONDS = 4
NODE_FLAGS = ["--deduplication-time", f"{WINDOW_SECONDS}s", "--deduplication-blocks", "2", "--part-interval", "10ms"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("late"), 17460, ["--shards", "1"], NODE_FLAGS) as running_cluster:
        yield running_cluster


def send_batch(cluster, service, age=None):
    headers = {"Idempotency-Key": "key"} | ({} if age is None else {"Wintrail-Retry-Age": str(age)})
    return cluster.send_request("POST", "/api/v1/insert", b"line", headers, service=service)


def advance_window(cluster, seconds, retry=lambda: None):
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        cluster.send_request("POST", "/api/v1/insert", b"filler").require_success()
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


def test_request_that_waited_at_a_paused_node_stores_no_second_copy(cluster):
    connection = cluster.open_connection("node-2")
    cluster.send_signal(signal.SIGSTOP, "node-2")
    try:
        connection.request("POST", "/api/v1/insert?service=paused", b"line", {"Idempotency-Key": "key"})
        send_batch(cluster, "paused").require_success()
        advance_window(cluster, WINDOW_SECONDS + 2)
    finally:
        cluster.send_signal(signal.SIGCONT, "node-2")
    assert connection.getresponse().status == 503
    connection.close()
    assert len(cluster.export_lines("paused")) == 1


@pytest.mark.parametrize("age", ["-1", "1.5", "1h", "4294967296", "Sun, 10 Jan 2027 03:00:00 GMT"])
def test_invalid_age_is_named(cluster, age):
    response = send_batch(cluster, "invalid", age)
    assert response.status == 400
    assert b"Wintrail-Retry-Age must be a whole number of seconds" in response.body
