"""Coordinators that return with an empty, old or damaged disk, and rejoin unaided."""

import json
import os
import re
import signal
from pathlib import Path

import pytest

from coordinator_disks import (DISK_FAULTS, VICTIM, copy_disk, get_voter_ids, restore_disk, restore_log,
                               run_checked_cluster, wait_for_new_member)
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 8100


@pytest.fixture
def cluster(tmp_path):
    with run_checked_cluster(tmp_path, BASE_PORT) as cluster:
        yield cluster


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
