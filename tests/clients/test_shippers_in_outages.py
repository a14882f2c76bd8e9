"""JavaScript clients while the cluster refuses inserts."""

import subprocess
import time
from collections import Counter

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from shipper_support import (LINE_COUNT, SECOND_CLUSTER_BASE_PORT, count_refused_bulk_requests, count_stored_lines,
                             refuse_inserts, run_cluster, start_shipper)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory) as started_cluster:
        yield started_cluster


def test_documented_settings_outlast_an_outage(cluster):
    clients = ["otlp_retrying", "elasticsearch_retrying", "pino_pipe", "winston_pipe"]
    url = cluster.get_process("node-0")["url"]
    with refuse_inserts(cluster):
        processes = [start_shipper(client, url, client, LINE_COUNT, stdout=subprocess.PIPE) for client in clients]
        processes += [cluster.start_command("insert", stdin=process.stdout) for process in processes[-2:]]
        time.sleep(25)  # With their defaults, the clients give up within 10 s.
    for process in processes:
        with process:
            assert process.wait(TIMEOUT_SECONDS) == 0
    for client in clients:
        assert count_stored_lines(cluster, client) == Counter(range(LINE_COUNT)), client


def test_elasticsearch_client_never_runs_out_of_retries(cluster):
    with refuse_inserts(cluster):
        old_count = int(count_refused_bulk_requests(cluster))
        process = start_shipper("elasticsearch_retrying", cluster.get_process("node-0")["url"], "unlimited", 1)
        # It repeats a 503 without a pause.
        for count in range(old_count + 10_000, old_count + 110_001, 10_000):
            wait_until(lambda count=count: process.poll() is not None or count_refused_bulk_requests(cluster) > count,
                       f"{count} requests are refused")
    assert process.wait(TIMEOUT_SECONDS) == 0 and count_stored_lines(cluster, "unlimited") == Counter([0])


def ship_oversized_backlog(client, directory):
    """Returns how often each line is stored."""
    with LocalCluster(directory / "cluster", SECOND_CLUSTER_BASE_PORT, ["--shards", "1"],
                      ["--max-request-size", "4KiB"]) as cluster:
        with refuse_inserts(cluster):
            process = start_shipper(client, cluster.get_process("node-0")["url"], "backlog", LINE_COUNT,
                                    stderr=subprocess.PIPE)
            assert b"every line is written\n" in iter(process.stderr.readline, b"")
        process.communicate(timeout=2 * TIMEOUT_SECONDS)
        assert 'status="413"' in cluster.send_request("GET", "/metrics").body.decode()
        return count_stored_lines(cluster, "backlog")


def test_opentelemetry_wrapper_divides_an_oversized_backlog(tmp_path):
    assert ship_oversized_backlog("otlp_retrying", tmp_path) == Counter(range(LINE_COUNT))


def test_winston_loki_never_divides_an_oversized_backlog(tmp_path):
    assert LINE_COUNT - 1 not in ship_oversized_backlog("winston_json", tmp_path)
