"""A node is started again at another address while its old process still exists."""

import math
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from harness import poll_until
from known_bugs import expect_known_bug, known_bug
from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, OperatedCluster
from tcp_proxy import run_tcp_proxy

BASE_PORT = 13040


@contextmanager
def run_node(cluster, name, *flags):
    with cluster.start_command("node", "--config", cluster.get_process(name)["config_file"], *flags,
                               stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def make_address_flags(port):
    address, peer_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    return ["--listen", address, "--advertise-url", f"http://{address}", "--peer-listen", peer_address,
            "--peer-advertise", peer_address]


def is_request_accepted(cluster, *arguments, **options):
    try:
        return cluster.send_request(*arguments, **options).status == 200
    except OSError:
        return False


def is_line_accepted(cluster, index):
    return is_request_accepted(cluster, "POST", "/api/v1/insert", make_lines("app", 1, index),
                               {"Idempotency-Key": f"key-{index}"}, name="node-2")


def insert_line(cluster, index):
    wait_until(lambda: is_line_accepted(cluster, index), "an insert succeeds")


def wait_until_node_1_is_awaited(cluster):
    wait_until(lambda: is_request_accepted(cluster, "GET", "/api/v1/status", name="node-2"), "node-2 answers")
    wait_until(lambda: "another address: no answer from node-1" in
               str(cluster.send_request("GET", "/api/v1/status", name="node-2").parse_json()), "status names node-1")


def query_node_1(cluster):
    return cluster.send_request("GET", "/api/v1/query", name="node-1", query='{service="app"}')


@pytest.mark.parametrize("frozen_names", [[], COORDINATORS])
def test_thawed_processes_do_not_answer_without_later_lines(tmp_path, frozen_names):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), ["--shutdown-delay", "0s"]) as cluster:
        insert_line(cluster, 0)
        cluster.wait_until_settled()
        query_node_1(cluster).require_success()
        cluster.send_signal(signal.SIGSTOP, "node-0", "node-1")
        with run_node(cluster, "node-0", "--data-dir", tmp_path / "new", *make_address_flags(BASE_PORT + 20)):
            wait_until_node_1_is_awaited(cluster)
            url = cluster.get_process("node-2")["url"]
            machine = cluster.send_request("GET", "/api/v1/status", name="node-2").parse_json()["nodes"][1]["machine"]
            cluster.run_text_command("admin", "restore-log", "--give-up", machine, "--url", url)
            insert_line(cluster, 1)
        cluster.kill_processes("node-2")
        cluster.send_signal(signal.SIGSTOP, *frozen_names)
        with ThreadPoolExecutor() as executor:
            query = executor.submit(query_node_1, cluster)
            time.sleep(0.3)
            cluster.send_signal(signal.SIGCONT, "node-1", "node-0")
            response = query.result()
        cluster.send_signal(signal.SIGCONT, *frozen_names)
        assert response.status == 503 or len(response.parse_json()["lines"]) == 2


@contextmanager
def run_partitioned_cluster(tmp_path, before_partition=lambda cluster: None):
    """Cuts node-0 and node-1 off, and starts node-0 elsewhere.

    Yields the cluster, the event that holds the cut, and a function that stops the processes on the other side.
    """
    is_partitioned = threading.Event()

    def forward_bytes(chunk):
        return None if is_partitioned.is_set() else chunk

    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), ["--shutdown-delay", "0s"]) as cluster, \
            ExitStack() as stack:
        peer_address = f"127.0.0.1:{BASE_PORT + 24}"
        store_url, peer_url = (stack.enter_context(run_tcp_proxy(url, forward_bytes, forward_bytes))
                               for url in (cluster.get_process("coordinator-0")["url"], f"http://{peer_address}"))
        proxy_address = peer_url.removeprefix("http://")
        cluster.kill_processes("node-0", "node-1")
        stack.enter_context(run_node(cluster, "node-0", "--store-endpoints", store_url))
        stack.enter_context(run_node(cluster, "node-1", "--store-endpoints", store_url, "--peer-listen", peer_address,
                                     "--peer-advertise", proxy_address))
        cluster.wait_until_settled(lambda status: status["nodes"][1]["peer_address"] == proxy_address)
        insert_line(cluster, 0)
        query_node_1(cluster).require_success()
        before_partition(cluster)

        # The two never learn the new address of node-2.
        is_partitioned.set()
        cluster.kill_processes("node-2")
        new_nodes = stack.enter_context(ExitStack())
        new_nodes.enter_context(run_node(cluster, "node-2", *make_address_flags(BASE_PORT + 22)[4:]))
        new_nodes.enter_context(run_node(cluster, "node-0", "--data-dir", tmp_path / "new",
                                         *make_address_flags(BASE_PORT + 20)))
        yield cluster, is_partitioned, new_nodes.close


def test_partitioned_processes_do_not_answer_without_later_lines(tmp_path):
    with run_partitioned_cluster(tmp_path) as (cluster, is_partitioned, _):
        # A process at a new address that waits for no peer starts its replicas after 5 s.
        is_accepted = poll_until(lambda: is_line_accepted(cluster, 1), 10, 0.5) < math.inf
        response = query_node_1(cluster)
        assert not is_accepted or response.status == 503 or len(response.parse_json()["lines"]) == 2
        wait_until_node_1_is_awaited(cluster)
        is_partitioned.clear()
        insert_line(cluster, 1)


def test_partitioned_process_that_is_given_up_does_not_answer_without_later_lines(tmp_path):
    with run_partitioned_cluster(tmp_path) as (cluster, _, _):
        wait_until_node_1_is_awaited(cluster)
        cluster.run_text_command("admin", "restore-log", "--give-up", "node-1", "--url", cluster.list_urls()[2])
        insert_line(cluster, 1)

        def is_stale():
            response = query_node_1(cluster)
            return response.status == 200 and len(response.parse_json()["lines"]) < 2

        assert poll_until(is_stale, 10, 0.5) == math.inf


@known_bug("two replaced processes that keep running trust a store that has lost their replacement")
def test_partitioned_processes_do_not_answer_from_a_store_that_was_rolled_back(tmp_path):
    def copy_store(cluster):
        cluster.send_signal(signal.SIGSTOP, *COORDINATORS)
        for name in COORDINATORS:
            shutil.copytree(cluster.directory / name, tmp_path / name)
        cluster.send_signal(signal.SIGCONT, *COORDINATORS)

    with run_partitioned_cluster(tmp_path, copy_store) as (cluster, is_partitioned, stop_new_processes):
        wait_until_node_1_is_awaited(cluster)
        cluster.run_text_command("admin", "restore-log", "--give-up", "node-1", "--url", cluster.list_urls()[2])
        insert_line(cluster, 1)
        stop_new_processes()
        cluster.kill_processes(*COORDINATORS)
        cluster.erase_disks(*COORDINATORS)
        for name in COORDINATORS:
            shutil.move(tmp_path / name, cluster.directory / name)
        cluster.run_cluster_command("start", *COORDINATORS)
        is_partitioned.clear()

        def is_stale():
            response = query_node_1(cluster)
            return response.status == 200 and len(response.parse_json()["lines"]) < 2

        with expect_known_bug():
            assert poll_until(is_stale, 30, 0.5) == math.inf
