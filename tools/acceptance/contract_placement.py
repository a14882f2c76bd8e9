"""docs/operations.md: sites, and the cases in which self-repair holds back."""

import re
import signal
import time

from harness import poll_until, run_command

from .batches import encode_lines
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_REPAIR_SECONDS = 6
_BODY = encode_lines([{"service": f"s{index}"} for index in range(100)])


def _get_placements(cluster: LocalCluster) -> list[list[str]]:
    """Returns each shard's permanent replicas. A temporary one is listed last, and counts as the absent node."""
    return [sorted([*shard["placement"][:2], shard["absent"] or shard["placement"][2]])
            for shard in cluster.get_status()["shards"]]


def _check_sites(environment: Environment, site_count: int) -> None:
    cluster = LocalCluster(environment, f"--repair-after {_REPAIR_SECONDS}s",
                           f"--nodes {2 * site_count + 2} --sites {site_count} --shards 12")
    sites = {node["name"]: node["site"] for node in cluster.get_status()["nodes"]}
    cluster.insert(_BODY)

    def check_placement(subject: str) -> None:
        poll_until(lambda: not any(shard["retiring"] for shard in cluster.get_status()["shards"])
                   and not cluster.get_status()["rebalancing"], 60)
        cluster.expect_equal("OP20", f"sites of each shard {subject}", [
            len({sites[name] for name in placement}) for placement in _get_placements(cluster)], [site_count] * 12)

    check_placement("at the start")
    cluster.send_signal(signal.SIGKILL, "node-1")
    cluster.expect_at_most("OP20", "seconds until the replicas of node-1 have moved", poll_until(
        lambda: not any("node-1" in placement for placement in _get_placements(cluster)), 60), 60)
    check_placement("after self-repair")
    cluster.run_cluster_command("start", "node-1")
    for command in ["rebalance", "drain node-3", "replace-node node-2 node-1", "undrain node-3", "rebalance"]:
        cluster.run_client("admin", *command.split())
        time.sleep(3)
        check_placement(f"after {command}")
    if site_count == 3:
        cluster.send_signal(signal.SIGKILL, *[name for name, site in sites.items() if site == sites["node-2"]])
    cluster.expect_equal("OP20", "an insert and a count at the end, with one of three sites down",
                         [cluster.insert(_BODY).status, cluster.count_lines("{}")], [200, 200])


@register_scenario
def spread_over_two_sites(environment: Environment) -> None:
    _check_sites(environment, 2)


@register_scenario
def spread_over_three_sites(environment: Environment) -> None:
    _check_sites(environment, 3)
    directory = environment.scratch_directory / "production"
    run_command(environment.binary, "cluster", "init", "--config-dir", directory, "--hosts",
                "a0.test,a1.test,b0.test,b1.test,c0.test", "--sites", "a,a,b,b,c")
    environment.recorder.expect_equal("OP20", "sites of the coordinators", sorted(re.findall(
        r"https://(\w)\d\.test:3379", (directory / "node-0/config.toml").read_text())), ["a", "b", "c"])


def _hold_back_repair(environment: Environment, is_verified_after_outage: bool) -> None:
    cluster = LocalCluster(environment, f"--repair-after {_REPAIR_SECONDS}s", "--nodes 8 --shards 24")
    cluster.insert(_BODY)
    initial = _get_placements(cluster)
    pair = set(next(placement for placement in initial if not {"node-0", "node-1"} & set(placement))[:2])
    third = min({f"node-{index}" for index in range(2, 8)} - pair)

    def expect_no_move(subject: str, seconds: float) -> None:
        time.sleep(seconds)
        cluster.expect_equal("OP21", f"placement {subject}", _get_placements(cluster), initial)

    cluster.send_signal(signal.SIGKILL, "coordinator-0", "coordinator-1", min(pair))
    expect_no_move("without a store quorum", 3 * _REPAIR_SECONDS)
    if is_verified_after_outage:
        cluster.run_cluster_command("up", "--detach")
        poll_until(lambda: cluster.run_client("status").returncode == 0, 60)
        time.sleep(5)
        cluster.send_signal(signal.SIGKILL, min(pair))
    cluster.send_signal(signal.SIGKILL, max(pair), third)
    for name in [] if is_verified_after_outage else ["coordinator-0", "coordinator-1"]:
        cluster.run_cluster_command("start", name)
    expect_no_move("with three of eight nodes unreachable", 3 * _REPAIR_SECONDS)
    cluster.run_cluster_command("start", third)
    expect_no_move("just after that outage", _REPAIR_SECONDS / 2)
    cluster.expect_at_most("OP21", "seconds until each shard with one absent replica has moved it", poll_until(
        lambda: all(len(pair & set(placement)) != 1 for placement in _get_placements(cluster)), 90), 90)
    cluster.expect_equal("OP21", "shards with two absent replicas", [
        after for before, after in zip(initial, _get_placements(cluster)) if pair <= set(before)],
        [before for before in initial if pair <= set(before)])
    cluster.run_cluster_command("start", min(pair))
    cluster.expect_at_most("OP21", "seconds until those move too, once one of the two is back", poll_until(
        lambda: not any(max(pair) in placement for placement in _get_placements(cluster)), 90), 90)
    if not is_verified_after_outage:
        time.sleep(5)
        status = cluster.run_client("status", "--all").stdout.decode()
        machine = cluster.get_process(max(pair))["machine"]
        cluster.expect_equal("OP21", f"status names the machine to give up: {status}",
                             f"--give-up {machine}" in status, True)
        result = cluster.run_client("admin", "restore-log", "--give-up", machine)
        cluster.expect_equal("OP21", f"restore-log: {result.stderr!r}", result.returncode, 0)
        cluster.expect_at_most("OP21", "seconds until every shard is healthy", poll_until(
            lambda: all(shard["health"] == "healthy" for shard in cluster.get_status()["shards"]), 60), 60)
    cluster.expect_equal("OP21", "lines at the end", cluster.count_lines("{}"), 100)


@register_scenario
def hold_back_repair(environment: Environment) -> None:
    _hold_back_repair(environment, is_verified_after_outage=True)


@register_scenario
def hold_back_repair_through_store_outage(environment: Environment) -> None:
    """Two replicas of a shard are absent when the store returns, so by the start rule it waits for both."""
    _hold_back_repair(environment, is_verified_after_outage=False)
