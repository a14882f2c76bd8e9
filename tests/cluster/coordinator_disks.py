"""Faults of coordinators' disks, for the tests of the store."""

import os
import shutil
import signal
import time
from contextlib import contextmanager

from local_cluster import wait_until
from operated_cluster import OperatedCluster, call_etcd

VICTIM = "coordinator-1"


@contextmanager
def run_checked_cluster(directory, base_port):
    """Inserts lines before and after the test, and checks all of them."""
    with OperatedCluster(directory / "cluster", base_port, ["--shards", 2]) as cluster:
        cluster.insert_lines(4)
        yield cluster
        cluster.insert_lines(4)
        cluster.check_lines()


def get_voter_ids(cluster, witness="coordinator-0"):
    try:
        members = call_etcd(cluster.get_process(witness)["url"], "/v3/cluster/member/list")["members"]
    except OSError:
        return {}
    return {member["name"]: member["ID"] for member in members if "name" in member and not member.get("isLearner")}


def wait_for_new_member(cluster, name, old_ids):
    wait_until(lambda: get_voter_ids(cluster).get(name, old_ids[name]) != old_ids[name], f"{name} votes under a new id")


def copy_disk(cluster, name):
    """Takes a snapshot of the running member."""
    pid = cluster.get_process(name)["pid"]
    os.killpg(pid, signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
    os.killpg(pid, signal.SIGCONT)


def restore_disk(cluster, name):
    cluster.erase_disks(name)
    (cluster.directory / f"{name}.copy").rename(cluster.directory / name)


def overwrite_files(directory, pattern):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.write(b"\xa5" * min(path.stat().st_size, 16384))


DISK_FAULTS = {
    "empty": lambda cluster: cluster.erase_disks(VICTIM),
    "old": lambda cluster: restore_disk(cluster, VICTIM),
    "damaged log": lambda cluster: overwrite_files(cluster.directory / VICTIM, "etcd/member/wal/*.wal"),
    "damaged database": lambda cluster: overwrite_files(cluster.directory / VICTIM, "etcd/member/snap/db"),
    "damaged marker": lambda cluster: overwrite_files(cluster.directory / VICTIM, "marker"),
}


def restore_log(cluster):
    wait_until(lambda: cluster.run_text_command("admin", "restore-log", check=False).returncode == 0,
               "restore-log ends")
