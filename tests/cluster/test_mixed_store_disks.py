"""A store whose members return with a mix of empty, old and current disks."""

import pytest

from coordinator_disks import copy_disk, restore_disk, restore_log, run_checked_cluster
from operated_cluster import COORDINATORS

BASE_PORT = 8175


@pytest.fixture
def cluster(tmp_path):
    with run_checked_cluster(tmp_path, BASE_PORT) as cluster:
        yield cluster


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
