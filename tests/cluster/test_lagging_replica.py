"""A replica that is active but has yet to fetch parts does not count as complete."""

import os
import subprocess
import threading
import time

import pytest
from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster
from tcp_proxy import run_tcp_proxy

BASE_PORT = 14440
LARGE_BATCH_LINE_COUNT = 20_000
SMALL_BATCH_COUNT = 25


def get_replica(cluster, name):
    return next(replica for replica in cluster.get_status()["shards"][0]["replicas"] if replica["node"] == name)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """node-0, the shard's first replica, needs minutes to fetch the part that it has missed."""
    node_flags = ["--part-interval", "20ms", "--send-bandwidth", "1kB", "--shutdown-delay", "0s"]
    with OperatedCluster(tmp_path_factory.mktemp("lagging"), BASE_PORT, ["--shards", 1], node_flags) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.wait_until_healthy()
        cluster.run_command("admin", "merges", "pause")
        cluster.kill_processes("node-0")
        cluster.run_command("insert", stdin=os.urandom(100 * LARGE_BATCH_LINE_COUNT).hex("\n", 100).encode())
        # Parts near the head of the log are exempt from --send-bandwidth.
        for _ in range(SMALL_BATCH_COUNT):
            cluster.run_command("insert", stdin=b"line")
        cluster.start_processes("node-0")
        wait_until(lambda: get_replica(cluster, "node-0")["state"] == "active", "node-0 has the current log")
        assert cluster.get_status()["shards"][0]["placement"] == NODES
        yield cluster
        assert get_replica(cluster, "node-0")["pending_parts"] > 0


def test_status_is_degraded_and_names_the_replica(cluster):
    wait_until(lambda: not any(node["unreachable_peers"] for node in cluster.get_status()["nodes"]), "all links work")
    assert b"node-0 is catching up" in cluster.run_command("status", expected_exit_code=5).stdout


def test_retention_preview_counts_the_lines_that_it_lacks(cluster):
    time.sleep(2)
    response = cluster.send_request("POST", "/api/v1/admin/set-retention", retention="1s", dry_run="true")
    assert response.parse_json()["expired_lines"] == LARGE_BATCH_LINE_COUNT + SMALL_BATCH_COUNT


def test_complete_replica_does_not_move(cluster):
    cluster.run_command("admin", "replace-node", "node-1", "node-3")
    assert cluster.get_status()["shards"][0]["placement"] == NODES


def test_replica_without_the_store_may_have_an_old_log(tmp_path):
    is_cut = threading.Event()

    def forward_bytes(chunk):
        return None if is_cut.is_set() else chunk

    with OperatedCluster(tmp_path / "cluster", BASE_PORT + 20, ["--shards", 1], ["--shutdown-delay", "0s"]) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.kill_processes("node-0")
        with run_tcp_proxy(cluster.get_process("coordinator-0")["url"], forward_bytes, forward_bytes) as store_url, \
                cluster.start_command("node", "--config", cluster.get_process("node-0")["config_file"],
                                      "--store-endpoints", store_url, stderr=subprocess.DEVNULL) as process:
            try:
                cluster.wait_until_healthy()
                is_cut.set()
                wait_until(lambda: "no quorum" in get_replica(cluster, "node-0").get("problem", ""), "node-0 notices")
                cluster.send_request("POST", "/api/v1/admin/replace-node", name="node-3", old="node-1",
                                     new="node-3").require_success()
                placement = cluster.send_request("GET", "/api/v1/status", name="node-3").parse_json()["shards"][0][
                    "placement"]
                cluster.kill_processes("node-1", "node-2")
                preview = cluster.send_request("POST", "/api/v1/admin/set-retention", name="node-3", retention="1s",
                                               dry_run="true").parse_json()
                assert (placement, preview["unknown_shards"]) == (NODES, 1)
            finally:
                process.kill()
