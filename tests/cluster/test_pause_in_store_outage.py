"""Queries while coordinators are down."""

import re
import signal
import time
from base64 import b64decode, b64encode
from contextlib import suppress

from local_cluster import LocalCluster, make_lines, wait_until
from operated_cluster import COORDINATORS, call_etcd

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


def is_query_answered(cluster):
    return cluster.send_request("GET", "/api/v1/query", query="{}").status == 200


def test_two_replicas_without_the_store_and_the_third_answer_only_stale_queries(tmp_path):
    """To them, that equals a partition behind which the operator has replaced both."""
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        cluster.run_command("insert", stdin=make_lines("api", 10))
        cluster.wait_until_healthy()
        cluster.kill_processes("coordinator-0", "coordinator-1", "node-2")
        time.sleep(6)
        response = cluster.send_request("GET", "/api/v1/query", query="{}")
        assert response.status == 503 and b"allow_stale" in response.body, response.body
        response = cluster.send_request("GET", "/api/v1/query", query="{}", allow_stale="true")
        assert len(response.parse_json()["lines"]) == 10
        cluster.run_cluster_command("start", "coordinator-0")
        wait_until(lambda: is_query_answered(cluster), "queries resume with the store")


def read_store_value(url, key):
    response = call_etcd(url, "/v3/kv/range", {"key": b64encode(f"/wintrail/{key}".encode()).decode()})
    return b64decode(response["kvs"][0]["value"])


def read_incarnation(url):
    """Returns the varint that follows the heartbeat's length and format version."""
    return re.match(rb"[\x80-\xff]*[\x00-\x7f]", read_store_value(url, "heartbeat")[5:]).group()


def has_new_evidence(url, old_incarnation):
    with suppress(OSError):
        incarnation = read_incarnation(url)
        return incarnation != old_incarnation and incarnation in read_store_value(url, "evidence/000000")
    return False


def transfer_leadership(urls):
    statuses = {url: call_etcd(url, "/v3/maintenance/status") for url in urls}
    follower, leader = sorted(urls, key=lambda url: statuses[url]["leader"] == statuses[url]["header"]["member_id"])
    call_etcd(leader, "/v3/maintenance/transfer-leadership", {"targetID": statuses[follower]["header"]["member_id"]})


def test_lone_replica_answers_after_an_election_while_a_coordinator_has_missed_a_cold_start(tmp_path):
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        urls = [cluster.get_process(name)["url"] for name in COORDINATORS[:2]]
        cluster.run_command("insert", stdin=make_lines("api", 10))
        cluster.wait_until_healthy()
        old_incarnation = read_incarnation(urls[0])
        cluster.kill_processes(*COORDINATORS)
        cluster.run_cluster_command("start", *COORDINATORS[:2])
        # Each coordinator starts an incarnation once its member works.
        wait_until(lambda: all(cluster.read_log(name).endswith(": voting\n") for name in COORDINATORS[:2]), "two vote")
        time.sleep(3)
        wait_until(lambda: has_new_evidence(urls[0], old_incarnation), "the replicas have verified the store")
        cluster.kill_processes(*NODES[1:])
        wait_until(lambda: is_query_answered(cluster), "the lone replica answers")
        transfer_leadership(urls)
        time.sleep(5)
        assert is_query_answered(cluster)
