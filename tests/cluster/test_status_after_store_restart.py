"""Status while a replica is cut off from the store, and has missed its restart or was paused."""

import json
import re
import signal
import threading
import time
from contextlib import ExitStack, contextmanager

from local_cluster import LocalCluster, make_lines, wait_until
from operated_cluster import COORDINATORS
from tcp_proxy import run_tcp_proxy

BASE_PORT = 5600


def set_store_endpoints(cluster, name, urls):
    cluster.run_cluster_command("stop", name)
    path = cluster.directory / "config" / name / "config.toml"
    text, match_count = re.subn(r"(?m)^store_endpoints =.*", f"store_endpoints = {json.dumps(urls)}", path.read_text())
    assert match_count == 1
    path.write_text(text)
    cluster.run_cluster_command("start", name)


@contextmanager
def run_partitioned_cluster(directory, base_port):
    """Yields a cluster whose node-1 is cut off from the store, and the event whose clear() ends the cut."""
    is_cut_off = threading.Event()

    def forward_bytes(chunk):
        return None if is_cut_off.is_set() else chunk

    with ExitStack() as proxies, LocalCluster(directory, base_port, ["--shards", 1]) as cluster:
        urls = [proxies.enter_context(run_tcp_proxy(cluster.get_process(name)["url"], forward_bytes, forward_bytes))
                for name in COORDINATORS]
        set_store_endpoints(cluster, "node-1", urls)
        cluster.run_command("insert", stdin=make_lines("api", 10))
        cluster.wait_until_healthy()
        is_cut_off.set()
        yield cluster, is_cut_off


def test_status_agrees_with_inserts_while_a_replica_has_missed_a_restart_of_the_store(tmp_path):
    with run_partitioned_cluster(tmp_path / "cluster", BASE_PORT) as (cluster, is_cut_off):
        def is_insert_acknowledged():
            return cluster.send_request("POST", "/api/v1/insert", b"line\n").status == 200

        def get_status():
            return json.loads(cluster.send_request("GET", "/api/v1/status").body)

        cluster.kill_processes(*COORDINATORS)
        cluster.run_cluster_command("start", *COORDINATORS)
        wait_until(lambda: all(cluster.read_log(name).endswith(": voting\n") for name in COORDINATORS), "all vote")
        wait_until(is_insert_acknowledged, "node-0 and node-2 confirm inserts")
        cluster.kill_processes("node-2")
        # Each coordinator starts an incarnation once its member works. node-1 confirms inserts until then.
        wait_until(lambda: not is_insert_acknowledged(), "node-1 has missed an incarnation")
        assert get_status()["store_quorum"]
        samples = [(is_insert_acknowledged(), get_status()["shards"][0]["accepts_inserts"]) for _ in range(3)]
        assert samples == [(False, False)] * 3
        error_code = get_status()["shards"][0]["insert_error"]
        assert f'"{error_code}"'.encode() in cluster.send_request("POST", "/api/v1/insert", b"line\n").body

        is_cut_off.clear()
        wait_until(is_insert_acknowledged, "node-0 and node-1 confirm inserts")
        # node-1 confirms from the store before its next poll of the map reports the quorum.
        wait_until(lambda: get_status()["shards"][0]["accepts_inserts"], "status counts node-1 again")


def test_status_agrees_with_inserts_after_the_pause_of_a_replica_without_the_store(tmp_path):
    with run_partitioned_cluster(tmp_path / "cluster", BASE_PORT + 20) as (cluster, _):
        cluster.kill_processes("node-2")
        cluster.run_command("insert", stdin=make_lines("api", 10))
        cluster.send_signal(signal.SIGSTOP, "node-1")
        time.sleep(8)  # Longer than the map lease.
        cluster.send_signal(signal.SIGCONT, "node-1")
        # Each refusal takes seconds, so status has time to follow.
        for _ in range(3):
            is_acknowledged = cluster.send_request("POST", "/api/v1/insert", b"line\n").status == 200
        status = json.loads(cluster.send_request("GET", "/api/v1/status").body)
        assert status["shards"][0]["accepts_inserts"] == is_acknowledged
