"""What restore-log and branch recovery cannot repair."""

from known_bugs import expect_known_bug, known_bug
from local_cluster import wait_until
from operated_cluster import COORDINATORS, OperatedCluster

BASE_PORT = 13080
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s"]


def restore_log(cluster, *flags):
    wait_until(lambda: cluster.run_text_command("admin", "restore-log", *flags, check=False).returncode == 0,
               "the log is restored")


@known_bug("a returning machine's blocks are quarantined if the routing has changed since they were written")
def test_returning_blocks_are_appended_after_a_routing_change(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        cluster.insert_lines(1)
        cluster.wait_until_settled()
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/0/*.part")), "node-2 holds the first part")
        cluster.kill_processes("node-2")
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
        cluster.erase_disks(*COORDINATORS, "node-1")
        cluster.run_cluster_command("start", *COORDINATORS, "node-1", "node-2")
        restore_log(cluster, "--give-up", "node-0")
        cluster.run_text_command("admin", "add-shards", "--total", 2)
        # The key lookup of this batch makes shard 0 log its fence.
        cluster.insert_lines(1)
        cluster.run_cluster_command("start", "node-0")

        def count_lines():
            return len(cluster.export_lines("operated"))

        wait_until(lambda: count_lines() == 30 or list(cluster.directory.glob("node-0/quarantine/*.part")),
                   "node-0 has handled its block")
        with expect_known_bug():
            cluster.check_lines()
