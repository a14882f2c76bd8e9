"""The reported health agrees with what inserts and queries get, and names the cause."""

import base64
import os
import re
import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress

import pytest

from harness import HttpStatusError
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster, call_etcd

BASE_PORT = 8740


def make_cluster(tmp_path, *options):
    return OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 2, *options], ["--part-interval", "100ms"])


def wait_for_status(cluster, is_expected):
    statuses = []
    wait_until(lambda: statuses.append(cluster.get_status()) or is_expected(statuses[-1]), "the status has changed")
    return statuses[-1]


def send_insert(cluster):
    return cluster.send_request("POST", "/api/v1/insert", b"line\n")


def test_full_disks_are_reported_before_any_insert_and_named_in_its_error(tmp_path):
    with make_cluster(tmp_path, "--set", "node-1.reserved_disk=900TB") as cluster:
        assert cluster.get_status()["health"] == "degraded"
        assert cluster.read_metric("wintrail_disk_problem", "node-1") == 1
        cluster.insert_lines(2)

        # The machine that is down must not hide the full one.
        cluster.kill_processes("node-2")
        assert send_insert(cluster).get_error_code() == "disk_full"
        with (cluster.directory / "config/node-2/config.toml").open("a") as configuration:
            configuration.write('\nreserved_disk = "900TB"\n')
        cluster.run_cluster_command("up", "--detach")
        status = cluster.get_status()
        assert status["health"] == "unavailable" and "Nodes whose disk is full: node-1, node-2" in status["problems"]
        assert {(shard["accepts_inserts"], shard["insert_error"], shard["serves_queries"])
                for shard in status["shards"]} == {(False, "disk_full", True)}
        assert send_insert(cluster).get_error_code() == "disk_full"
        cluster.check_lines()


def test_full_disk_gets_no_new_replica(tmp_path):
    with make_cluster(tmp_path, "--nodes", 7, "--machines", 7, "--set", "node-6.reserved_disk=900TB") as cluster:
        def count_replicas():
            return sum(replica["node"] == "node-6" for shard in cluster.get_status()["shards"]
                       for replica in shard["replicas"])

        replica_count = count_replicas()
        result = cluster.run_command("admin", "replace-node", "node-0", "node-6", expected_exit_code=1)
        assert b"the disk of node-6 is full" in result.stderr
        cluster.run_command("admin", "add-shards", "--total", 4)
        assert count_replicas() == replica_count


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_default_reserve_grows_with_the_disk(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.run_cluster_command("stop", "node-1")
        directory = cluster.directory / "node-1"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2500m", "tmpfs", directory], check=True)
        try:
            cluster.run_cluster_command("start", "node-1")
            cluster.wait_until_healthy()
            subprocess.run(["fallocate", "-l", "2476MiB", directory / "padding"], check=True)
            wait_until(lambda: cluster.read_metric("wintrail_disk_problem", "node-1") == 1, "the disk counts as full")
            assert shutil.disk_usage(directory).free > 18 << 20
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_coordinator_starts_new_log_segments_on_a_small_disk_that_its_node_has_filled(tmp_path):
    names, disk = ["node-1", "coordinator-1"], tmp_path / "disk"
    with make_cluster(tmp_path) as cluster, ExitStack() as mounts:
        def mount_directory(*arguments):
            subprocess.run(["mount", *arguments], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", arguments[-1]], check=True)

        def get_disk_problem():
            return next(node for node in cluster.get_status()["nodes"] if node["name"] == "node-1").get("disk_problem")

        def fill_disk(free_bytes):
            (disk / "padding").unlink(missing_ok=True)
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - free_bytes), disk / "padding"],
                           check=True)

        def extend_log():
            # The comparison fails, so that only the log grows.
            comparison = {"key": "eA==", "target": "VALUE", "value": base64.b64encode(bytes(1_000_000)).decode()}
            with suppress(OSError, HttpStatusError):
                return call_etcd(cluster.get_process("coordinator-1")["url"], "/v3/kv/txn",
                                 {"compare": [comparison], "success": [{"request_delete_range": {"key": "eA=="}}]})
            assert "etcd exited" not in cluster.read_log("coordinator-1")

        cluster.run_cluster_command("stop", *names)
        disk.mkdir()
        mount_directory("-t", "tmpfs", "-o", "size=512m", "tmpfs", disk)
        for name in names:
            shutil.copytree(cluster.directory / name, disk / name)
            mount_directory("--bind", disk / name, cluster.directory / name)
        cluster.run_cluster_command("start", *names)
        cluster.wait_until_healthy()
        fill_disk(16 << 20)
        wait_until(get_disk_problem, "the disk counts as full")
        fill_disk(int(float(re.search(r"--reserved-disk is ([0-9.]+) MB", get_disk_problem())[1]) * 1e6))
        # etcd keeps two full segments beside the current one and the spare, until it next deletes old ones.
        while len(list((disk / "coordinator-1/etcd/member/wal").glob("*.wal"))) < 3:
            wait_until(extend_log, "coordinator-1 commits an entry")
        wait_until(extend_log, "coordinator-1 commits an entry")


