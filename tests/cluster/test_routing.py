"""add-shards, and services that widen with their traffic."""

import json

from local_cluster import wait_until
from operated_cluster import OperatedCluster

BASE_PORT = 8620


def make_body(service, line_count):
    return "\n".join(json.dumps({"service": service, "message": f"{index} {'x' * 200}"}) for index in range(line_count))


def insert_body(cluster, body, key):
    return json.loads(cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": key}).body)


def count_lines(cluster, service):
    """Returns the count, and the number of shards that the query asked."""
    query = f'sum(count_over_time({{service="{service}"}}[1h]))'
    answer = json.loads(cluster.send_request("GET", "/api/v1/query", query=query).body)
    return answer["series"][0]["values"][0][1], len(answer["positions"])


def test_busy_service_widens_and_a_quiet_one_does_not(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 8, "--shards-per-group", 2],
                         ["--spread-threshold", "2kB"]) as cluster:
        busy_body = make_body("busy", 4000)
        insert_body(cluster, make_body("quiet", 3), "quiet")
        insert_body(cluster, busy_body, "first")
        wait_until(lambda: cluster.get_status()["widened_services"] > 0, "the busy service widens")
        assert insert_body(cluster, busy_body, "first")["deduplicated"] == 4000
        shards = {shard for index in range(30)
                  for shard in insert_body(cluster, make_body("busy", 1), str(index))["positions"]}
        assert len(shards) > 2
        # On seven of the eight shards, each has less than 1.15 times the mean load.
        assert count_lines(cluster, "busy") == (4030, 7)
        assert count_lines(cluster, "quiet") == (3, 2)


def test_added_shards_survive_a_restart_and_the_loss_of_the_store(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 2]) as cluster:
        cluster.insert_lines(2)
        body = make_body("retried", 5)
        insert_body(cluster, body, "key")
        for _ in range(2):
            cluster.run_text_command("admin", "add-shards", "--total", 30, "--shards-per-group", 3)
        assert "must be from 30" in cluster.run_text_command("admin", "add-shards", "--total", 4, check=False).stderr
        cluster.insert_lines(4)
        names = [process["name"] for process in cluster.list_processes()]
        cluster.kill_processes(*names)
        cluster.erase_disks(*(name for name in names if name.startswith("coordinator")))
        cluster.run_cluster_command("up", "--detach")
        cluster.run_text_command("admin", "restore-log")
        cluster.wait_until_settled()
        status = cluster.get_status()
        assert (status["routing_version"], status["routed_shards"], status["shards_per_group"]) == (1, 30, 3)
        assert insert_body(cluster, body, "key")["deduplicated"] == 5
        cluster.insert_lines(2)
        cluster.check_lines()
