"""A process serves only under its own id, name and machine."""

import subprocess
from contextlib import contextmanager

from coordinator_disks import restore_disk
from local_cluster import TIMEOUT_SECONDS, send_request, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 14300


def make_cluster(tmp_path):
    return OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], ["--part-interval", "20ms"])


@contextmanager
def run_node(cluster, name, directory_name, port, *flags, advertised_port=None):
    """Yields the process and its log file."""
    log_path = cluster.directory / f"{directory_name}.log"
    arguments = ["node", "--config", cluster.get_process("node-2")["config_file"], "--name", name,
                 "--data-dir", cluster.directory / directory_name, "--listen", f"127.0.0.1:{port}",
                 "--advertise-url", f"http://127.0.0.1:{port}", "--peer-listen", f"127.0.0.1:{port + 1}",
                 "--peer-advertise", f"127.0.0.1:{advertised_port or port + 1}", *flags]
    with log_path.open("w") as log, cluster.start_command(*arguments, stdout=log, stderr=subprocess.STDOUT) as process:
        try:
            yield process, log_path
        finally:
            process.kill()


def get_node(cluster, name):
    return next((node for node in cluster.get_status()["nodes"] if node["name"] == name), {})


def test_node_that_joined_a_rolled_back_store_stops_under_the_id_of_another(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes(*COORDINATORS)
        for name in COORDINATORS:
            subprocess.run(["cp", "-a", cluster.directory / name, tmp_path / name], check=True)
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.run_command("admin", "replace-node", "node-2", "node-3")
        cluster.wait_until_settled(lambda status: "node-3" in status["shards"][0]["placement"])
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS)
        cluster.erase_disks(*COORDINATORS)
        for name in COORDINATORS:
            (tmp_path / name).rename(cluster.directory / name)
        cluster.start_processes(*COORDINATORS)
        arguments = ["node-4", "node-4", BASE_PORT + 30, "--machine", "machine-4"]
        with run_node(cluster, *arguments) as (process, log_path):
            wait_until(lambda: "serving as node 3" in log_path.read_text(), "node-4 has the id of node-3")
            wait_until(lambda: cluster.run_command("admin", "restore-log", expected_exit_code=None).returncode == 0,
                       "restore-log succeeds")
            wait_until(lambda: process.poll() is not None, "node-4 exits")
            assert "that id belongs to node-3" in log_path.read_text()
        with run_node(cluster, *arguments) as (process, log_path):
            process.wait(TIMEOUT_SECONDS)
            assert "serving as node 3" not in log_path.read_text()
        cluster.wait_until_healthy()
        cluster.check_lines()


def test_node_that_has_joined_again_recovers_from_a_disk_of_its_former_id(tmp_path):
    def move_replica(source, target):
        cluster.run_command("admin", "replace-node", source, target)
        cluster.wait_until_settled(lambda status: target in status["shards"][0]["placement"])

    def restart_and_check():
        cluster.run_cluster_command("start", "node-2", check=False)  # As a supervisor does after an exit.
        return cluster.get_status()["health"] == "healthy"

    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.insert_lines(1)
        cluster.kill_processes("node-2")
        (cluster.directory / "node-2").rename(tmp_path / "old-disk")
        move_replica("node-2", "node-3")
        cluster.run_command("admin", "remove-node", "node-2")
        cluster.start_processes("node-2")
        wait_until(lambda: get_node(cluster, "node-2"), "node-2 has joined again")
        move_replica("node-3", "node-2")
        cluster.kill_processes("node-2")
        cluster.erase_disks("node-2")
        (tmp_path / "old-disk").rename(cluster.directory / "node-2")
        wait_until(restart_and_check, "node-2 serves under its new id")
        cluster.check_lines()


