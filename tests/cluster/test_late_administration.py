"""An administrative request that is delivered late destroys no more than its operator confirmed."""

import shutil
import signal
import socket
import threading
import time
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlencode

import pytest
from coordinator_disks import restore_log
from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 14200
LOKI_FORM = 'query={service="app"}&start=1700000000&end=1700000002'


def make_cluster(tmp_path):
    return OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], ["--part-interval", "20ms"])


def withhold_request(cluster, *arguments):
    """Runs `admin` through a proxy that forwards only its previews. Returns a function that delivers the request."""
    withheld_paths = []

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            status, body = 400, b"withheld"
            if self.command == "GET" or "dry_run" in self.path:
                response = cluster.send_request(self.command, self.path)
                status, body = response.status, response.body
            else:
                withheld_paths.append(self.path)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 30), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster.run_command("admin", *arguments, "--url", f"127.0.0.1:{BASE_PORT + 30}", expected_exit_code=None)
        proxy.shutdown()
    [path] = withheld_paths
    return lambda: cluster.send_request("POST", path)


def get_node_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}


def test_late_retention_change_does_not_override_a_later_one(tmp_path):
    with make_cluster(tmp_path) as cluster:
        # The first restates the present value.
        for days in (30, 90):
            deliver_request = withhold_request(cluster, "set-retention", "1d", "--yes")
            cluster.run_command("admin", "set-retention", f"{days}d")
            assert deliver_request().status == 409
            assert cluster.get_status()["retention_seconds"] == days * 86400
        deliver_request = withhold_request(cluster, "set-retention", "1d", "--yes")
        assert [deliver_request().status, deliver_request().status] == [200, 200]
        assert cluster.get_status()["retention_seconds"] == 86400


