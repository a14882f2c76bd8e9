"""What one tenant can learn about another."""

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 30100
OTHER_BATCH_COUNT = 20


def insert_batch(cluster, tenant, index):
    """Returns the acknowledged position of shard 0."""
    headers = {"Idempotency-Key": f"batch-{index}", "X-Scope-OrgID": tenant}
    body, responses = make_lines("app", 1, index), []
    wait_until(lambda: responses.append(cluster.send_request("POST", "/api/v1/insert", body, headers))
               or responses[-1].status == 200, f"batch {index} of {tenant} is stored")
    return responses[-1].parse_json()["positions"]["0"]


@known_bug("a position counts the log entries of all tenants of its shard")
def test_positions_do_not_count_the_inserts_of_another_tenant(tmp_path):
    node_flags = ["--part-interval", "10ms", "--shutdown-delay", "0s"]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], node_flags) as cluster:
        first_position = insert_batch(cluster, "observer", 0)
        for index in range(OTHER_BATCH_COUNT):
            insert_batch(cluster, "other", index)
        second_position = insert_batch(cluster, "observer", 1)
        with expect_known_bug():
            assert second_position - first_position < OTHER_BATCH_COUNT
