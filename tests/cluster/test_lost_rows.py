"""A retry gets 409 if an earlier retry omitted rows, and the shard that held them has since lost its data."""

import json
import shutil

import pytest
from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 17180
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s", "--spread-threshold", "20kB"]
SERVICES = [f"service-{index}" for index in range(24)]
BATCH_COUNT = 16


def send_query(cluster, query):
    return cluster.send_request("GET", "/api/v1/query", query=query)


def find_shards(cluster, service):
    return set(send_query(cluster, f'{{service="{service}"}}').require_success().parse_json()["positions"])


def insert_batch(cluster, key, lines):
    """Retries until the result is final, and returns whether the batch was acknowledged."""
    body = "\n".join(map(json.dumps, lines)).encode()
    responses = []

    def send_attempt():
        responses.append(cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": key}))
        return responses[-1].status != 503

    wait_until(send_attempt, f"batch {key} has a final result")
    if responses[-1].status != 200:
        error = responses[-1].parse_json()["error"]
        assert (responses[-1].status, error["code"], error["outcome"]) == (409, "retry_incomplete", "unknown")
    return responses[-1].status == 200


def send_batches(cluster):
    """Returns the acknowledged batches. Each line's service_name makes an alias row."""
    return [batch for batch in range(BATCH_COUNT) if insert_batch(cluster, str(batch), [
        {"service": service, "service_name": "alias", "message": f"{batch} {service}"} for service in SERVICES])]


def list_messages(cluster):
    output = cluster.run_text_command("query", '{} != "filler"', "--all", "--output", "raw").stdout
    return sorted(output.splitlines())


def retry_and_check_batches(cluster):
    """Exactly the complete batches are acknowledged, and no line is stored twice. Returns their count."""
    acknowledged_batches = send_batches(cluster)
    messages = list_messages(cluster)
    assert len(messages) == len(set(messages))
    assert acknowledged_batches == [batch for batch in range(BATCH_COUNT)
                                    if all(f"{batch} {service}" in messages for service in SERVICES)]
    return len(acknowledged_batches)


def erase_shard(cluster, shard):
    cluster.wait_until_settled()
    cluster.kill_processes(*NODES)
    for name in NODES:
        shutil.rmtree(cluster.directory / name / "shards" / str(shard))
    cluster.start_processes(*NODES)
    wait_until(lambda: cluster.run_command("admin", "restore-log", "--allow-data-loss", expected_exit_code=None) and
               send_query(cluster, "{}").status == 200, "the shard answers again")
    cluster.wait_until_settled()


@pytest.fixture
def cluster(tmp_path):
    """The pieces in shards 2 and 3 omit the lines of `cluster.lost_services`, which shard 1 has then lost."""
    options = ["--shards", 2, "--shards-per-group", 1]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, options, NODE_FLAGS) as cluster:
        send_batches(cluster)
        services = [service for service in SERVICES if find_shards(cluster, service) == {"1"}]
        erase_shard(cluster, 0)
        cluster.run_text_command("admin", "add-shards", "--total", 6, "--shards-per-group", 2)
        send_batches(cluster)
        cluster.lost_services = [service for service in services if "2" in find_shards(cluster, service)]
        assert len(cluster.lost_services) >= 2
        erase_shard(cluster, 1)
        yield cluster


def test_widening_of_a_lost_service_hides_no_line_of_another(cluster):
    assert insert_batch(cluster, "busy", [{"service": cluster.lost_services[0], "message": f"filler {index:0200}"}
                                          for index in range(20000)])
    wait_until(lambda: cluster.get_status()["widened_services"] > 0, "the busy service widens")
    assert retry_and_check_batches(cluster) < BATCH_COUNT


@pytest.mark.parametrize("changes_routing", [False, True])
def test_loss_of_the_omitting_piece_duplicates_no_line(cluster, changes_routing):
    if changes_routing:
        cluster.run_text_command("admin", "add-shards", "--total", 6, "--shards-per-group", 6)
    assert retry_and_check_batches(cluster) < BATCH_COUNT
    erase_shard(cluster, 2)
    retry_and_check_batches(cluster)
