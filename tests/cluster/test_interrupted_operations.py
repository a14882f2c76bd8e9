"""Operations complete, or status says why they wait, when a process stops in the middle."""

import os
import shutil
import signal
import subprocess

import pytest
from local_cluster import TIMEOUT_SECONDS, make_lines, wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 14400


def make_cluster(tmp_path, *node_flags, options=()):
    return OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1, *options],
                           ["--part-interval", "20ms", *node_flags])


def test_replacement_waits_while_its_source_is_the_last_replica(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.insert_lines(1)
        cluster.wait_until_settled(lambda status: not any(
            replica.get("lag") or replica.get("pending_parts") for replica in status["shards"][0]["replicas"]))
        cluster.kill_processes("node-1", "node-2")
        result = cluster.run_command("admin", "replace-node", "node-0", "node-3", expected_exit_code=1)
        assert b"shard 0 cannot move while" in result.stderr
        status = cluster.get_status()
        assert sorted(status["shards"][0]["placement"]) == NODES
        assert any(problem.startswith("Draining nodes are waiting") for problem in status["problems"])
        cluster.check_lines()
        cluster.start_processes("node-1", "node-2")
        cluster.wait_until_settled(lambda status: "node-3" in status["shards"][0]["placement"])
        cluster.check_lines()


def test_replacement_by_a_dead_node_is_refused(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.kill_processes("node-3")
        response = cluster.send_request("POST", "/api/v1/admin/replace-node", old="node-0", new="node-3")
        assert response.status == 503 and b"node-3 does not answer" in response.body
        assert {node["state"] for node in cluster.get_status()["nodes"]} == {"active"}


def test_up_starts_the_nodes_that_were_still_shutting_down(tmp_path):
    with make_cluster(tmp_path, "--shutdown-delay", "7s") as cluster:
        old_pid = cluster.get_process("node-1")["pid"]
        cluster.send_signal(signal.SIGTERM, "node-1")
        wait_until(lambda: cluster.send_request("GET", "/ready", name="node-1").status == 503, "node-1 shuts down")
        cluster.run_cluster_command("up", "--detach")
        assert cluster.get_process("node-1")["pid"] != old_pid
        cluster.wait_until_healthy()
        cluster.kill_processes(*NODES)


def test_status_is_degraded_during_a_shutdown(tmp_path):
    with make_cluster(tmp_path, "--shutdown-delay", "10m") as cluster:
        cluster.wait_until_healthy()
        cluster.send_signal(signal.SIGTERM, "node-1")
        try:
            wait_until(lambda: cluster.send_request("GET", "/ready", name="node-1").status == 503, "node-1 shuts down")
            assert b"shutting down: node-1" in cluster.run_command("status", expected_exit_code=5).stdout
        finally:
            cluster.send_signal(signal.SIGKILL, *NODES)


def test_retiring_replica_does_not_count_for_the_alerts(tmp_path):
    with make_cluster(tmp_path, "--send-bandwidth", "10kB") as cluster:
        cluster.run_command("insert", stdin=os.urandom(2_000_000).hex("\n", 100).encode())
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.run_command("admin", "replace-node", "node-0", "node-3")
        assert cluster.get_status()["shards"][0]["retiring"] == ["node-0"]
        series = cluster.send_request("GET", "/metrics").parse_metrics()
        assert 'wintrail_replica_parts{shard="0"}' in series and 'wintrail_replica_active{shard="0"}' not in series


def test_gateway_that_cannot_reach_the_replicas_degrades_the_status(tmp_path):
    # Its peers accept its certificate when they dial it, but not when it dials them.
    with make_cluster(tmp_path, options=["--secure", "--nodes", 4, "--set", "node-3.gateway_only=true"]) as cluster:
        cluster.environment |= cluster.get_credential_variables()
        cluster.wait_until_healthy()
        cluster.kill_processes("node-3")
        config = cluster.config_directory
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", "/CN=node-3", "-CA", config / "ca.pem", "-CAkey", config / "ca-key.pem",
                        "-addext", "basicConstraints=CA:FALSE", "-addext", "extendedKeyUsage=serverAuth",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-out", config / "node-3/certificate.pem",
                        "-keyout", config / "node-3/key.pem"], check=True, capture_output=True)
        with (config / "node-3/config.toml").open("a") as settings:
            for key, path in [("ca", "ca.pem"), ("cert", "certificate.pem"), ("key", "key.pem")]:
                settings.write(f'store_tls_{key}_file = "{config / "node-0" / path}"\n')
        cluster.start_processes("node-3")
        wait_until(lambda: cluster.get_status()["nodes"][3].get("unreachable_peers") == NODES, "the links are named")
        assert cluster.get_status()["health"] != "healthy"
        # On a loaded machine, a probe that times out makes one status "unavailable".
        wait_until(lambda: (status := cluster.get_status())["health"] == "degraded"
                   and status["nodes"][3].get("unreachable_peers") == NODES, "the status is degraded")


