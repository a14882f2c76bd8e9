"""A node at its open file limit."""

import itertools
import json
import os
import resource
import socket
from contextlib import ExitStack

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 12080
NODES = ["node-0", "node-1", "node-2"]
FILE_LIMIT = 1024


def count_lines(cluster, index):
    response = cluster.send_request("GET", "/api/v1/query", query=f'{{}} != "absent-{index}"', limit=10000)
    return len(json.loads(response.body)["lines"]) if response.status == 200 else response.body


@pytest.fixture
def cluster(tmp_path):
    flags = ["--part-interval", "10ms", "--threads", "4"]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 12], flags) as local_cluster:
        yield local_cluster


def restart_with_file_limit(cluster):
    cluster.run_cluster_command("stop", *NODES)
    start = cluster.start_command("cluster", "start", "--data-dir", cluster.directory, *NODES,
                                  preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT,) * 2))
    assert start.wait() == 0
    cluster.wait_until_healthy()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def test_silent_connections_to_the_peer_port_leave_descriptors_for_inserts(cluster):
    restart_with_file_limit(cluster)
    with ExitStack() as connections:
        for index in range(len(NODES)):
            for _ in range(FILE_LIMIT + 100):
                connections.enter_context(socket.create_connection(("127.0.0.1", BASE_PORT + len(NODES) + index)))
        cluster.run_command("insert", stdin=make_lines("api", 1))
    assert not any("Too many open files" in cluster.read_log(name) for name in NODES)


def test_connections_within_the_limit_leave_descriptors_for_queries(cluster):
    restart_with_file_limit(cluster)
    assert cluster.send_request("POST", "/api/v1/admin/merges/pause").status == 200
    body = b"".join(make_lines(f"service-{index}", 1) for index in range(40))
    for batch in range(240):
        assert cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": str(batch)}).status == 200
    # Without connections, parts borrow their descriptors. A node has under 200 otherwise.
    pids = [process["pid"] for process in cluster.list_processes("node")]
    indexes = itertools.count(4)
    wait_until(lambda: count_lines(cluster, next(indexes)) == 9600 and
               max(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids) > FILE_LIMIT // 4, "a node keeps its parts open")
    with ExitStack() as connections:
        for index in range(len(NODES)):
            for _ in range(FILE_LIMIT * 3 // 4 - 8):
                connections.enter_context(socket.create_connection(("127.0.0.1", BASE_PORT + index)))
        assert [count_lines(cluster, index) for index in range(4)] == [9600] * 4


def test_shortage_of_descriptors_is_not_taken_for_damage(cluster):
    cluster.run_command("insert", stdin=make_lines("api", 10))
    connection = cluster.open_connection()
    connection.request("GET", "/ready")
    connection.getresponse().read()
    limits = {process["pid"]: resource.prlimit(process["pid"], resource.RLIMIT_NOFILE)
              for process in cluster.list_processes("node")}
    for pid, (_, hard_limit) in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard_limit))
    connection.request("GET", "/api/v1/query?query=%7B%7D")
    response = connection.getresponse()
    assert response.status == 503, response.read()
    for pid, limit in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    wait_until(lambda: count_lines(cluster, 0) == 10, "the lines are served again")
    assert not any("is damaged" in cluster.read_log(name) for name in NODES)
