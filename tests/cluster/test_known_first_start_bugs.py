"""What a cluster cannot do until each of its nodes has run once."""

import math

from deployed_cluster import make_deployment
from harness import poll_until
from known_bugs import expect_known_bug, known_bug
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES

BASE_PORT = 30080


def are_lines_expired(deployment):
    result = deployment.run_text_command("query", '{service="operated"}', "--all", check=False)
    return result.returncode == 0 and result.stdout == ""


@known_bug("a new cluster has no retention until each node has run once")
def test_lines_expire_while_one_node_has_never_run(tmp_path):
    with make_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.initialize("--set", "node.retention=1s")
        deployment.start_processes(*COORDINATORS, *NODES[:2])
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: deployment.run_text_command("query", "{}", check=False).returncode == 0, "a query succeeds")
        deployment.insert_lines(1)
        expiry_seconds = poll_until(lambda: are_lines_expired(deployment), 8, 0.5)
        # The control: the same lines expire once the third node runs.
        deployment.start_processes(NODES[2])
        wait_until(lambda: are_lines_expired(deployment), "the lines expire")
        with expect_known_bug():
            assert expiry_seconds < math.inf
