"""Replicas that were paused while the store has no quorum."""

import signal
import time

from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 12100
NODES = ["node-0", "node-1", "node-2"]


def test_queries_resume_after_a_pause_of_every_replica(tmp_path):
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        def get_query_status():
            return cluster.send_request("GET", "/api/v1/query", query="{}").status

        cluster.run_command("insert", stdin=make_lines("api", 10))
        cluster.wait_until_healthy()
        cluster.kill_processes("coordinator-0", "coordinator-1")
        # By then no poll that the store has answered is still on its way.
        time.sleep(5)
        wait_until(lambda: get_query_status() == 200, "queries continue without the store")
        cluster.send_signal(signal.SIGSTOP, *NODES)
        time.sleep(7)
        cluster.send_signal(signal.SIGCONT, *NODES)
        time.sleep(5)
        assert get_query_status() == 200
