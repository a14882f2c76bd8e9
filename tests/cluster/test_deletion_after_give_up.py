"""A given-up machine returns with the only copy of lines that were deleted in its absence."""

import json

from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, OperatedCluster

BASE_PORT = 14500


def test_returning_block_that_a_deletion_covers_is_quarantined(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], ["--part-interval", "10ms"]) as cluster:
        cluster.insert_lines(1)
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/**/*.part")), "node-2 holds the first part")
        cluster.wait_until_settled()
        cluster.kill_processes("node-2")
        cluster.run_command("insert", stdin=make_lines("secret", 3))
        cluster.run_command("insert", "--tenant", "other", stdin=make_lines("secret", 2))
        cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
        cluster.erase_disks(*COORDINATORS, "node-1")
        cluster.start_processes(*COORDINATORS, "node-1", "node-2")
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--give-up", "node-0",
                                               expected_exit_code=None).returncode == 0, "the log is restored")
        cluster.run_command("admin", "delete", '{service="secret"}', "--yes")

        cluster.start_processes("node-0")
        wait_until(lambda: cluster.run_command("query", '{service="secret"}', "--tenant", "other").stdout,
                   "the block of the other tenant is appended")
        assert cluster.export_lines("secret") == []
        output = cluster.run_command("admin", "export-quarantine", "--tenant", "default",
                                     *cluster.directory.glob("node-0/quarantine/*.part")).stdout
        assert [json.loads(line)["index"] for line in output.splitlines()] == [0, 1, 2]
