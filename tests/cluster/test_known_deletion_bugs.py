"""A disk returns to a shard that `restore-log --allow-data-loss` has restarted empty."""

import math

from harness import poll_until
from known_bugs import expect_known_bug, known_bug
from local_cluster import make_lines, wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 30040
NODE_FLAGS = ["--part-interval", "10ms", "--log-retention-entries", "8", "--shutdown-delay", "0s"]


@known_bug("an empty restart discards the shard's deletions, so a returning disk appends the deleted lines")
def test_deleted_lines_stay_deleted_after_an_empty_restart(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        def read_lines(service):
            """Returns the output of the query, which is empty if it fails."""
            return cluster.run_command("query", f'{{service="{service}"}}', "--all", expected_exit_code=None).stdout

        def get_replica(name):
            return cluster.send_request("GET", "/api/v1/shards/0", name=name).parse_json()

        cluster.wait_until_settled()
        cluster.run_command("admin", "merges", "pause")
        cluster.run_command("insert", stdin=make_lines("secret", 3))
        # These appends trim the store's log, so that an erased replica cannot follow it from the start.
        cluster.insert_lines(30)
        position = max(get_replica(name)["position"] for name in NODES)
        wait_until(lambda: (replica := get_replica("node-2"))["position"] >= position
                   and replica["pending_parts"] == 0, "node-2 holds every entry and part")
        cluster.kill_processes("node-2")
        cluster.run_command("admin", "delete", '{service="secret"}', "--yes")
        assert cluster.export_lines("secret") == []

        cluster.kill_processes("node-0", "node-1")
        cluster.erase_disks("node-0", "node-1")
        cluster.start_processes("node-0", "node-1")
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--allow-data-loss",
                                               expected_exit_code=None).returncode == 0, "the shard restarts empty")
        cluster.start_processes("node-2")
        wait_until(lambda: read_lines("operated"), "node-2 appends its blocks")
        return_seconds = poll_until(lambda: read_lines("secret"), 20, 0.1)
        with expect_known_bug():
            assert return_seconds == math.inf, "a query returned the deleted lines"
