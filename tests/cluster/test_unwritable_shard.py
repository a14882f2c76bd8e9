"""A shard directory that refuses writes on a disk that otherwise works."""

import os
import subprocess
from contextlib import ExitStack, contextmanager

import pytest
from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 5640


@contextmanager
def mount_shard_read_only(cluster, name):
    """Files that are already open, such as the local log, stay writable."""
    (directory,) = cluster.directory.glob(f"{name}/shards/*")
    subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_drain_of_an_unwritable_replica_does_not_wait_for_an_unwritable_peer(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster, ExitStack() as mounts:
        def get_shard():
            return cluster.get_status()["shards"][0]

        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.wait_until_healthy()
        mounts.enter_context(mount_shard_read_only(cluster, "node-2"))
        cluster.insert_lines()
        wait_until(lambda: get_shard()["replicas"][2].get("catching_up"), "node-2 lags")
        mounts.enter_context(mount_shard_read_only(cluster, "node-1"))
        cluster.check_inserts_are_refused()
        assert get_shard()["placement"] == NODES

        cluster.run_command("admin", "drain", "node-1")
        wait_until(lambda: cluster.send_request("POST", "/api/v1/insert", b"line\n").status == 200, "inserts resume")
        assert get_shard()["placement"] == ["node-0", "node-3", "node-2"]
        cluster.check_lines()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_drain_beside_two_unwritable_logs_waits_until_one_is_writable(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT + 20, ["--shards", 1]) as cluster, ExitStack() as mounts:
        def get_shard():
            return cluster.get_status()["shards"][0]

        def restart_read_only(index):
            mounts.enter_context(mount_shard_read_only(cluster, NODES[index]))
            cluster.kill_processes(NODES[index])
            cluster.run_cluster_command("start", NODES[index])
            wait_until(lambda: get_shard()["replicas"][index]["state"] == "active"
                       and "Read-only" in get_shard()["replicas"][index]["problem"], "the local log fails")

        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.wait_until_healthy()
        restart_read_only(2)
        cluster.insert_lines()
        wait_until(lambda: get_shard()["replicas"][2].get("catching_up"), "node-2 lags")
        restart_read_only(1)

        cluster.run_command("admin", "drain", "node-1")
        # Its retries outlast the observer's round that the drain starts.
        cluster.check_inserts_are_refused()
        assert get_shard()["placement"] == NODES
        cluster.kill_processes("node-0")
        cluster.check_lines()

        cluster.run_cluster_command("start", "node-0")
        mounts.close()
        wait_until(lambda: get_shard()["placement"] != NODES and not get_shard()["retiring"], "the move finishes")
        cluster.check_lines()
