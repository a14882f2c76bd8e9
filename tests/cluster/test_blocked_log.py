"""A node whose standard error blocks."""

import os
from contextlib import suppress

from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 17300


def test_node_serves_while_nothing_reads_its_log(tmp_path):
    log_path = tmp_path / "cluster/logs/node-0.log"
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"]) as cluster:
        cluster.run_cluster_command("stop", "node-0")
        log_path.unlink()
        os.mkfifo(log_path)
        with open(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "rb", buffering=0) as pipe:
            cluster.run_cluster_command("start", "node-0")
            log_path.unlink()
            cluster.wait_until_healthy()
            with suppress(BlockingIOError):
                while True:
                    os.write(pipe.fileno(), b"\n")
            cluster.kill_processes("node-2")  # Which node-0 logs.
            wait_until(lambda: cluster.get_status()["health"] != "healthy", "node-2 is missed")
            assert cluster.send_request("POST", "/api/v1/insert", make_lines("blocked", 10)).status == 200
            assert len(cluster.export_lines("blocked")) == 10
            wait_until(lambda: b"is unresponsive" in (pipe.read() or b""), "the queued message is written")
