"""The first start of a cluster that lacks one of its machines."""

from deployed_cluster import make_deployment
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
