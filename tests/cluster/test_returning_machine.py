"""A machine or a file returns after restore-log has given it up."""

import json

from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 13100
NODE_FLAGS = ["--part-interval", "10ms", "--log-retention-entries", "8", "--shutdown-delay", "0s"]


def test_fork_with_alias_rows_is_recovered(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        def insert_lines(count):
            for _ in range(count):
                cluster.messages.append(f"line {len(cluster.messages)}")
                line = {"service": "operated", "service_name": "alias", "message": cluster.messages[-1]}
                cluster.run_text_command("insert", stdin=json.dumps(line))

        insert_lines(1)
        wait_until(lambda: all(list(cluster.directory.glob(f"{node}/shards/0/*.part")) for node in NODES),
                   "every node holds the first part")
        cluster.wait_until_settled()
        running_nodes = NODES
        for survivor, absent_node, line_count in [("node-0", "node-2", 3), ("node-2", "node-0", 30)]:
            cluster.kill_processes(*COORDINATORS, *running_nodes)
            cluster.erase_disks(*COORDINATORS, "node-1")
            running_nodes = ["node-1", survivor]
            cluster.run_cluster_command("start", *COORDINATORS, *running_nodes)
            wait_until(lambda: cluster.run_text_command("admin", "restore-log", "--give-up", absent_node,
                                                        check=False).returncode == 0, "the log is restored")
            insert_lines(line_count)
        lineage = cluster.get_status()["lineage"]
        cluster.run_cluster_command("start", "node-0")
        wait_until(lambda: "--keep-lineage" in str(cluster.get_status()["problems"]), "status asks for a choice")
        cluster.run_text_command("admin", "restore-log", "--keep-lineage", lineage)
        wait_until(lambda: len(cluster.export_lines("operated")) >= len(cluster.messages), "the fork is recovered")
        cluster.check_lines()


def test_position_that_a_restore_invalidated_gets_log_diverged(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS)
        cluster.erase_disks(*COORDINATORS)
        cluster.run_cluster_command("start", *COORDINATORS)
        wait_until(lambda: cluster.run_text_command("admin", "restore-log", check=False).returncode == 0,
                   "the log is restored")
        cluster.insert_lines(1)
        cluster.wait_until_settled()
        response = cluster.send_request("GET", "/api/v1/query", query="{}", min_positions="0:500")
        assert response.status == 503
        assert b'"log_diverged"' in response.body


def test_shard_answers_after_consent_to_the_loss_of_a_part(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS, *NODES)
        saved_files = {path: path.read_bytes() for path in cluster.directory.glob("node-*/shards/0/*.part")}
        for path in saved_files:
            path.unlink()
        cluster.erase_disks(*COORDINATORS)
        cluster.run_cluster_command("start", *COORDINATORS, *NODES)
        wait_until(lambda: cluster.run_text_command("admin", "restore-log", "--allow-data-loss",
                                                    check=False).returncode == 0, "the log is restored")
        wait_until(lambda: cluster.send_request("GET", "/ready").status == 200, "node-0 is ready")
        wait_until(lambda: cluster.send_request("GET", "/api/v1/query", query='{service="operated"}').status == 200,
                   "the shard answers")
        cluster.insert_lines(12)
        assert len(cluster.export_lines("operated")) == 120

        cluster.kill_processes(*NODES)
        for path, contents in saved_files.items():
            path.write_bytes(contents)
        cluster.run_cluster_command("start", *NODES)
        wait_until(lambda: len(cluster.run_text_command("query", '{service="operated"}', "--all",
                                                        check=False).stdout.splitlines()) >= 130,
                   "the returned part is appended")
        cluster.check_lines()
