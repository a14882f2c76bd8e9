"""Two holders quarantine unequal readable parts of one block, while its intact holder is away."""

import json
import random
import subprocess

import pytest
from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 17220
LINE_COUNT = 20_000


def damage_largest_part(cluster, node, fraction):
    path = max(cluster.directory.glob(f"{node}/shards/0/*.part"), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    content[int(len(content) * fraction)] ^= 255
    path.write_bytes(content)


def list_quarantined_files(cluster, node):
    return list(cluster.directory.glob(f"{node}/quarantine/*.part"))


def count_distinct_lines(cluster):
    messages = [line["message"] for line in cluster.export_lines("api")]
    assert len(messages) == len(set(messages))
    return len(messages)


@pytest.fixture
def cluster(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), ["--shutdown-delay", "0s"]) as cluster:
        cluster.wait_until_settled()
        cluster.run_command("admin", "merges", "pause")
        generator = random.Random(1)
        body = "".join(json.dumps({"service": "api", "message": generator.randbytes(100).hex()}) + "\n"
                       for _ in range(LINE_COUNT))
        cluster.send_request("POST", "/api/v1/insert", body.encode()).require_success()
        wait_until(lambda: all(list(cluster.directory.glob(f"{node}/shards/0/*.part")) for node in NODES),
                   "every node holds the part")
        cluster.kill_processes(*NODES)
        damage_largest_part(cluster, "node-0", 0.6)
        damage_largest_part(cluster, "node-1", 0.85)
        cluster.run_cluster_command("start", "node-0", "node-1")

        def accept_loss():
            # The query finds the damage.
            cluster.run_text_command("query", '{service="api"} |= "zz"', "--all", check=False)
            cluster.run_text_command("admin", "restore-log", "--allow-data-loss", check=False)
            return all(list_quarantined_files(cluster, node) for node in ("node-0", "node-1"))

        wait_until(accept_loss, "both damaged copies are quarantined")
        yield cluster


def test_concurrent_runs_and_the_intact_holder_store_each_line_once(cluster):
    files = [list_quarantined_files(cluster, node) for node in ("node-0", "node-1")]
    runs = [cluster.start_command("admin", "recover-quarantine", "--yes", *paths, stdout=subprocess.DEVNULL)
            for paths in files]
    # 2 reports the damage, and 1 a superseded run.
    assert {run.wait(90) for run in runs} in ({2}, {1, 2})
    assert 0 < count_distinct_lines(cluster) < LINE_COUNT

    cluster.run_cluster_command("start", "node-2")
    wait_until(lambda: list_quarantined_files(cluster, "node-2"), "node-2 has quarantined its block")
    cluster.run_command("admin", "recover-quarantine", "--yes", *list_quarantined_files(cluster, "node-2"))
    assert count_distinct_lines(cluster) == LINE_COUNT
