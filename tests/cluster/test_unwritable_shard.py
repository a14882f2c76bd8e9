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