def test_late_removal_spares_a_node_that_was_undrained_or_has_joined_again(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.run_command("admin", "drain", "node-3")
        deliver_removal = withhold_request(cluster, "remove-node", "node-3")
        cluster.run_command("admin", "undrain", "node-3")
        assert deliver_removal().status == 409

        # The state is the same again, after another attempt or without one.
        for commands in (["drain", "undrain"], ["undrain"]):
            deliver_drain = withhold_request(cluster, "drain", "node-3")
            for command in commands:
                cluster.run_command("admin", command, "node-3")
            assert deliver_drain().status == 409

        deliver_replacement = withhold_request(cluster, "replace-node", "node-1", "node-3")
        deliver_removal = withhold_request(cluster, "remove-node", "node-3")
        assert [deliver_removal().status, deliver_removal().status] == [200, 200]
        cluster.run_cluster_command("stop", "node-3")
        cluster.erase_disks("node-3")
        cluster.start_processes("node-3")
        wait_until(lambda: "node-3" in get_node_states(cluster), "node-3 has joined again")
        assert [deliver_removal().status, deliver_replacement().status] == [409, 409]
        assert get_node_states(cluster) == dict.fromkeys([*NODES, "node-3"], "active")


def lose_store(cluster):
    cluster.kill_processes(*COORDINATORS)
    cluster.erase_disks(*COORDINATORS)
    cluster.start_processes(*COORDINATORS)


def test_late_drain_does_not_apply_after_the_store_has_lost_a_later_command(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        deliver_drain = withhold_request(cluster, "drain", "node-3")
        cluster.run_command("admin", "undrain", "node-3")
        lose_store(cluster)
        restore_log(cluster)
        cluster.wait_until_healthy()
        assert deliver_drain().status == 409
        assert get_node_states(cluster)["node-3"] == "active"


@pytest.mark.parametrize("flags", [["--allow-data-loss"], ["--give-up", "machine-2"]])
def test_late_consent_does_not_apply_to_a_later_outage(tmp_path, flags):
    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(1)
        lose_store(cluster)
        deliver_request = withhold_request(cluster, "restore-log", *flags)
        cluster.run_command("admin", "restore-log")
        cluster.wait_until_healthy()
        assert deliver_request().status == 200

        cluster.kill_processes("node-2")
        lose_store(cluster)
        responses = []
        wait_until(lambda: responses.append(deliver_request()) or responses[-1].status != 503, "the store has formed")
        assert responses[-1].status == 409
        cluster.check_inserts_are_refused()
        cluster.run_command("admin", "restore-log", *flags)
        cluster.insert_lines(1)
        cluster.check_lines()


def test_late_consent_does_not_outlive_the_return_of_its_machine(tmp_path):
    def cut_power():
        cluster.kill_processes(*COORDINATORS, *NODES)
        cluster.start_processes(*COORDINATORS, "node-0", "node-1")
        wait_until(lambda: "--give-up" in str(cluster.get_status()), "the shard waits for node-2")

    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(1)
        cut_power()
        deliver_request = withhold_request(cluster, "restore-log", "--give-up", "machine-2")
        cluster.start_processes("node-2")
        cluster.wait_until_healthy()
        cut_power()
        assert deliver_request().status == 409
        cluster.run_command("admin", "restore-log", "--give-up", "machine-2")
        cluster.insert_lines(1)
        cluster.check_lines()


def test_late_consent_is_refused_by_nodes_that_have_seen_the_machine_return(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(1)
        cluster.kill_processes("node-2")
        deliveries = [withhold_request(cluster, "restore-log", *flags)
                      for flags in (["--allow-data-loss"], ["--give-up", "machine-2"])]
        cluster.start_processes("node-2")
        cluster.wait_until_healthy()
        cluster.kill_processes("node-2")
        lose_store(cluster)
        for deliver_request in deliveries:
            responses = []
            wait_until(lambda: responses.append(deliver_request()) or responses[-1].status != 503, "the store answers")
            assert responses[-1].status == 409 and b"node-2 has reached" in responses[-1].body


def test_paused_node_refuses_a_deletion_whose_proxy_keeps_the_connection_open(tmp_path):
    with make_cluster(tmp_path) as cluster, closing(cluster.open_connection("node-2")) as connection:
        cluster.send_signal(signal.SIGSTOP, "node-2")
        try:
            connection.request("POST", "/loki/api/v1/delete", LOKI_FORM,
                               {"Content-Type": "application/x-www-form-urlencoded"})
            time.sleep(2.5)
            cluster.run_command("insert", stdin=b'{"service": "app", "timestamp": 1700000001}')
        finally:
            cluster.send_signal(signal.SIGCONT, "node-2")
        assert connection.getresponse().status == 503
        cluster.wait_until_healthy()
        assert cluster.run_command("query", '{service="app"}', "--since", "2023-01-01T00:00:00Z").stdout


def test_node_that_pauses_before_it_has_the_scope_deletes_nothing(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        with closing(cluster.open_connection("node-3")) as connection:
            cluster.send_signal(signal.SIGSTOP, *NODES)
            try:
                connection.request("POST", "/loki/api/v1/delete", LOKI_FORM,
                                   {"Content-Type": "application/x-www-form-urlencoded"})
                time.sleep(0.2)
                cluster.send_signal(signal.SIGSTOP, "node-3")
                cluster.send_signal(signal.SIGCONT, *NODES)
                time.sleep(5.5)
                cluster.run_command("insert", stdin=b'{"service": "app", "timestamp": 1700000001}')
            finally:
                cluster.send_signal(signal.SIGCONT, *NODES, "node-3")
            assert connection.getresponse().status == 503
        cluster.wait_until_healthy()
        assert cluster.run_command("query", '{service="app"}', "--since", "2023-01-01T00:00:00Z").stdout


def test_deletions_that_a_proxy_has_queued_spare_later_lines(tmp_path):
    with make_cluster(tmp_path) as cluster, socket.create_server(("127.0.0.1", BASE_PORT + 31)) as proxy:
        for index, (path, end, expected_status) in enumerate([
                ("/loki/api/v1/delete", {}, b"400"), ("/loki/api/v1/delete", {"end": time.time_ns()}, b"204"),
                ("/loki/api/v1/delete", {"end": int(time.time()) + 3600}, b"400"),
                ("/api/v1/admin/delete", {}, b"400")]):
            with closing(HTTPConnection(*proxy.getsockname())) as client:
                client.request("POST", f"{path}?" + urlencode({"query": '{service="app"}', "start": 1, **end}))
            cluster.run_command("insert", stdin=make_lines("app", 1, index))
            with proxy.accept()[0] as queued, socket.create_connection(("127.0.0.1", BASE_PORT)) as node:
                node.sendall(queued.makefile("rb").read())
                assert node.makefile("rb").readline().split()[1] == expected_status
            assert len(cluster.export_lines("app")) == index + 1


def test_rolled_back_store_does_not_hide_a_shortening_of_the_retention(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes(*COORDINATORS)
        for name in COORDINATORS:
            shutil.copytree(cluster.directory / name, tmp_path / name)
        cluster.start_processes(*COORDINATORS)
        wait_until(lambda: cluster.send_request("POST", "/api/v1/admin/set-retention", retention="90d").status == 200,
                   "the retention is 90d")
        cluster.kill_processes(*COORDINATORS, *NODES)
        cluster.erase_disks(*COORDINATORS)
        for name in COORDINATORS:
            (tmp_path / name).rename(cluster.directory / name)
        for name in NODES:
            (cluster.directory / name / "cluster_map").unlink()
        cluster.start_processes(*COORDINATORS, *NODES)
        wait_until(lambda: (cluster.get_status() or {}).get("store_needs_restore"), "the rollback is noticed")
        assert cluster.send_request("POST", "/api/v1/admin/set-retention", retention="60d").status in (409, 503)
        cluster.run_command("admin", "restore-log")
        wait_until(lambda: cluster.get_status()["retention_seconds"] == 90 * 86400, "the retention is still 90d")
