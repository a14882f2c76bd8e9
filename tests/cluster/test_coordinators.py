"""Coordinators that return with an empty, old or damaged disk, alone and together."""

import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster, call_etcd

BASE_PORT = 8100
VICTIM = "coordinator-1"


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 2]) as cluster:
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


@pytest.mark.parametrize("fault", DISK_FAULTS)
def test_member_with_a_bad_disk_rejoins_under_a_new_id(cluster, fault):
    old_ids = get_voter_ids(cluster)
    if fault == "old":
        copy_disk(cluster, VICTIM)
        marker = (cluster.directory / VICTIM / "marker").read_bytes()
        wait_until(lambda: (cluster.directory / VICTIM / "marker").read_bytes() != marker, "the marker advances")
        cluster.insert_lines(2)
    cluster.kill_processes(VICTIM)
    DISK_FAULTS[fault](cluster)
    cluster.run_cluster_command("start", VICTIM)
    cluster.insert_lines(2)
    wait_for_new_member(cluster, VICTIM, old_ids)
    # The fixture's last inserts now need the new member's vote.
    cluster.kill_processes("coordinator-0")


def test_etcd_and_its_supervisor_end_together_and_an_intact_member_keeps_its_id(cluster):
    def list_children():
        pid = cluster.get_process(VICTIM)["pid"]
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]

    old_ids = get_voter_ids(cluster)
    [first_pid] = list_children()
    os.kill(first_pid, signal.SIGKILL)
    wait_until(lambda: list_children() != [first_pid] and get_voter_ids(cluster, VICTIM), "etcd runs again")
    os.kill(cluster.get_process(VICTIM)["pid"], signal.SIGKILL)
    wait_until(lambda: not get_voter_ids(cluster, VICTIM), "etcd has ended")
    cluster.run_cluster_command("start", VICTIM)
    wait_until(lambda: get_voter_ids(cluster, VICTIM) == old_ids, "the member is back")


def test_empty_member_does_not_form_a_quorum_with_a_stale_one(cluster):
    old_ids = get_voter_ids(cluster)
    cluster.kill_processes("coordinator-2")
    cluster.insert_lines(4)
    cluster.kill_processes("coordinator-0", VICTIM)
    cluster.erase_disks(VICTIM)
    cluster.run_cluster_command("start", VICTIM, "coordinator-2")
    cluster.check_inserts_are_refused()
    cluster.check_lines()
    assert not (cluster.directory / VICTIM / "etcd/member").exists()
    cluster.run_cluster_command("start", "coordinator-0")
    wait_for_new_member(cluster, VICTIM, old_ids)
    assert cluster.get_status()["epoch"] == 1


def test_cluster_returns_unaided_after_every_process_is_killed(cluster):
    old_ids = get_voter_ids(cluster)
    cluster.kill_processes(*NODES, *COORDINATORS)
    cluster.run_cluster_command("up", "--detach")
    wait_until(lambda: get_voter_ids(cluster) == old_ids, "the same members vote")


@pytest.mark.parametrize("restart", ["start", "up"])
def test_restore_log_forms_a_store_from_three_empty_members(cluster, restart):
    cluster.kill_processes(*COORDINATORS, *(NODES if restart == "up" else []))
    cluster.erase_disks(*COORDINATORS)
    if restart == "start":
        cluster.run_cluster_command("start", *COORDINATORS)
    else:
        assert "restore-log" in cluster.run_cluster_command("up", "--detach").stderr
    cluster.check_inserts_are_refused()
    assert not list(cluster.directory.glob("coordinator-*/etcd/member"))
    cluster.run_text_command("admin", "restore-log")
    assert cluster.get_status()["epoch"] == 2


def test_restore_log_needs_only_a_majority_and_the_survivor_joins_the_new_store(cluster):
    old_ids = get_voter_ids(cluster)
    cluster.kill_processes("coordinator-0", "coordinator-2")
    cluster.erase_disks("coordinator-0", "coordinator-2")
    cluster.run_cluster_command("start", "coordinator-0", "coordinator-2")
    cluster.run_text_command("admin", "restore-log")
    wait_for_new_member(cluster, VICTIM, old_ids)


def test_three_old_copies_start_and_restore_log_recovers_the_lines(cluster):
    for name in COORDINATORS:
        copy_disk(cluster, name)
    cluster.insert_lines(16)
    cluster.kill_processes(*COORDINATORS)
    for name in COORDINATORS:
        restore_disk(cluster, name)
    cluster.run_cluster_command("start", *COORDINATORS)
    wait_until(lambda: len(get_voter_ids(cluster)) == 3, "the old store runs")
    cluster.check_inserts_are_refused()
    wait_until(lambda: cluster.read_metric("wintrail_store_behind") == 1, "the metric reports the rollback")
    cluster.check_lines()
    cluster.run_text_command("admin", "restore-log")


def restore_log(cluster):
    wait_until(lambda: cluster.run_text_command("admin", "restore-log", check=False).returncode == 0,
               "restore-log ends")


def extend_raft_log(cluster, name, entry_count):
    """Returns the raft term at the last entry."""
    responses = []

    def commit_entry():
        try:
            responses.append(call_etcd(cluster.get_process(name)["url"], "/v3/kv/put", {"key": "eA=="}))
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


