"""Replicas that move between nodes."""

import time

from harness import poll_until

from .scenario import FaultRun, register_faults


def _wait_for_replica_count(run: FaultRun, promise: str, name: str, minimum: int, maximum: int) -> None:
    def has_replica_count() -> bool:
        status = run.cluster.get_status()
        return bool(status) and not any(shard["retiring"] for shard in status["shards"]) and (
            minimum <= sum(name in shard["placement"] for shard in status["shards"]) <= maximum)

    run.recorder.expect_at_most(promise, f"seconds until {name} has {minimum} to {maximum} replicas",
                                poll_until(has_replica_count, 90), 90)


@register_faults("OP8 OP9", machine_count=4, node_flags="--merge-fan-in 6 --log-retention-entries 30")
def drain_and_rebalance(run: FaultRun) -> None:
    with run.expect_service("drain and rebalance"):
        run.run_admin("OP8", "drain", "node-3")
        _wait_for_replica_count(run, "OP8", "node-3", 0, 0)
        run.recorder.expect_at_most("OP8", "seconds until the drained node has deleted its parts", poll_until(
            lambda: not list(run.cluster.get_data_directory("node-3").rglob("*.part")), 60), 60)
        run.run_admin("OP8", "undrain", "node-3")
        run.cluster.add_machine()
        run.run_admin("OP9", "rebalance")
        _wait_for_replica_count(run, "OP9", "node-4", 3, 4)
        run.recover()
    run.run_admin("OP8", "drain", "node-4")
    for name in ["node-0", "node-4", "node-1", "node-3"]:
        time.sleep(run.generator.uniform(0, 0.7))
        run.cluster.cut_power(int(name[-1]))
        run.cluster.restore_power(int(name[-1]))
    _wait_for_replica_count(run, "OP8", "node-4", 0, 0)
    run.cluster.urls.remove(run.cluster.get_url(4))
    run.run_admin("OP8", "remove-node", "node-4")
    process = run.cluster.processes.pop("node-4")
    run.recorder.expect_at_most("OP8", "seconds until the removed node exits",
                                poll_until(lambda: process.poll() is not None, 30), 30)
    run.run_admin("OP12", "remove-node", "node-4")


@register_faults("OP10 OP11", machine_count=4, node_flags="--merge-fan-in 6 --repair-after 8s")
def repair_and_replace(run: FaultRun) -> None:
    with run.expect_service("self-repair", 3):
        run.cluster.cut_power(3)
        _wait_for_replica_count(run, "OP11", "node-3", 0, 0)
        time.sleep(3)
        run.cluster.restore_power(3)
        run.recover()
    with run.expect_service("replacement of a dead node", 0):
        run.cluster.add_machine()
        run.cluster.kill("node-0")
        run.run_admin("OP10", "replace-node", "node-0", "node-4")
        run.run_admin("OP12", "replace-node", "node-0", "node-4")
        _wait_for_replica_count(run, "OP10", "node-4", 6, 6)
        time.sleep(3)
        run.cluster.start("node-0")
        run.recover()


@register_faults("P7 P8c", machine_count=4, node_flags="--merge-fan-in 6 --log-retention-entries 30")
def roll_back_store_across_move(run: FaultRun) -> None:
    """The rolled-back store has an older placement, and a replaced node comes back with its old disk."""
    coordinators = [f"coordinator-{index}" for index in range(3)]
    run.cluster.add_machine()
    run.cluster.save_data(*coordinators, "node-3")
    run.run_admin("OP10", "replace-node", "node-3", "node-4")
    _wait_for_replica_count(run, "OP10", "node-3", 0, 0)
    run.recover()
    run.cluster.roll_back_data(*coordinators, "node-3")
    run.cluster.start(*coordinators, "node-3")
    time.sleep(8)
    run.run_admin("P8c", "restore-log")
    run.recover()


@register_faults("OP10", machine_count=3, shard_count=2, node_flags="--merge-fan-in 6 --send-bandwidth 1500KB")
def lose_disk_during_move(run: FaultRun) -> None:
    """The node that is being replaced and the one that then loses its disk hold the only copies of recent lines."""
    cluster = run.cluster
    cluster.add_machine()
    cluster.kill("node-2")
    time.sleep(8)
    cluster.start("node-2")
    run.run_admin("OP10", "replace-node", "node-0", "node-3")
    time.sleep(2)
    cluster.erase_data("node-1")
    time.sleep(6)
    cluster.node_flags = ["--threads", "2"]
    cluster.start("node-1")
    for name in ["node-0", "node-2", "node-3"]:
        cluster.kill(name)
        cluster.start(name)
    _wait_for_replica_count(run, "OP10", "node-0", 0, 0)


@register_faults("P7 OP10", machine_count=3, shard_count=2)
def strand_replaced_replicas(run: FaultRun) -> None:
    """Two former replicas reach each other and the clients, but neither the store nor their successors."""
    cluster = run.cluster
    cluster.add_machine()
    cluster.add_machine()
    cluster.kill("coordinator-0")
    for old, new in [(0, 3), (1, 4)]:
        for index in range(old + 1):
            others = ",".join(machine.address for machine in cluster.machines[old + 1:])
            cluster.machines[index].drop_packets(
                [f"ip saddr {{{others}}} tcp dport 3200", f"ip saddr {{{others}}} tcp sport 3200"], ["tcp dport 3379"])
        cluster.client.send("POST", cluster.get_url(2), f"/api/v1/admin/replace-node?old=node-{old}&new=node-{new}")
        time.sleep(9)
    cluster.heal_network()
    cluster.start("coordinator-0")
    _wait_for_replica_count(run, "OP10", "node-4", 2, 2)
