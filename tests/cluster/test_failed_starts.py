"""A start that fails because of its settings deletes nothing that it did not create."""

import fcntl
import os
import shutil
import socket
import subprocess
from contextlib import contextmanager, suppress

import pytest
from coordinator_disks import DISK_FAULTS, VICTIM, get_voter_ids, run_checked_cluster, wait_for_new_member
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, send_request, wait_until

BASE_PORT = 14000


def run_until_judged(cluster, tmp_path, flag):
    """Runs the stopped victim with `flag`, and returns its log."""
    log_path = tmp_path / "coordinator.log"
    arguments = ["--config", cluster.get_process(VICTIM)["config_file"], f"--etcd-flag={flag}"]
    with log_path.open("w") as log:
        process = cluster.start_command("coordinator", *arguments, stdout=log, stderr=log)
    try:
        wait_until(lambda: any(f"{verb} the disk" in log_path.read_text() for verb in ("keeping", "discarding")),
                   "the coordinator has judged its disk")
    finally:
        process.terminate()
        process.wait(TIMEOUT_SECONDS)
    return log_path.read_text()


# etcd parses each flag. It rejects the first before it opens its data directory, and fails on the others later.
@pytest.mark.parametrize("flag", ["--heartbeat-interval=200", "--auth-token=unknown", "--max-request-bytes=10",
                                  f"--listen-metrics-urls=http://127.0.0.1:{BASE_PORT}"])
def test_invalid_etcd_setting_keeps_the_disk_and_the_membership(tmp_path, flag):
    with run_checked_cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        old_ids = get_voter_ids(cluster)
        cluster.run_cluster_command("stop", VICTIM)
        assert "discarding the disk" not in run_until_judged(cluster, tmp_path, flag)
        cluster.run_cluster_command("start", VICTIM)
        wait_until(lambda: get_voter_ids(cluster, VICTIM) == old_ids, "the member is back under its id")


@contextmanager
def limit_free_space(cluster, tmp_path, free_bytes):
    """Moves the stopped victim's data, and its temporary directory, to a file system with `free_bytes` free."""
    directory = cluster.directory / VICTIM
    shutil.copytree(directory, tmp_path / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", directory], check=True)
    try:
        shutil.copytree(tmp_path / "saved", directory, dirs_exist_ok=True)
        size = shutil.disk_usage(directory).used + free_bytes
        subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)
        cluster.environment["TMPDIR"] = str(directory)
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_invalid_etcd_setting_keeps_a_nearly_full_disk(tmp_path):
    with run_checked_cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        cluster.run_cluster_command("stop", VICTIM)
        with limit_free_space(cluster, tmp_path, 100_000_000):
            log = run_until_judged(cluster, tmp_path, f"--listen-metrics-urls=http://127.0.0.1:{BASE_PORT}")
        assert "discarding the disk" not in log
        cluster.run_cluster_command("start", VICTIM)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_damaged_member_rejoins_on_a_nearly_full_disk(tmp_path):
    with run_checked_cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        old_ids = get_voter_ids(cluster)
        cluster.kill_processes(VICTIM)
        DISK_FAULTS["damaged database"](cluster)
        with limit_free_space(cluster, tmp_path, 70_000_000):
            cluster.run_cluster_command("start", VICTIM)
            wait_for_new_member(cluster, VICTIM, old_ids)
            cluster.kill_processes(VICTIM)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_stopped_member_keeps_the_space_of_its_next_segment_or_starts_without_it(tmp_path):
    with run_checked_cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        old_ids = get_voter_ids(cluster)
        cluster.run_cluster_command("stop", VICTIM)
        spare_segment = cluster.directory / VICTIM / "etcd/member/wal/0.tmp"
        assert spare_segment.stat().st_blocks * 512 >= 64_000_000
        with limit_free_space(cluster, tmp_path, 4_000_000):
            cluster.run_cluster_command("start", VICTIM)
            wait_until(lambda: get_voter_ids(cluster, VICTIM) == old_ids, "the member is back under its id")
            assert spare_segment.is_file()
            cluster.run_cluster_command("stop", VICTIM)
            spare_segment.unlink()
            size = shutil.disk_usage(spare_segment.parent).used + 16_000_000
            subprocess.run(["mount", "-o", f"remount,size={size}", cluster.directory / VICTIM], check=True)
            cluster.run_cluster_command("start", VICTIM)
            wait_until(lambda: get_voter_ids(cluster, VICTIM) == old_ids, "the member is back under its id")
            wait_until(lambda: not spare_segment.exists(), "neither a failed allocation nor its blocker remains")
            cluster.kill_processes(VICTIM)


def test_flag_that_moves_the_files_of_etcd_is_refused(tmp_path):
    result = LocalCluster(tmp_path, BASE_PORT).run_command(
        "coordinator", "--name", "a", "--cluster-id", "1", "--data-dir", tmp_path,
        "--listen", f"127.0.0.1:{BASE_PORT}", "--peer-listen", f"127.0.0.1:{BASE_PORT + 1}",
        "--store-endpoints", f"http://127.0.0.1:{BASE_PORT}", f"--etcd-flag=--wal-dir={tmp_path}/wal",
        expected_exit_code=2)
    assert b"--wal-dir" in result.stderr