def test_superseded_process_stays_out_while_its_successor_runs(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes("node-2")
        first_arguments, first_url = ["node-2", "node-2", BASE_PORT + 30], f"http://127.0.0.1:{BASE_PORT + 30}"
        with run_node(cluster, *first_arguments) as (first, _):
            wait_until(lambda: get_node(cluster, "node-2")["url"] == first_url, "the first process has registered")
            with run_node(cluster, "node-2", "second", BASE_PORT + 32) as (second, _):
                assert first.wait(TIMEOUT_SECONDS) != 0
                with run_node(cluster, *first_arguments) as (restarted, log_path):
                    wait_until(lambda: restarted.poll() is not None or second.poll() is not None, "one of them exits")
                    assert second.poll() is None and "stop it first" in log_path.read_text()
        # The second process has got a name of its own.
        with run_node(cluster, "node-3", "third", BASE_PORT + 32, "--machine", "machine-3"):
            wait_until(lambda: get_node(cluster, "node-3").get("reachable"), "node-3 has joined")
            with run_node(cluster, *first_arguments):
                wait_until(lambda: get_node(cluster, "node-2")["url"] == first_url, "the first process is back")
                cluster.wait_until_healthy()


def test_superseded_process_stays_out_although_it_cannot_reach_its_successor(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes("node-2")
        first_arguments = ["node-2", "node-2", BASE_PORT + 30]
        with run_node(cluster, *first_arguments) as (first, _):
            wait_until(lambda: str(BASE_PORT + 30) in get_node(cluster, "node-2")["url"], "the first has registered")
            with run_node(cluster, "node-2", "second", BASE_PORT + 32, advertised_port=BASE_PORT + 35) as (second, _):
                assert first.wait(TIMEOUT_SECONDS) != 0
                with run_node(cluster, *first_arguments) as (restarted, log_path):
                    wait_until(lambda: restarted.poll() is not None or second.poll() is not None, "one of them exits")
                    assert second.poll() is None and "stop it first" in log_path.read_text()


def test_moved_node_registers_its_machine_and_site_unless_a_peer_is_there(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes("node-2")
        with run_node(cluster, "node-2", "node-2", BASE_PORT + 30, "--machine", "machine-9", "--site", "east"):
            wait_until(lambda: str(BASE_PORT + 30) in get_node(cluster, "node-2")["url"], "node-2 has registered")
            assert [get_node(cluster, "node-2")[key] for key in ("machine", "site")] == ["machine-9", "east"]
        with run_node(cluster, "node-2", "node-2", BASE_PORT + 32, "--machine", "machine-0") as (process, log_path):
            assert process.wait(TIMEOUT_SECONDS) != 0
            assert "node-0 has another replica of shard 0" in log_path.read_text()
        assert len({get_node(cluster, name)["machine"] for name in NODES}) == 3


def test_node_with_a_forked_map_neither_backs_up_nor_counts_only_its_shards(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes(*COORDINATORS)
        for name in COORDINATORS:
            subprocess.run(["cp", "-a", cluster.directory / name, cluster.directory / f"{name}.copy"], check=True)
        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        cluster.run_command("admin", "add-shards", "--total", 2)
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS)
        for name in COORDINATORS:
            restore_disk(cluster, name)
        cluster.start_processes(*COORDINATORS)
        with run_node(cluster, "node-4", "node-4", BASE_PORT + 30, "--machine", "machine-4") as (_, log_path):
            wait_until(lambda: "serving as node 3" in log_path.read_text(), "node-4 has forked the map")
            url = f"http://127.0.0.1:{BASE_PORT + 30}"

            def is_dry_run_refused():
                response = send_request("POST", url, "/api/v1/admin/delete?query=%7B%7D&dry_run")
                assert response.status != 200
                return b"routing version 1" in response.body

            wait_until(is_dry_run_refused, "the dry run names the routing version")
            result = cluster.run_command("admin", "backup", tmp_path / "backup", "--url", url, expected_exit_code=None)
            assert result.returncode != 0 and b"routing version 1" in result.stderr
