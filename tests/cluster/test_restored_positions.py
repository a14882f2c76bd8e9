"""A cluster that was restored from a backup refuses the old cluster's later positions."""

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


def query_at(cluster, position):
    return cluster.send_request("GET", "/api/v1/query", query="{}", min_positions=f"1:{position}")


def is_position_invalid(cluster, position):
    response = query_at(cluster, position)
    assert response.status != 200, f"min_positions=1:{position} was accepted"
    return b"log_diverged" in response.body


def test_restored_cluster_refuses_an_old_position_of_an_added_shard(tmp_path):
    location = tmp_path / "backup"
    with OperatedCluster(tmp_path / "source", SOURCE_BASE_PORT, ("--shards", 1), NODE_FLAGS) as source:
        source.insert_lines(1)
        source.run_command("admin", "backup", location)
        add_shard(source)
        old_position = advance_added_shard(source, "old", 1)
    options = ("--restore-from", location)
    old_positions = [old_position]
    # The second restore also refuses the position of the first.
    for name in ("first", "second"):
        with OperatedCluster(tmp_path / name, RESTORED_BASE_PORT, options, NODE_FLAGS) as cluster:
            add_shard(cluster)
            new_position = advance_added_shard(cluster, name, old_positions[-1] + 1)
            wait_until(lambda: query_at(cluster, new_position).status == 200, "its own position is accepted")
            assert cluster.export_lines("old-0") == []
            for position in old_positions:
                wait_until(lambda: is_position_invalid(cluster, position), f"position {position} is refused")
            old_positions.append(new_position)
