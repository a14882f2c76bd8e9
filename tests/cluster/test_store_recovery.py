"""`restore-log` on a store that has lost the disks of several members."""

import pytest

from coordinator_disks import (DISK_FAULTS, VICTIM, copy_disk, get_voter_ids, overwrite_files, restore_disk,
                               restore_log, run_checked_cluster, wait_for_new_member)
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES

BASE_PORT = 8125


@pytest.fixture
def cluster(tmp_path):
    with run_checked_cluster(tmp_path, BASE_PORT) as cluster:
        yield cluster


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
