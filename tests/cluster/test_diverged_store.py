"""Members whose raft logs have diverged from the quorum's."""

import shutil
import signal
from base64 import b64encode

import pytest

from coordinator_disks import (copy_disk, get_voter_ids, restore_disk, restore_log, run_checked_cluster,
                               wait_for_new_member)
from local_cluster import wait_until
from operated_cluster import COORDINATORS, call_etcd

BASE_PORT = 8150
LOST_KEY = b64encode(b"lost").decode()


@pytest.fixture
def cluster(tmp_path):
    with run_checked_cluster(tmp_path, BASE_PORT) as cluster:
        yield cluster


def extend_raft_log(cluster, name, entry_count, key="eA=="):
    """Returns the raft term at the last entry."""
    responses = []

    def commit_entry():
        try:
            responses.append(call_etcd(cluster.get_process(name)["url"], "/v3/kv/put", {"key": key}))
        except OSError:
            return False
        return True
    for _ in range(entry_count):
        wait_until(commit_entry, f"{name} commits an entry")
    return int(responses[-1]["header"]["raft_term"])


def diverge_first_member(cluster, lost_entry_count=20, new_entry_count=100):
    """Leaves coordinator-0 frozen, with committed entries that the running quorum of the others has overwritten."""
    first, *others = COORDINATORS
    for name in others:
        copy_disk(cluster, name)
    lost_term = extend_raft_log(cluster, first, lost_entry_count)
    cluster.send_signal(signal.SIGSTOP, first)
    cluster.kill_processes(*others)
    for name in others:
        restore_disk(cluster, name)
    # Each restart raises the term, so that coordinator-0 cannot take the new entries for its own, or win an election.
    term = 0
    while term <= lost_term:
        cluster.run_cluster_command("stop", *others)
        cluster.run_cluster_command("start", *others)
        term = extend_raft_log(cluster, others[0], 1)
    extend_raft_log(cluster, others[0], new_entry_count)


def test_running_member_with_a_diverged_log_rejoins(cluster):
    old_ids = get_voter_ids(cluster)
    diverge_first_member(cluster)
    cluster.send_signal(signal.SIGCONT, "coordinator-0")
    wait_until(lambda: "discarding the disk" in cluster.read_log("coordinator-0"), "the divergence is found")
    wait_for_new_member(cluster, "coordinator-0", old_ids)
    restore_log(cluster)


def test_rolled_back_members_do_not_repeat_the_term_of_a_frozen_one(cluster):
    *others, frozen = COORDINATORS
    url = cluster.get_process(frozen)["url"]
    cluster.kill_processes(*COORDINATORS)
    for name in others:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
    cluster.run_cluster_command("start", *COORDINATORS)
    lost_term = extend_raft_log(cluster, frozen, 1, key=LOST_KEY)
    cluster.send_signal(signal.SIGSTOP, frozen)
    cluster.kill_processes(*others)
    for name in others:
        restore_disk(cluster, name)
    cluster.run_cluster_command("start", *others)
    term = extend_raft_log(cluster, others[0], 100)
    cluster.send_signal(signal.SIGCONT, frozen)
    # Only a member that has rejoined with the quorum's data applies a write.
    extend_raft_log(cluster, frozen, 1)
    assert "kvs" not in call_etcd(url, "/v3/kv/range", {"key": LOST_KEY, "serializable": True})
    assert term > lost_term
    restore_log(cluster)


def test_member_with_other_values_at_equal_revisions_rejoins(cluster):
    """Logs that diverge within one raft term leave this state, which neither raft nor the markers reveal."""
    name, value = "coordinator-2", b"the value of the quorum"
    old_ids = get_voter_ids(cluster)
    wait_until(lambda: ": voting" in cluster.read_log(name), f"{name} votes")
    call_etcd(cluster.get_process(name)["url"], "/v3/kv/put", {"key": "eA==", "value": b64encode(value).decode()})
    database_path = cluster.directory / name / "etcd/member/snap/db"
    wait_until(lambda: value in database_path.read_bytes(), "the value is in the database")
    cluster.run_cluster_command("stop", name)
    database_path.write_bytes(database_path.read_bytes().replace(value, value.upper()))
    cluster.run_cluster_command("start", name)
    wait_for_new_member(cluster, name, old_ids)


def test_restore_log_replaces_two_diverged_members_and_an_empty_one(cluster):
    diverge_first_member(cluster)
    cluster.kill_processes(*COORDINATORS)
    cluster.erase_disks("coordinator-2")
    cluster.run_cluster_command("start", *COORDINATORS)
    cluster.run_text_command("admin", "restore-log")
    assert cluster.get_status()["epoch"] == 2


# The leader's log soon reaches the lower commit index. With the higher one, it commits until coordinator-0 is stopped.
@pytest.mark.parametrize("lost_entry_count", [60, 1000])
def test_restore_log_leaves_a_working_store_if_the_leader_commits_alone(cluster, lost_entry_count):
    """coordinator-0 acknowledges the leader's entries up to its own commit index, and stores none of them."""
    diverge_first_member(cluster, lost_entry_count, new_entry_count=1)
    cluster.kill_processes(*COORDINATORS)
    cluster.erase_disks("coordinator-2")
    cluster.run_cluster_command("start", *COORDINATORS)
    extend_raft_log(cluster, "coordinator-1", 1)
    cluster.run_text_command("admin", "restore-log")
    extend_raft_log(cluster, "coordinator-1", lost_entry_count)