def break_disk_probe(path):
    path.unlink(missing_ok=True)
    with suppress(FileExistsError):
        path.mkdir()
    return path.is_dir()


@pytest.mark.parametrize("fails_writes", [True, False])
def test_deletion_passes_a_stalled_disk(tmp_path, fails_writes):
    with make_cluster(tmp_path) as cluster:
        assert send_insert(cluster).status == 200
        cluster.wait_until_healthy()
        # Opening a FIFO blocks.
        shard = next(shard for shard in cluster.get_status()["shards"] if shard["rows"])
        directory = cluster.directory / shard["placement"][0]
        wait_until(lambda: list(directory.rglob("*.part")), "the preferred replica has the part")
        if fails_writes:
            wait_until(lambda: break_disk_probe(directory / "disk_probe"), "the disk counts as failed")
        for path in directory.rglob("*.part"):
            os.mkfifo(tmp_path / "fifo")
            os.replace(tmp_path / "fifo", path)
        assert b"hidden 1 lines" in cluster.run_command("admin", "delete", "{}", "-w", "line", "--yes").stdout


def test_log_is_trimmed_and_a_coordinator_restarts_while_the_live_keys_exceed_the_quota(tmp_path):
    quota_flag = "coordinator.etcd_flag=--quota-backend-bytes=1000000"
    with OperatedCluster(tmp_path, BASE_PORT, ["--shards", 1, "--set", quota_flag], ["--part-interval", "20ms"]) \
            as cluster:
        url = cluster.get_process("coordinator-0")["url"]

        def encode_bytes(value):
            return base64.b64encode(value).decode()

        def is_log_trimmed():
            keys = {"key": encode_bytes(b"/wintrail/log/"), "range_end": encode_bytes(b"/wintrail/log0")}
            with suppress(OSError):
                return len(call_etcd(url, "/v3/kv/range", keys | {"serializable": True})["kvs"]) <= 2

        def exceeds_quota():
            with suppress(OSError, HttpStatusError):
                call_etcd(url, "/v3/kv/put", {"key": encode_bytes(os.urandom(8)), "value": encode_bytes(bytes(50_000))})
            return send_insert(cluster).status != 200

        cluster.insert_lines(10)
        wait_until(exceeds_quota, "the store is full")
        for name in NODES:
            with (cluster.directory / f"config/{name}/config.toml").open("a") as configuration:
                configuration.write("\nlog_retention_entries = 2\n")
        cluster.run_cluster_command("stop", *NODES, "coordinator-1")
        vote_count = cluster.read_log("coordinator-1").count(": voting")
        cluster.run_cluster_command("start", *NODES, "coordinator-1")
        wait_until(lambda: exceeds_quota() and is_log_trimmed(), "the log is trimmed")
        wait_until(lambda: cluster.read_log("coordinator-1").count(": voting") > vote_count, "coordinator-1 votes")


