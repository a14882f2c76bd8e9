"""Nodes get the cluster map from each other while the store cannot distribute it."""

from local_cluster import wait_until
from operated_cluster import COORDINATORS, OperatedCluster

BASE_PORT = 14100


def test_node_with_an_old_map_adopts_the_newer_one_without_the_store(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        map_path = cluster.directory / "node-0" / "cluster_map"
        wait_until(map_path.exists, "node-0 has saved its map")
        cluster.kill_processes("node-0")
        cluster.send_request("POST", "/api/v1/admin/merges/pause", name="node-1").require_success()
        cluster.kill_processes(*COORDINATORS)
        cluster.run_cluster_command("start", "node-0")
        wait_until(lambda: cluster.send_request("GET", "/api/v1/status").parse_json().get("merges_paused"),
                   "node-0 has the newer map")
