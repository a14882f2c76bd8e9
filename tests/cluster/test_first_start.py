"""The first start of a cluster that lacks one of its machines."""

import math

from deployed_cluster import make_deployment
from harness import poll_until
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES

BASE_PORT = 13020


def test_two_replicas_serve_after_the_bootstrap_without_the_third(tmp_path):
    with make_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.initialize()
        deployment.start_processes(*COORDINATORS, *NODES[:2])
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: deployment.run_text_command("query", "{}", check=False).returncode == 0, "a query succeeds")
        deployment.insert_lines(2)
        deployment.check_lines()


def test_first_start_under_another_store_prefix_waits_for_the_third_replica(tmp_path):
    """Coordinators write the heartbeat only under the default prefix, so this store counts as external."""
    with make_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.initialize("--set", "node.store_prefix=/logs/")
        deployment.start_processes(*COORDINATORS, *NODES[:2])
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: "no answer from node-2" in deployment.run_text_command("status", check=False).stdout,
                   "the status names the third node")
        assert "no replica of shard" in deployment.run_text_command("query", "{}", check=False).stderr
        deployment.start_processes(NODES[2])
        deployment.wait_until_healthy()
        deployment.kill_processes(NODES[2])
        deployment.insert_lines(2)
        deployment.check_lines()


def test_lines_expire_only_once_every_node_has_reported_its_retention(tmp_path):
    def are_lines_expired():
        result = deployment.run_text_command("query", '{service="operated"}', "--all", check=False)
        return result.returncode == 0 and result.stdout == ""

    with make_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.initialize("--set", "node.retention=1s")
        deployment.start_processes(*COORDINATORS, *NODES[:2])
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: deployment.run_text_command("query", "{}", check=False).returncode == 0, "a query succeeds")
        deployment.insert_lines(1)
        assert poll_until(are_lines_expired, 8, 0.5) == math.inf
        deployment.start_processes(NODES[2])
        wait_until(are_lines_expired, "the lines expire")
