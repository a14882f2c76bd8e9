"""A retry stores the rows that an earlier retry omitted, after the shard that held them has lost its data."""

import json
import shutil

import pytest
from known_bugs import expect_known_bug, known_bug
from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 17180
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s", "--spread-threshold", "20kB"]
SERVICES = [f"service-{index}" for index in range(24)]
BATCH_COUNT = 16
EXPECTED_MESSAGES = sorted(f"{batch} {service}" for batch in range(BATCH_COUNT) for service in SERVICES)


def send_query(cluster, query):
    return cluster.send_request("GET", "/api/v1/query", query=query)


def find_shards(cluster, service):
    return set(send_query(cluster, f'{{service="{service}"}}').require_success().parse_json()["positions"])


def insert_batch(cluster, key, lines):
    body = "\n".join(map(json.dumps, lines)).encode()
    wait_until(lambda: cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": key}).status == 200,
               f"batch {key} is acknowledged")


def send_batches(cluster):
    """Each line's service_name makes an alias row."""
    for batch in range(BATCH_COUNT):
        insert_batch(cluster, str(batch), [
            {"service": service, "service_name": "alias", "message": f"{batch} {service}"} for service in SERVICES])


def list_messages(cluster):
    output = cluster.run_text_command("query", '{} != "filler"', "--all", "--output", "raw").stdout
    return sorted(output.splitlines())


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
    insert_batch(cluster, "busy", [{"service": cluster.lost_services[0], "message": f"filler {index:0200}"}
                                   for index in range(20000)])
    wait_until(lambda: cluster.get_status()["widened_services"] > 0, "the busy service widens")
    send_batches(cluster)
    assert list_messages(cluster) == EXPECTED_MESSAGES


def test_loss_of_the_omitting_piece_duplicates_no_line(cluster):
    send_batches(cluster)
    erase_shard(cluster, 2)
    send_batches(cluster)
    assert list_messages(cluster) == EXPECTED_MESSAGES


@known_bug("only the piece that omitted rows leads a retry to the batch that stored them again")
def test_loss_of_the_omitting_piece_duplicates_no_line_after_another_routing_change(cluster):
    cluster.run_text_command("admin", "add-shards", "--total", 6, "--shards-per-group", 6)
    send_batches(cluster)
    erase_shard(cluster, 2)
    send_batches(cluster)
    messages = list_messages(cluster)
    assert sorted(set(messages)) == EXPECTED_MESSAGES
    with expect_known_bug():
        assert len(messages) == len(EXPECTED_MESSAGES)
