"""Two give-ups of which neither has seen the other, and the expiry after a give-up."""

import re
import time

import pytest

from local_cluster import send_request, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 13400
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s"]


def run_restore_log(cluster, *flags):
    return cluster.run_text_command("admin", "restore-log", *flags, check=False)


def give_up_node(cluster, absent_node, running_nodes=NODES, erased_nodes=()):
    """Restarts the cluster without `absent_node` on an empty store, and returns the new lineage."""
    cluster.kill_processes(*COORDINATORS, *running_nodes)
    cluster.erase_disks(*COORDINATORS, *erased_nodes)
    nodes = [node["name"] for node in cluster.list_processes("node") if node["name"] != absent_node]
    cluster.run_cluster_command("start", *COORDINATORS, *nodes)
    wait_until(lambda: run_restore_log(cluster, "--give-up", absent_node).returncode == 0, "the log is restored")
    return cluster.get_status()["lineage"]


@pytest.mark.parametrize("keeps_first", [False, True])
def test_operator_chooses_between_incomparable_give_ups(tmp_path, keeps_first):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        cluster.insert_lines(1)
        cluster.wait_until_settled()
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/0/*.part")), "node-2 holds the first part")
        first_id = give_up_node(cluster, "node-2")
        cluster.insert_lines(1)
        second_id = give_up_node(cluster, "node-0", running_nodes=["node-0", "node-1"], erased_nodes=["node-1"])
        cluster.insert_lines(1)

        cluster.run_cluster_command("start", "node-0")
        wait_until(lambda: f"--keep-lineage {second_id}" in str(cluster.get_status()["problems"]),
                   "status asks for a choice")
        response = send_request("GET", cluster.list_urls()[0], '/api/v1/query?query={service="operated"}')
        assert response.status == 503
        assert send_request("GET", cluster.list_urls()[0], "/ready").status == 503
        refusal = run_restore_log(cluster, "--allow-data-loss")
        assert refusal.returncode != 0
        assert sorted(re.findall(r"lineage ([0-9a-f]{16}) is on", refusal.stderr)) == sorted([first_id, second_id])
        assert f"lineage {second_id} is on node-1, node-2, the store" in refusal.stderr
        assert "16 hexadecimal digits" in run_restore_log(cluster, "--keep-lineage", "xyz").stderr

        cluster.run_text_command("admin", "restore-log", "--keep-lineage", first_id if keeps_first else second_id)
        cluster.wait_until_settled()
        wait_until(lambda: len(cluster.export_lines("operated")) == 30, "the other history's lines are appended")
        cluster.check_lines()
        late_choice = run_restore_log(cluster, "--keep-lineage", second_id if keeps_first else first_id)
        assert "cannot be kept" in late_choice.stderr


def test_removed_node_logs_the_command_that_recovers_its_history(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1, "--nodes", 4), NODE_FLAGS) as cluster:
        cluster.insert_lines(1)
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/0/*.part")), "node-2 holds the first part")
        give_up_node(cluster, "node-2")
        cluster.insert_lines(1)
        second_id = give_up_node(cluster, "node-0", running_nodes=["node-0", "node-1", "node-3"],
                                 erased_nodes=["node-1", "node-3"])
        cluster.run_text_command("admin", "replace-node", "node-0", "node-3")
        cluster.wait_until_settled()
        cluster.run_text_command("admin", "remove-node", "node-0")
        cluster.run_cluster_command("start", "node-0")

        wait_until(lambda: f"--keep-lineage {second_id} --url" in cluster.read_log("node-0"), "node-0 logs the command")
        cluster.run_text_command("admin", "restore-log", "--keep-lineage", second_id, "--url", cluster.list_urls()[0])
        wait_until(lambda: len(cluster.export_lines("operated")) == 20, "the other history's lines are appended")
        cluster.check_lines()


def test_give_up_suspends_the_expiry_until_the_retention_is_confirmed(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        cluster.wait_until_settled(lambda status: status["retention_seconds"])
        cluster.run_text_command("admin", "set-retention", "2s", "--yes")
        give_up_node(cluster, "node-2")
        cluster.insert_lines(1)
        time.sleep(6)
        cluster.check_lines()
        assert any("set-retention" in problem for problem in cluster.get_status()["problems"])
        assert b"wintrail_expiry_suspended 1" in send_request("GET", cluster.list_urls()[0], "/metrics").body

        assert cluster.run_text_command("admin", "set-retention", "2s", check=False).returncode != 0
        confirmation = cluster.run_text_command("admin", "set-retention", "2s", "--yes")
        assert "Resuming the expiry with a retention of 2s deletes 10 lines" in confirmation.stdout
        wait_until(lambda: not cluster.export_lines("operated"), "the lines expire")
        assert not cluster.get_status()["expiry_suspended"]
