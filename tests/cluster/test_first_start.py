"""The first start of a cluster that lacks one of its machines."""

import math

import pytest
from deployed_cluster import make_deployment
from harness import poll_until
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES

BASE_PORT = 13020


@pytest.mark.parametrize("flags", [[], ["--set", "node.store_prefix=/logs/"]])
def test_two_replicas_serve_after_the_bootstrap_without_the_third(tmp_path, flags):
    with make_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.initialize(*flags)
        deployment.start_processes(*COORDINATORS, *NODES[:2])
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: deployment.run_text_command("query", "{}", check=False).returncode == 0, "a query succeeds")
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
