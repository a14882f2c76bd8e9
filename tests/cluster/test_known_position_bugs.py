"""Positions of a cluster that another one, restored from its backup, mistakes for its own."""

import math

from harness import poll_until
from known_bugs import expect_known_bug, known_bug
from local_cluster import make_lines, wait_until
from operated_cluster import OperatedCluster

SOURCE_BASE_PORT, RESTORED_BASE_PORT = 30000, 30020
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s"]


def add_shard(cluster):
    cluster.run_command("admin", "add-shards", "--total", 2, "--shards-per-group", 1)


def advance_added_shard(cluster, prefix, min_position):
    """Inserts batches until shard 1 acknowledges at least `min_position`, and returns that position."""
    positions = []

    def insert_batch():
        body = b"".join(make_lines(f"{prefix}-{index}", 1) for index in range(40))
        headers = {"Idempotency-Key": f"{prefix}-{len(positions)}"}
        response = cluster.send_request("POST", "/api/v1/insert", body, headers)
        positions.append(response.parse_json()["positions"].get("1", 0) if response.status == 200 else 0)
        return positions[-1] >= min_position

    wait_until(insert_batch, f"shard 1 acknowledges position {min_position}")
    return positions[-1]


@known_bug("a shard that is added after the backup starts at position 0 in both clusters")
def test_restored_cluster_refuses_an_old_position_of_an_added_shard(tmp_path):
    location = tmp_path / "backup"
    with OperatedCluster(tmp_path / "source", SOURCE_BASE_PORT, ("--shards", 1), NODE_FLAGS) as source:
        source.insert_lines(1)
        source.run_command("admin", "backup", location)
        add_shard(source)
        old_position = advance_added_shard(source, "old", 1)
    options = ("--restore-from", location)
    with OperatedCluster(tmp_path / "restored", RESTORED_BASE_PORT, options, NODE_FLAGS) as cluster:
        add_shard(cluster)
        advance_added_shard(cluster, "new", old_position + 1)
        wait_until(lambda: cluster.send_request("GET", "/api/v1/query", query="{}").status == 200, "a query succeeds")
        assert cluster.export_lines("old-0") == []
        parameters = {"query": '{service=~"old-.*"}', "min_positions": f"1:{old_position}"}
        # A single attempt could be refused for another reason.
        acceptance_seconds = poll_until(
            lambda: cluster.send_request("GET", "/api/v1/query", **parameters).status == 200, 20, 0.1)
        with expect_known_bug():
            assert acceptance_seconds == math.inf, f"min_positions=1:{old_position} was accepted"