def test_damaged_member_rejoins_without_a_temporary_directory(tmp_path):
    with run_checked_cluster(tmp_path / "cluster", BASE_PORT) as cluster:
        old_ids = get_voter_ids(cluster)
        cluster.kill_processes(VICTIM)
        DISK_FAULTS["damaged database"](cluster)
        # No directory can be created there.
        cluster.run_command("cluster", "start", "--data-dir", cluster.directory, VICTIM, TMPDIR="/proc")
        wait_for_new_member(cluster, VICTIM, old_ids)


def test_first_up_refuses_and_keeps_a_foreign_config_directory(tmp_path):
    foreign_path = tmp_path / "config" / "application.yml"
    foreign_path.parent.mkdir()
    foreign_path.write_text("key: value\n")
    cluster = LocalCluster(tmp_path, BASE_PORT)
    result = cluster.run_command("cluster", "up", "--detach", "--data-dir", tmp_path, "--base-port", BASE_PORT,
                                 "--set", "coordinator.etcd_program=no-such-etcd", expected_exit_code=None)
    assert foreign_path.exists()
    assert result.returncode == 2 and b"belongs to no cluster" in result.stderr


def test_first_up_keeps_a_file_that_is_named_like_a_node(tmp_path):
    (tmp_path / "node-0").write_text("notes")
    LocalCluster(tmp_path, BASE_PORT).run_command(
        "cluster", "up", "--detach", "--data-dir", tmp_path, "--base-port", BASE_PORT,
        "--set", "coordinator.etcd_program=no-such-etcd", expected_exit_code=2)
    assert (tmp_path / "node-0").read_text() == "notes"


@contextmanager
def run_first_up(cluster, *flags):
    with cluster.start_command("cluster", "up", "--detach", "--data-dir", cluster.directory, "--base-port", BASE_PORT,
                               *flags) as process:
        try:
            yield process
        finally:
            process.kill()
            cluster.run_cluster_command("down", check=False)


def test_failed_first_up_keeps_acknowledged_lines(tmp_path):
    def is_insert_acknowledged():
        with suppress(OSError):
            return send_request("POST", f"http://127.0.0.1:{BASE_PORT}", "/api/v1/insert", make_lines("early", 1),
                                {"Idempotency-Key": "1"}).status == 200

    cluster = LocalCluster(tmp_path / "cluster", BASE_PORT, ["--set", "node-3.token_file="])
    # node-3 waits at its start until the pipe has data, and then exits.
    token_file = tmp_path / "tokens.toml"
    os.mkfifo(token_file)
    with run_first_up(cluster, "--nodes", 4, "--shards", 1, "--set", f"node-3.token_file={token_file}") as first_up:
        wait_until(is_insert_acknowledged, "node-0 has acknowledged a line")
        # On a slow host, `up` has stopped waiting for node-3 by now, and may succeed.
        with suppress(OSError), open(os.open(token_file, os.O_WRONLY | os.O_NONBLOCK), "w") as pipe:
            pipe.write("invalid")
        first_up.wait(TIMEOUT_SECONDS)
    assert (cluster.directory / "node-0").exists()
    with cluster:
        assert len(cluster.export_lines("early")) == 1


def test_failed_restore_keeps_the_cluster_of_a_concurrent_up(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", BASE_PORT)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        cluster.environment |= {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret",
                                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.getsockname()[1]}"}
        with (run_first_up(cluster, "--restore-from", "s3://bucket") as restore, server.accept()[0] as connection,
              run_first_up(cluster, "--shards", 1) as second_up):
            connection.recv(65536)
            with suppress(subprocess.TimeoutExpired):
                second_up.wait(8)  # It either waits for the restore, or has written its configuration by then.
            connection.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
            assert restore.wait(TIMEOUT_SECONDS) != 0 and second_up.wait(TIMEOUT_SECONDS) == 0
            assert (cluster.config_directory / "cluster.toml").exists()
            cluster.run_command("insert", "--url", f"127.0.0.1:{BASE_PORT}", stdin=make_lines("kept", 1))
            cluster.run_cluster_command("down")
            with pytest.raises(ConnectionError):
                send_request("GET", f"http://127.0.0.1:{BASE_PORT}", "/ready")
    with cluster:
        assert len(cluster.export_lines("kept")) == 1


def test_second_up_waits_only_for_its_timeout(tmp_path):
    with (tmp_path / "up.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result = LocalCluster(tmp_path, BASE_PORT).run_cluster_command("up", "--timeout", "1s", check=False)
    assert result.returncode != 0 and "up.lock is in use" in result.stderr


def test_first_up_starts_no_process_if_a_port_is_in_use(tmp_path):
    """A node of a restored cluster would merge parts, and `up` would then keep the cluster at these ports."""
    with socket.create_server(("127.0.0.1", BASE_PORT + 2)):
        result = LocalCluster(tmp_path, BASE_PORT).run_cluster_command("up", "--base-port", BASE_PORT, check=False)
    assert "cannot start node-2" in result.stderr
    assert not list(tmp_path.glob("*/*"))
    LocalCluster(tmp_path, BASE_PORT).run_cluster_command("down")
