"""An etcd that the operator runs, whose rollbacks nothing shows."""

import shutil
import signal
import threading
from contextlib import contextmanager

from deployed_cluster import HOSTS, make_deployment
from local_cluster import make_lines, wait_until
from operated_cluster import NODES
from tcp_proxy import run_tcp_proxy

BASE_PORT = 13160
STORE_URL, STORE_PEER_URL = f"http://127.0.0.1:{BASE_PORT + 2}", f"http://127.0.0.1:{BASE_PORT + 3}"


def start_etcd(deployment, data_directory):
    deployment.spawn_process("etcd", [
        "etcd", "--data-dir", data_directory, "--listen-client-urls", STORE_URL, "--advertise-client-urls", STORE_URL,
        "--listen-peer-urls", STORE_PEER_URL, "--initial-advertise-peer-urls", STORE_PEER_URL,
        "--initial-cluster", f"default={STORE_PEER_URL}", "--heartbeat-interval", 10, "--election-timeout", 50])


@contextmanager
def run_nodes(tmp_path, names, *flags):
    with make_deployment(tmp_path, BASE_PORT) as deployment:
        start_etcd(deployment, tmp_path / "etcd")
        deployment.initialize("--store-endpoints", STORE_URL, "--set", "node.part_interval=20ms", *flags)
        deployment.start_processes(*names)
        wait_until(lambda: all(is_listening(deployment, name) for name in names), "the nodes wait for the bootstrap")
        deployment.run_cluster_command("bootstrap")
        yield deployment


def is_listening(deployment, name):
    try:
        deployment.send_request("GET", "/ready", name=name)
    except OSError:
        return False
    return True


def run_query(deployment, name):
    return deployment.send_request("GET", "/api/v1/query", name=name, query='{service="app"}',
                                   headers={"Authorization": f"Bearer {deployment.read_token('admin')}"})


def insert_line(deployment, index):
    deployment.run_command("insert", "--url", deployment.get_process("node-0")["url"],
                           stdin=make_lines("app", 1, index))


def test_new_shard_waits_for_its_third_replica_until_that_is_given_up(tmp_path):
    with run_nodes(tmp_path, NODES[:2]) as deployment:
        wait_until(lambda: "no answer from node-2" in deployment.run_text_command("status", check=False).stdout,
                   "the status names the third node")
        assert run_query(deployment, "node-0").status == 503
        deployment.run_command("admin", "restore-log", "--give-up", deployment.get_status()["nodes"][2]["machine"])
        deployment.insert_lines(2)
        deployment.check_lines()


def test_two_replicas_serve_after_the_death_of_the_third(tmp_path):
    with run_nodes(tmp_path, NODES) as deployment:
        deployment.wait_until_settled()
        deployment.kill_processes("node-2")
        deployment.insert_lines(2)
        deployment.check_lines()


def test_lone_replica_does_not_trust_a_store_that_was_restored_within_the_lease_time(tmp_path):
    is_cut_off = threading.Event()

    def forward_bytes(chunk):
        return None if is_cut_off.is_set() else chunk

    with run_tcp_proxy(f"http://{HOSTS[2]}:{BASE_PORT + 1}", forward_bytes, forward_bytes) as url, \
            run_nodes(tmp_path, NODES, "--set", f"node-2.peer_advertise={url.removeprefix('http://')}") as deployment:
        deployment.wait_until_settled()
        insert_line(deployment, 0)
        deployment.send_signal(signal.SIGSTOP, "node-2", "etcd")
        shutil.copytree(tmp_path / "etcd", tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.tmp"))
        deployment.send_signal(signal.SIGCONT, "etcd")
        is_cut_off.set()
        insert_line(deployment, 1)
        deployment.kill_processes("etcd", *NODES[:2])
        start_etcd(deployment, tmp_path / "snapshot")
        deployment.send_signal(signal.SIGCONT, "node-2")
        response = run_query(deployment, "node-2")
        assert response.status == 503 or len(response.parse_json()["lines"]) == 2