@pytest.mark.parametrize("keeps_disk", [True, False])
def test_replaced_coordinator_stays_out_while_its_replacement_is_down(tmp_path, keeps_disk):
    def start_replacement():
        vote_count = cluster.read_log("coordinator-2").count(": voting")
        cluster.start_processes("coordinator-2")
        wait_until(lambda: cluster.read_log("coordinator-2").count(": voting") > vote_count, "the replacement votes")

    with make_cluster(tmp_path) as cluster:
        wait_until(lambda: ": voting" in cluster.read_log("coordinator-2"), "the original votes")
        cluster.kill_processes("coordinator-2")
        old_config = shutil.copy(cluster.get_process("coordinator-2")["config_file"], tmp_path)
        (cluster.directory / "coordinator-2").rename(tmp_path / ("old-data" if keeps_disk else "lost-data"))
        cluster.run_command("cluster", "replace-coordinator", "--config-dir", cluster.config_directory, "coordinator-2",
                            "--host", "127.0.0.1", "--store-port", BASE_PORT + 30, "--store-peer-port", BASE_PORT + 31)
        start_replacement()
        cluster.kill_processes("coordinator-2")
        log_path = tmp_path / "old.log"
        with log_path.open("w") as log, cluster.start_command(
                "coordinator", "--config", old_config, "--data-dir", tmp_path / "old-data", stdout=log,
                stderr=subprocess.STDOUT) as old:
            try:
                wait_until(lambda: any(text in log_path.read_text() for text in ("has replaced", "as a learner")),
                           "the old coordinator has decided")
                assert "has replaced this one" in log_path.read_text()
                start_replacement()
            finally:
                old.terminate()


def test_up_succeeds_after_the_removal_of_a_dead_node(tmp_path):
    with make_cluster(tmp_path, options=["--nodes", 4]) as cluster:
        name = cluster.get_status()["shards"][0]["placement"][0]
        cluster.kill_processes(name)
        cluster.run_command("admin", "drain", name)
        wait_until(lambda: cluster.run_command("admin", "remove-node", name, expected_exit_code=None).returncode == 0,
                   "the node is removed")
        for _ in range(2):
            cluster.run_cluster_command("down")
            cluster.run_cluster_command("up", "--detach")
            cluster.run_command("insert", stdin=make_lines("after", 1))


def test_simultaneous_additions_get_different_names(tmp_path):
    cluster = make_cluster(tmp_path)
    flags = ["--config-dir", tmp_path / "production"]
    cluster.run_command("cluster", "init", *flags, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
    commands = [cluster.start_command("cluster", "add-node", *flags, "--hosts", f"127.0.0.{index}")
                for index in range(4, 12)]
    assert [command.wait(TIMEOUT_SECONDS) for command in commands] == [0] * 8
    assert len(list((tmp_path / "production").glob("node-*"))) == 11
