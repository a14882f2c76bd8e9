"""docs/guarantees.md: what a shard does beyond the faults that it tolerates."""

import signal
import time

from harness import poll_until

from .batches import create_bulk_body, encode_lines
from .local_cluster import ALL_TIME, LocalCluster
from .scenario import Environment, register_scenario


@register_scenario
def query_lone_survivor(environment: Environment) -> None:
    cluster = LocalCluster(environment)
    for index in range(20):
        cluster.insert(b"line\n", service=f"s{index}")
    time.sleep(5)
    cluster.send_signal(signal.SIGKILL, "node-0", "node-2")
    for _ in range(5):
        cluster.expect_equal("AV2", "lines from the survivor", len(cluster.read_lines("{}")), 20)
        time.sleep(1)
    cluster.expect_equal("AV2", "an insert at the survivor", cluster.insert(b"line\n", node=1).status, 503)


@register_scenario
def damage_every_copy(environment: Environment) -> None:
    cluster = LocalCluster(environment, "", "--shards 1")
    cluster.insert(create_bulk_body(1000), service="damaged")
    time.sleep(3)
    cluster.run_cluster_command("stop", "node-0", "node-1", "node-2")
    originals = {path: path.read_bytes() for path in cluster.directory.rglob("*.part")}
    for path, content in originals.items():
        path.write_bytes(content[:5000] + bytes([content[5000] ^ 1]) + content[5001:])
    for name in ["node-0", "node-1", "node-2"]:
        cluster.run_cluster_command("start", name)
    time.sleep(2)
    for _ in range(2):
        response = cluster.query("{}", limit=1000)
        cluster.expect_equal("OP16", f"a read: {response.body[:600]!r}", [response.status, b"block" in response.body],
                             [503, True])
    path, content = next(iter(originals.items()))
    name = path.relative_to(cluster.directory).parts[0]
    cluster.run_cluster_command("stop", name)
    path.write_bytes(content)
    cluster.run_cluster_command("start", name)
    cluster.expect_at_most("OP16", "seconds until a returned copy is served",
                           poll_until(lambda: len(cluster.read_service("damaged")) == 1000, 60), 60)


@register_scenario
def keep_replicas_on_three_machines(environment: Environment) -> None:
    """Two nodes share each machine, and the operator asks for moves that would put two replicas on one."""
    cluster = LocalCluster(environment, "", "--nodes 6 --machines 3 --shards 12")
    machines = {process["name"]: process["machine"] for process in cluster.list_processes()}
    cluster.insert(encode_lines([{"service": f"s{index}"} for index in range(100)]))
    cluster.expect_equal("OP8", "remove-node of a node with replicas",
                         cluster.run_client("admin", "remove-node", "node-0").returncode != 0, True)
    for command in ["rebalance", "replace-node node-0 node-1", "drain node-3", "drain node-0", "rebalance"]:
        cluster.run_client("admin", *command.split())
        time.sleep(4)
        shards = cluster.get_status(2)["shards"]
        cluster.expect_equal("OP17", f"machines of each shard after {command}",
                             [len({machines[name] for name in shard["placement"]}) for shard in shards], [3] * 12)
    cluster.expect_equal("OP17", "lines after the moves", cluster.count_lines("{}"), 100)


def _misplace_part(environment: Environment, is_running: bool) -> None:
    """One file of node-0 gets the content of another intact part, of the same size, row count and time range."""
    cluster = LocalCluster(environment, "--scrub-bandwidth 1 --merge-fan-in 2", "--shards 1")
    cluster.post("/api/v1/admin/merges/pause", b"")
    for message in "abcd":
        cluster.insert(encode_lines([{"timestamp": "2026-03-04T05:06:07Z", "message": message}]))
    time.sleep(3)
    if not is_running:
        cluster.run_cluster_command("stop", "node-0")
    paths = sorted((cluster.directory / "node-0").rglob("*.part"), key=lambda path: path.stat().st_mtime_ns)
    paths[-1].write_bytes(paths[-2].read_bytes())
    if not is_running:
        cluster.run_cluster_command("start", "node-0")
        time.sleep(2)
    for stage in ["before", "after"]:
        for url in cluster.urls:
            response = cluster.client.get(url, "/api/v1/query", 8, query="{}", local="true", shard=0, **ALL_TIME)
            if response.status != 503 or url != cluster.urls[0]:
                cluster.expect_equal("OP3", f"messages on {url} {stage} merges, is_running={is_running}", sorted(
                    line["message"] for line in response.parse_json().get("lines", [])), list("abcd"))
        cluster.post("/api/v1/admin/merges/resume", b"")
        time.sleep(6)


@register_scenario
def misplace_part_of_running_node(environment: Environment) -> None:
    _misplace_part(environment, is_running=True)


@register_scenario
def misplace_part_of_stopped_node(environment: Environment) -> None:
    _misplace_part(environment, is_running=False)
