"""The limits in docs/guarantees.md that concern clients. tests/simulation/guarantee_limits_test.cpp has the others."""

import json
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_bugs import expect_known_bug, known_bug
from local_cluster import TIMEOUT_SECONDS, LocalCluster, send_request
from tcp_proxy import run_tcp_proxy

BASE_PORT = 13600


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("limits"), BASE_PORT, ("--shards", 1),
                      ["--part-interval", "10ms", "--shutdown-delay", "0s"]) as running_cluster:
        yield running_cluster


def list_messages(cluster, service):
    return [line["message"] for line in cluster.export_lines(service)]


@known_bug("without a key, the retry of a line equals a second event")
def test_retry_without_a_key_is_stored_once(cluster):
    for _ in range(2):
        cluster.send_request("POST", "/api/v1/insert", b"line\n", service="keyless").require_success()
    messages = list_messages(cluster, "keyless")
    with expect_known_bug():
        assert messages == ["line"]


@known_bug("only the state directory records where the last batch of the shorter input ended")
def test_longer_input_under_the_same_key_is_stored_once_from_another_machine(cluster, tmp_path):
    arguments = ["insert", "--service", "longer", "--idempotency-key", "longer"]
    cluster.run_command(*arguments, stdin=b"one\n")
    cluster.run_command(*arguments, stdin=b"one\ntwo\n", expected_exit_code=None, XDG_STATE_HOME=str(tmp_path))
    messages = list_messages(cluster, "longer")
    with expect_known_bug():
        assert messages.count("one") == 1


@known_bug("a deletion through Loki's API has no scope, so it covers the lines that arrive while a proxy delays it")
def test_delayed_loki_deletion_spares_a_later_insert(cluster):
    now_s = int(time.time())
    target = "/loki/api/v1/delete?" + urllib.parse.urlencode(
        {"query": '{service="late"}', "start": now_s - 100, "end": now_s - 10})
    is_request_held, is_request_released = threading.Event(), threading.Event()

    def hold_request(chunk):
        is_request_held.set()
        is_request_released.wait(TIMEOUT_SECONDS)
        return chunk

    with run_tcp_proxy(cluster.list_urls()[0], hold_request) as url, ThreadPoolExecutor() as executor:
        deletion = executor.submit(send_request, "POST", url, target)
        assert is_request_held.wait(TIMEOUT_SECONDS)
        cluster.run_command("insert", stdin=json.dumps(
            {"timestamp": now_s - 50, "service": "late", "message": "line"}).encode())
        assert list_messages(cluster, "late") == ["line"]
        is_request_released.set()
        assert deletion.result().status == 204
    messages = list_messages(cluster, "late")
    with expect_known_bug():
        assert messages == ["line"]
