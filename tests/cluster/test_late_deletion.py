"""A deletion that runs late deletes no line that was acknowledged after it was confirmed or abandoned."""

import os
import signal
import socket
import subprocess
import time
from contextlib import closing
from urllib.parse import urlencode

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, wait_until

BASE_PORT = 15000
DELETE_PATH = "/api/v1/admin/delete"
LOKI_DELETE_PATH = "/loki/api/v1/delete"
FORM_HEADERS = {"Content-Type": "application/x-www-form-urlencoded"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("late-deletion") / "cluster", BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as started_cluster:
        yield started_cluster


def insert_lines(cluster, service, count, first_index=0):
    assert cluster.send_request("POST", "/api/v1/insert", make_lines(service, count, first_index)).status == 200


def list_indexes(cluster, service):
    return sorted(int(line["index"]) for line in cluster.export_lines(service))


def make_form(cluster, path, service):
    """The native form has no `end`, so that only its scope protects later lines."""
    form = {"query": f'{{service="{service}"}}'}
    if path == LOKI_DELETE_PATH:
        return form | {"start": 1700000000, "end": time.time_ns()}
    return form | {"scope": cluster.send_request("POST", path, dry_run="true", **form).parse_json()["scope"]}


def test_line_that_arrives_during_the_confirmation_prompt_stays(cluster):
    insert_lines(cluster, "prompt", 3)
    terminal, command_input = os.openpty()
    with cluster.start_command("admin", "delete", '{service="prompt"}', stdin=command_input,
                               stdout=subprocess.PIPE) as command:
        try:
            assert command.stdout.readline().startswith(b"3 lines")
            insert_lines(cluster, "prompt", 2, 3)
            os.write(terminal, b"y\n")
            assert command.wait(TIMEOUT_SECONDS) == 0
        finally:
            command.kill()
            os.close(terminal)
            os.close(command_input)
    assert list_indexes(cluster, "prompt") == [3, 4]


@pytest.mark.parametrize("path", [DELETE_PATH, LOKI_DELETE_PATH])
def test_request_whose_input_has_ended_does_not_start(cluster, path):
    service = path.split("/")[1]
    insert_lines(cluster, service, 2)
    form = make_form(cluster, path, service)
    with closing(cluster.open_connection("node-2")) as connection:
        cluster.send_signal(signal.SIGSTOP, "node-2")
        try:
            connection.request("POST", path, urlencode(form), FORM_HEADERS)
            # Unlike a close, this causes no reset, like a client at the end of a slow link.
            connection.sock.shutdown(socket.SHUT_WR)
            cluster.run_command("insert", stdin=make_lines(service, 2, 2))
        finally:
            cluster.send_signal(signal.SIGCONT, "node-2")
        assert connection.getresponse().status == 400
    cluster.wait_until_healthy()
    assert list_indexes(cluster, service) == [0, 1, 2, 3]
    assert cluster.send_request("POST", path, **form).status in (200, 204)
    assert list_indexes(cluster, service) == [2, 3]


@pytest.mark.parametrize("path", [DELETE_PATH, LOKI_DELETE_PATH])
def test_request_that_runs_after_its_repetition_deletes_no_later_line(cluster, path):
    service = "paused-" + path.split("/")[1]
    insert_lines(cluster, service, 5)
    form = make_form(cluster, path, service)
    # The connection stays open, like that of a proxy whose client has timed out.
    with closing(cluster.open_connection("node-2")) as connection:
        cluster.send_signal(signal.SIGSTOP, "node-2")
        try:
            connection.request("POST", path, urlencode(form), FORM_HEADERS)
            assert cluster.send_request("POST", path, **form).status in (200, 204)
            for index in range(5, 25):
                insert_lines(cluster, service, 1, index)
        finally:
            cluster.send_signal(signal.SIGCONT, "node-2")
        late_status = connection.getresponse().status
    cluster.wait_until_healthy()
    # A node that has just resumed may be unavailable, and the request must run to prove anything.
    if late_status == 503:
        late_status = cluster.send_request("POST", path, name="node-2", **form).status
    assert late_status in (200, 204)
    assert list_indexes(cluster, service) == list(range(5, 25))


def test_pending_work_names_the_first_replica_while_it_is_down(cluster):
    def list_deletions():
        return cluster.send_request("GET", "/api/v1/admin/deletions", name=gateway).parse_json().get("deletions", [])

    insert_lines(cluster, "pending", 2)
    first_replica, gateway, _ = cluster.get_status()["shards"][0]["placement"]
    cluster.kill_processes(first_replica)
    try:
        cluster.run_command("admin", "delete", '{service="pending"}', "--yes")
        wait_until(lambda: any(first_replica in deletion["pending_work"] for deletion in list_deletions()[-1:]),
                   "pending_work names the node")
    finally:
        cluster.run_cluster_command("start", first_replica)
        cluster.wait_until_healthy()


def test_pending_work_names_the_first_replica_while_it_cannot_reach_the_store(cluster):
    def get_pending_work():
        response = cluster.send_request("GET", "/api/v1/admin/deletions", name=gateway).parse_json()
        return "".join(deletion["pending_work"] for deletion in response.get("deletions", [])[-1:])

    insert_lines(cluster, "isolated", 2)
    first_replica, gateway, _ = cluster.get_status()["shards"][0]["placement"]
    cluster.kill_processes(first_replica)
    with cluster.start_command("node", "--config", cluster.get_process(first_replica)["config_file"],
                               "--store-endpoints", f"http://127.0.0.1:{BASE_PORT + 19}") as node:
        try:
            cluster.run_command("admin", "delete", '{service="isolated"}', "--yes",
                                "--url", cluster.get_process(gateway)["url"])
            wait_until(lambda: first_replica in (work := get_pending_work()) and "store" in work, "the cause is named")
        finally:
            node.kill()
    cluster.run_cluster_command("start", first_replica)
    cluster.wait_until_healthy()


def test_repeated_request_keeps_the_scope_of_its_dry_run(cluster):
    query = '{service="repeated"}'
    insert_lines(cluster, "repeated", 3)
    scope = cluster.send_request("POST", DELETE_PATH, query=query, dry_run="true").parse_json()["scope"]
    cluster.run_command("admin", "add-shards", "--total", 2, "--shards-per-group", 2)
    for index in range(3, 11):
        insert_lines(cluster, "repeated", 1, index)
        assert cluster.send_request("POST", DELETE_PATH, query=query, scope=scope).status == 200
    assert cluster.send_request("POST", DELETE_PATH, query=query, scope=scope[:-2]).status == 400
    assert list_indexes(cluster, "repeated") == list(range(3, 11))
