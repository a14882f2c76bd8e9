"""Repair, drains, added nodes and restarts under a checked load, and the commands of a local cluster."""

import json
import os
import select
import signal
import socket
import socketserver
import subprocess
import threading
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import combinations

import pytest

from local_cluster import wait_until
from operated_cluster import OperatedCluster

BASE_PORT = 8200


def make_cluster(tmp_path, *options, node_flags=()):
    return OperatedCluster(tmp_path / "cluster", BASE_PORT, options, node_flags)


def count_replicas(status):
    return Counter(node for shard in status["shards"] for node in shard["placement"])


def check_no_request_failed(report_path):
    counters = json.loads(report_path.read_text())["counters"]
    assert counters["unacknowledged_lines"] == 0 and counters["failed_queries"] == 0, counters
    assert counters["audited_lines"] > 0 and counters["checked_answers"] > 0, counters


def is_group_alive(process):
    states = subprocess.run(["ps", "-o", "stat=", "--sid", str(process["pid"])], capture_output=True, text=True).stdout
    return any(not state.startswith("Z") for state in states.split())


def test_destroyed_machine_is_repaired_without_an_operator(tmp_path):
    victims = ["node-0", "node-4", "coordinator-0"]
    with make_cluster(tmp_path, "--nodes", 8, "--machines", 4, "--shards", 8,
                      node_flags=["--repair-after", "2s"]) as cluster:
        cluster.insert_lines()
        with cluster.run_load(tmp_path / "report.json"):
            cluster.kill_processes(*victims)
            cluster.erase_disks(*victims)
            cluster.wait_until_settled()
        check_no_request_failed(tmp_path / "report.json")
        counts = count_replicas(cluster.get_status())
        assert len(counts) == 6 and max(counts.values()) - min(counts.values()) <= 2
        cluster.kill_processes("node-1", "node-5")
        cluster.check_lines()


def test_drained_node_deletes_its_replicas_and_can_be_removed(tmp_path):
    with make_cluster(tmp_path, "--nodes", 4, "--shards", 8) as cluster:
        with cluster.run_load(tmp_path / "report.json"):
            assert "drain it first" in cluster.run_text_command("admin", "remove-node", "node-3", check=False).stderr
            cluster.run_text_command("admin", "drain", "node-3")
            cluster.wait_until_settled(lambda status: count_replicas(status)["node-3"] == 0)
            wait_until(lambda: not list(cluster.directory.glob("node-3/shards/*")), "node-3 has deleted its files")
            assert "add a node first" in cluster.run_text_command("admin", "drain", "node-2", check=False).stderr
            cluster.run_text_command("admin", "remove-node", "node-3")
            cluster.run_text_command("admin", "remove-node", "node-3")  # A retry succeeds too.
            wait_until(lambda: not is_group_alive(cluster.get_process("node-3")), "node-3 has exited")
        check_no_request_failed(tmp_path / "report.json")
        cluster.run_cluster_command("down")
        cluster.run_cluster_command("up", "--detach")
        assert cluster.get_status()["health"] == "healthy"


def test_added_nodes_take_their_share_and_replace_a_dead_node(tmp_path):
    with make_cluster(tmp_path, "--shards", 5) as cluster:
        cluster.insert_lines()
        with cluster.run_load(tmp_path / "report.json"):
            cluster.run_cluster_command("up", "--detach", "--nodes", 5)
            cluster.run_text_command("admin", "rebalance")
            cluster.wait_until_settled()
            assert list(count_replicas(cluster.get_status()).values()) == [3] * 5
            cluster.run_cluster_command("up", "--detach", "--nodes", 6)
            cluster.kill_processes("node-0")
            cluster.run_text_command("admin", "replace-node", "node-0", "node-5")
            cluster.wait_until_settled()
            assert count_replicas(cluster.get_status()) == {f"node-{index}": 3 for index in range(1, 6)}
        check_no_request_failed(tmp_path / "report.json")
        cluster.check_lines()


def test_rebalance_gathers_the_shards_of_a_grown_cluster_in_copysets(tmp_path):
    with make_cluster(tmp_path, "--nodes", 4, "--shards", 16) as cluster:
        cluster.insert_lines()
        with cluster.run_load(tmp_path / "report.json"):
            cluster.run_cluster_command("up", "--detach", "--nodes", 12)
            cluster.run_text_command("admin", "rebalance")
            cluster.wait_until_settled()
        check_no_request_failed(tmp_path / "report.json")
        status = cluster.get_status()
        assert list(count_replicas(status).values()) == [4] * 12
        assert len({pair for shard in status["shards"] for pair in combinations(sorted(shard["placement"]), 2)}) <= 24
        cluster.check_lines()


def test_status_names_the_voters_to_start_and_not_the_returned_replica(tmp_path):
    with make_cluster(tmp_path, "--nodes", 5, "--shards", 1, node_flags=["--temporary-replica-after", "1s"]) as cluster:
        def get_shard():
            return cluster.get_status()["shards"][0]

        cluster.insert_lines()
        _, peer, absent_node = get_shard()["placement"]
        cluster.kill_processes(absent_node)
        wait_until(lambda: all(replica.get("voting") for replica in get_shard()["replicas"]), "three replicas vote")
        assert f"Temporary replicas stand in for {absent_node} in shards: 0" in cluster.get_status()["problems"]
        voters = sorted([peer, get_shard()["placement"][2]])
        cluster.kill_processes(*voters)
        cluster.run_cluster_command("start", absent_node)
        wait_until(lambda: get_shard()["missing_voters"] == voters, "the status names both voters")
        command = f"systemctl start wintrail-node@{voters[0].removeprefix('node-')}"
        assert (f"Start one of {', '.join(voters)} with the old disk (`{command}`) for shards: 0"
                in cluster.get_status()["problems"])
        cluster.run_cluster_command("start", voters[0])
        wait_until(lambda: get_shard()["accepts_inserts"], "the shard takes inserts")
        cluster.check_lines()