@pytest.mark.parametrize("third_disk", ["damaged", "empty"])
def test_restore_log_replaces_a_store_with_one_intact_member(cluster, third_disk):
    cluster.kill_processes(VICTIM, "coordinator-2")
    DISK_FAULTS["damaged log"](cluster)
    if third_disk == "damaged":
        overwrite_files(cluster.directory / "coordinator-2", "etcd/member/wal/*.wal")
    else:
        cluster.erase_disks("coordinator-2")
    cluster.run_cluster_command("start", VICTIM, "coordinator-2")
    restore_log(cluster)
    assert cluster.get_status()["epoch"] == 2


def test_restore_log_replaces_no_data_while_a_member_is_absent(cluster):
    old_ids = get_voter_ids(cluster)
    cluster.kill_processes(VICTIM, "coordinator-2")
    cluster.erase_disks(VICTIM)
    cluster.run_cluster_command("start", VICTIM)
    assert cluster.send_request("POST", "/api/v1/admin/restore-log").get_error_code() == "no_quorum"
    cluster.run_cluster_command("start", "coordinator-2")
    wait_for_new_member(cluster, VICTIM, old_ids)
    assert get_voter_ids(cluster)["coordinator-0"] == old_ids["coordinator-0"]


# The other tests have one empty or old disk, and two or three empty or three old ones.
@pytest.mark.parametrize("disks", ["old old empty", "old old current", "old empty current", "empty old empty"])
def test_store_returns_from_mixed_disks(cluster, disks):
    old_names, empty_names = ([name for name, disk in zip(COORDINATORS, disks.split()) if disk == kind]
                              for kind in ["old", "empty"])
    for name in old_names:
        copy_disk(cluster, name)
        cluster.insert_lines(2)
    cluster.kill_processes(*COORDINATORS)
    cluster.erase_disks(*empty_names)
    for name in old_names:
        restore_disk(cluster, name)
    cluster.run_cluster_command("start", *COORDINATORS)
    restore_log(cluster)
    cluster.wait_until_healthy()


def test_coordinator_refuses_unsafe_settings_and_keeps_its_disk(cluster):
    old_ids = get_voter_ids(cluster)
    cluster.run_cluster_command("stop", VICTIM)
    for flags, expected_message in [(["--listen", "0.0.0.0:8120"], "not a loopback address"),
                                    (["--peer-listen", "0.0.0.0:8120"], "not a loopback address"),
                                    (["--cluster-id", "1"], "belongs to"),
                                    (["--name", "coordinator-0"], "belongs to"),
                                    (["--etcd-flag=--no-such-flag"], "etcd rejects"),
                                    (["--etcd-program", "no-such-etcd"], "cannot run no-such-etcd")]:
        result = cluster.run_text_command("coordinator", "--config", cluster.get_process(VICTIM)["config_file"], *flags,
                                          check=False)
        assert result.returncode == 2 and expected_message in result.stderr, result.stderr
    cluster.run_cluster_command("start", VICTIM)
    wait_until(lambda: get_voter_ids(cluster, VICTIM) == old_ids, "the member is back")


def test_secured_cluster_starts_on_an_etcd_without_experimental_flags(tmp_path):
    program = tmp_path / "later-etcd"
    program.write_text('#!/bin/bash\n[[ $* == *--experimental-* ]] && exit 1\n'
                       'exec etcd "${@/--peer-skip/--experimental-peer-skip}"\n')
    program.chmod(0o755)
    options = ["--shards", 1, "--secure", "--set", f"coordinator.etcd_program={program}"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, options) as cluster:
        wait_until(lambda: cluster.send_request("GET", "/ready").status == 200, "node-0 is ready")


def get_machine(index):
    return COORDINATORS[index], NODES[index]


def wait_for_missing_machine(cluster):
    """Returns the machine that the running replicas ask the operator to give up."""
    def find_machine():
        return re.search(r"--give-up ([\w.-]+)", json.dumps(cluster.get_status()))
    wait_until(find_machine, "status names the missing machine")
    cluster.check_inserts_are_refused()
    assert cluster.run_text_command("query", '{service="operated"}', check=False).returncode != 0
    assert cluster.run_text_command("admin", "restore-log", check=False).returncode != 0
    return find_machine()[1]


@pytest.mark.parametrize("is_given_up", [False, True])
def test_machine_with_an_old_disk_and_a_lagging_one_start_no_second_history(cluster, is_given_up):
    cluster.wait_until_settled()
    cluster.kill_processes(*get_machine(2))
    for name in get_machine(1):
        copy_disk(cluster, name)
    cluster.insert_lines(5)
    cluster.kill_processes(*get_machine(0), *get_machine(1))
    for name in get_machine(1):
        restore_disk(cluster, name)
    cluster.run_cluster_command("start", *get_machine(1), *get_machine(2))
    machine = wait_for_missing_machine(cluster)
    if is_given_up:
        cluster.run_text_command("admin", "restore-log", "--give-up", machine)
        cluster.insert_lines(2)
    cluster.run_cluster_command("start", *get_machine(0))
    restore_log(cluster)
    cluster.wait_until_settled(lambda status: sum(shard["rows"] for shard in status["shards"]) == len(cluster.messages))
    cluster.wait_until_healthy()