def test_space_alarm_is_named_and_cleared(tmp_path):
    with make_cluster(tmp_path, "--set", "coordinator.etcd_flag=--quota-backend-bytes=8000000") as cluster:
        url = cluster.get_process("coordinator-0")["url"]
        for name in COORDINATORS:  # Only the supervisors, so that the alarm stays.
            os.kill(cluster.get_process(name)["pid"], signal.SIGSTOP)
        try:
            value = base64.b64encode(bytes(500_000)).decode()
            with pytest.raises(HttpStatusError):
                wait_until(lambda: not call_etcd(url, "/v3/kv/put", {"key": "eA==", "value": value}), "etcd is full")
            response = send_insert(cluster)
            assert response.get_error_code() == "disk_full" and b"NOSPACE" in response.body
            status = cluster.get_status()
            assert (status["health"], status["store_alarms"]) == ("unavailable", ["NOSPACE"])
            assert cluster.read_metric("wintrail_store_refuses_writes") == 1
        finally:
            for name in COORDINATORS:
                cluster.send_signal(signal.SIGCONT, name)
        wait_for_status(cluster, lambda status: status["health"] == "healthy" and all(
            coordinator["database_bytes"] < 4_000_000 for coordinator in status["coordinators"]))
        cluster.insert_lines(2)

        # No supervisor owns the alarm of a member that has been removed.
        call_etcd(url, "/v3/maintenance/alarm", {"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"})
        cluster.wait_until_healthy()
        cluster.insert_lines(2)
        cluster.check_lines()


def test_status_asks_for_a_restore_while_the_coordinators_are_empty(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.kill_processes(*COORDINATORS)
        cluster.erase_disks(*COORDINATORS)
        cluster.start_processes(*COORDINATORS)
        status = wait_for_status(cluster, lambda status: status["store_needs_restore"] and not status["store_quorum"])
        assert "restore-log" in str(status["problems"]) and "start the stopped" not in str(status["problems"])


def test_lost_coordinators_and_machines(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(2)
        cluster.kill_processes("coordinator-1")
        status = wait_for_status(cluster, lambda status: status["problems"] == [
            "Unreachable coordinators: coordinator-1"])
        assert status["health"] == "degraded"
        assert cluster.read_metric("wintrail_coordinator_voting") == 2

        cluster.kill_processes("node-1", "node-2", "coordinator-2")
        assert cluster.send_request("GET", "/api/v1/query", query="{}").status == 503
        assert not any(shard["serves_queries"] or shard["accepts_inserts"] for shard in cluster.get_status()["shards"])


def test_size_of_a_shard_without_replicas_is_unknown(tmp_path):
    with make_cluster(tmp_path, "--nodes", 4) as cluster:
        cluster.insert_lines(2)
        status = cluster.get_status()
        assert status["totals_complete"]
        cluster.kill_processes(*status["shards"][0]["placement"])
        status = cluster.get_status()
        assert not status["totals_complete"] and status["shards"][1]["rows"] is not None
        assert [status["shards"][0][field] for field in ["rows", "bytes", "part_count", "log_position"]] == [None] * 4
        assert "incomplete" in cluster.run_text_command("status", check=False).stdout


def test_replica_that_waits_for_an_absent_node_leaves_its_node_ready(tmp_path):
    with make_cluster(tmp_path) as cluster:
        cluster.insert_lines(1)
        cluster.kill_processes(*COORDINATORS, *NODES)
        cluster.run_cluster_command("start", *COORDINATORS, "node-0", "node-1")
        wait_until(lambda: cluster.send_request("GET", "/ready").status == 200, "node-0 is ready")
        assert "starting" in {replica["state"] for replica in cluster.get_status()["shards"][0]["replicas"]}