def test_rolling_restart_fails_no_request(tmp_path):
    with make_cluster(tmp_path) as cluster:
        with cluster.run_load(tmp_path / "report.json"):
            for process in cluster.list_processes():
                name = process["name"]
                cluster.run_cluster_command("stop", name)
                vote_count = cluster.read_log(name).count(": voting")
                cluster.run_cluster_command("start", name)
                if process["role"] == "coordinator":
                    wait_until(lambda: cluster.read_log(name).count(": voting") > vote_count, f"{name} votes")
                cluster.wait_until_settled()
        check_no_request_failed(tmp_path / "report.json")


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server.target_port)) as target:
            destinations = {self.request: target, target: self.request}
            while data := (source := select.select(destinations, [], [])[0][0]).recv(65536):
                destinations[source].sendall(data)
                self.server.byte_count += len(data)


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    byte_count = 0

    def __init__(self, target_port):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port = target_port
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()


def test_every_kind_of_link_can_pass_through_a_proxy(tmp_path):
    # In port order, after the three client ports.
    keys = [f"node-{index}.peer_advertise=" for index in range(3)]
    keys += [f"coordinator-{index}.advertise_url=http://" for index in range(3)]
    keys += [f"coordinator-{index}.peer_advertise=" for index in range(3)]
    with ExitStack() as exit_stack:
        proxies = [exit_stack.enter_context(Proxy(BASE_PORT + 3 + index)) for index in range(len(keys))]
        for proxy in proxies:
            exit_stack.callback(proxy.shutdown)
        with make_cluster(tmp_path, *(f"--set={key}{proxy.address}" for key, proxy in zip(keys, proxies))) as cluster:
            cluster.kill_processes("coordinator-0")
            cluster.erase_disks("coordinator-0")
            cluster.run_cluster_command("start", "coordinator-0")
            wait_until(lambda: "rejoining" in cluster.read_log("coordinator-0"), "coordinator-0 rejoins")
            cluster.insert_lines()
            cluster.check_lines()
            assert [node["peer_address"] for node in cluster.get_status()["nodes"]] == [
                proxy.address for proxy in proxies[:3]]
            wait_until(lambda: all(proxy.byte_count for proxy in proxies), "every proxy has carried traffic")


def test_cluster_json_describes_process_groups_and_down_ends_them(tmp_path):
    with make_cluster(tmp_path, "--nodes", 6, "--machines", 3, "--shards-per-group", 2) as cluster:
        processes = cluster.list_processes()
        assert [process["role"] for process in processes] == ["node"] * 6 + ["coordinator"] * 3
        assert [process["machine"] for process in processes] == ["machine-0", "machine-1", "machine-2"] * 3
        assert cluster.list_urls() == [f"http://127.0.0.1:{BASE_PORT + index}" for index in range(6)]
        assert all(os.getpgid(process["pid"]) == process["pid"] for process in processes)
        assert cluster.get_status()["shards_per_group"] == 2
        cluster.run_cluster_command("up", "--detach")
        assert cluster.list_processes() == processes
        assert "cannot change" in cluster.run_cluster_command("up", "--shards", 5, check=False).stderr
        assert "no process named" in cluster.run_cluster_command("start", "node-9", check=False).stderr
        cluster.send_signal(signal.SIGSTOP, "node-1")
    assert not any(map(is_group_alive, processes))


def test_interrupt_stops_a_foreground_cluster(tmp_path):
    cluster = make_cluster(tmp_path)
    with cluster.start_command("cluster", "up", "--data-dir", cluster.directory, "--base-port", BASE_PORT,
                               stdout=subprocess.PIPE, text=True) as foreground:
        try:
            assert "are up" in foreground.stdout.readline()
        finally:
            foreground.send_signal(signal.SIGINT)
        assert foreground.wait(60) == 0
    assert not any(map(is_group_alive, cluster.list_processes()))


@pytest.mark.parametrize("flags, expected_message", [
    (["--nodes", 2], "need 3 machines"),
    (["--nodes", 6, "--machines", 1], "need 3 machines"),
    (["--set", "node-0"], "expected NAME.KEY=VALUE"),
    (["--", "--no-such-flag"], "--no-such-flag"),
])
def test_failed_up_explains_itself_and_does_not_block_the_corrected_command(tmp_path, flags, expected_message):
    result = make_cluster(tmp_path).run_cluster_command("up", "--detach", "--base-port", BASE_PORT, *flags, check=False)
    assert result.returncode != 0 and expected_message in result.stderr
    with make_cluster(tmp_path, "--shards", 2) as cluster:
        cluster.insert_lines(1)


def test_up_names_a_port_that_is_taken_and_then_accepts_another(tmp_path):
    with socket.create_server(("127.0.0.1", BASE_PORT + 51)):
        result = make_cluster(tmp_path).run_cluster_command("up", "--base-port", BASE_PORT + 50, check=False)
    assert result.returncode != 0 and f"127.0.0.1:{BASE_PORT + 51}" in result.stderr
    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(1)
