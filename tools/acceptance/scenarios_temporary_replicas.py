"""docs/operations.md: operations and second failures while temporary replicas stand in for an absent node."""

import signal
import time
from typing import Callable

from .deployment import COORDINATORS
from .scenario import TENANTS, Environment, FaultRun, register_faults, register_on_request
from .scenarios_backup import check_backup, start_backup
from .scenarios_random import inject_random_faults
from .scenarios_upgrade import run_upgrade, upgrade_machine, wait_for_format_version

_NODE_FLAGS = "--merge-fan-in 4 --part-interval 200ms --log-retention-entries 40 --temporary-replica-after 1s"
_register_with_deletions = register_faults("OP11 DEL1", machine_count=5, node_flags=_NODE_FLAGS, tenants=TENANTS[:2],
                                           deletion_probability=0.4)


def make_node_absent(run: FaultRun, index: int) -> list[list[int]]:
    cluster, name = run.cluster, f"node-{index}"
    choice = run.generator.randrange(3)
    if choice == 0:
        cluster.cut_power(index)
    elif choice == 1:
        cluster.kill(name)
    else:
        cluster.disconnect(index, list(range(len(cluster.machines))))
    return cluster.wait_for_temporary_voters(index)


def restore_machines(run: FaultRun) -> None:
    for machine in run.cluster.machines:
        machine.free_disk()
    run.cluster.send_signal(signal.SIGCONT, *run.cluster.processes)
    run.cluster.restore_power(*range(len(run.cluster.machines)))


def _run_rounds(run: FaultRun, round_count: int, inject_fault: Callable[[int, list[int]], None]) -> None:
    """`inject_fault` gets the absent node and the voters of one of its shards."""
    for _ in range(round_count):
        absent_index = run.generator.randrange(len(run.cluster.machines))
        voters = run.generator.choice(make_node_absent(run, absent_index))
        time.sleep(run.generator.uniform(0, 3))
        inject_fault(absent_index, voters)
        restore_machines(run)
        run.recover()


@_register_with_deletions
def mix_faults_with_temporary_replicas(run: FaultRun) -> None:
    inject_random_faults(run)


@_register_with_deletions
def lose_disk_beside_temporary_replica(run: FaultRun) -> None:
    """The absent node or a voter loses its disk, fills it or returns to a snapshot, and then all may lose power."""
    cluster, generator = run.cluster, run.generator
    names = [f"node-{index}" for index in range(len(cluster.machines))]
    cluster.save_data(*names)

    def lose_disk(absent_index: int, voters: list[int]) -> None:
        index = generator.choice([absent_index, *voters])
        if generator.random() < 0.25:
            cluster.note_action("fill_disk", index)
            cluster.machines[index].fill_disk()
        else:
            generator.choice([cluster.erase_data, cluster.roll_back_data])(names[index])
        for name in generator.sample([names[index], names[absent_index]], 2):
            time.sleep(generator.uniform(0, 4))
            cluster.start(name)
        if generator.random() < 0.5:
            cluster.cut_power(*range(len(names)))

    _run_rounds(run, 4, lose_disk)


@_register_with_deletions
def roll_back_store_beside_temporary_replica(run: FaultRun) -> None:
    """The store and one disk return to a snapshot from before or during the absence, during or after the absence."""
    cluster, generator = run.cluster, run.generator
    for is_saved_in_absence, is_rolled_back_in_absence in generator.sample(
            [(False, True), (True, False), (True, True), (False, False)], 4):
        absent_index = generator.choice([3, 4])
        names = [*COORDINATORS, f"node-{generator.choice([0, 1, 2, 7 - absent_index])}"]
        if not is_saved_in_absence:
            cluster.save_data(*names)
        make_node_absent(run, absent_index)
        if is_saved_in_absence:
            cluster.save_data(*names)
        time.sleep(3)
        if not is_rolled_back_in_absence:
            restore_machines(run)
            time.sleep(generator.uniform(1, 6))
        cluster.roll_back_data(*names)
        cluster.start(*names)
        time.sleep(generator.uniform(0, 5))
        restore_machines(run)
        time.sleep(4)
        run.run_admin("P8c", "restore-log")
        run.recover()


@_register_with_deletions
def administer_beside_temporary_replica(run: FaultRun) -> None:
    """Each command runs twice."""
    commands = iter(run.generator.sample(["add-shards", "drain-absent", "drain-temporary", "drain-peer"], 4))

    def run_command(absent_index: int, voters: list[int]) -> None:
        command = next(commands)
        index = {"drain-absent": absent_index, "drain-temporary": voters[-1], "drain-peer": voters[0]}.get(command)
        target = "add-shards?total=9" if index is None else f"drain?node=node-{index}"
        for _ in range(2):
            response = run.cluster.create_client().send(
                "POST", run.cluster.get_url(voters[1]), f"/api/v1/admin/{target}", timeout=20)
            run.cluster.note_action(command, [target, response.status, response.body[:300].decode()])
            time.sleep(run.generator.uniform(0, 3))
        restore_machines(run)
        time.sleep(run.generator.uniform(0, 4))
        if index is not None:
            run.run_admin("OP8", "undrain", f"node-{index}")
        run.run_admin("OP9", "rebalance")

    _run_rounds(run, 4, run_command)


@register_faults("BK1", machine_count=5, shard_count=4, node_flags=_NODE_FLAGS)
def back_up_beside_temporary_replica(run: FaultRun) -> None:
    """During the backup, one of the two replicas that have a shard's history fails."""
    time.sleep(6)
    voters = run.generator.choice(make_node_absent(run, 4))
    start, process = run.recorder.get_time(), start_backup(run.cluster, "--bandwidth", "2MB")
    time.sleep(1)
    run.cluster.kill(f"node-{voters[0]}")
    check_backup(run, start, process)
    restore_machines(run)
    run.recover()


@register_on_request
def upgrade_beside_temporary_replica(environment: Environment) -> None:
    """While a node is absent, the store returns to a snapshot from before the upgrade."""
    def upgrade(run: FaultRun) -> None:
        cluster = run.cluster
        cluster.add_machine()
        cluster.save_data(*COORDINATORS)
        cluster.node_flags = ["--threads", "2", *_NODE_FLAGS.split(), "--reproduce-merges"]
        for index in range(3):
            upgrade_machine(cluster, index)
            run.recover()
        wait_for_format_version(cluster, environment)
        make_node_absent(run, 2)
        time.sleep(3)
        cluster.roll_back_data(*COORDINATORS)
        cluster.start(*COORDINATORS)
        time.sleep(5)
        restore_machines(run)
        time.sleep(4)
        run.run_admin("P8c", "restore-log")
        run.recover()

    run_upgrade(environment, upgrade)


def flap_machines(run: FaultRun) -> None:
    """One machine loses packets, while two others leave and return at intervals around --temporary-replica-after."""
    cluster, generator = run.cluster, run.generator
    indexes = generator.sample(range(len(cluster.machines)), 3)
    cluster.note_action("lose_packets", indexes[0])
    cluster.machines[indexes[0]].drop_packets(["numgen random mod 100 < 5"], [])
    for _ in range(12):
        index = generator.choice(indexes[1:])
        if cluster.is_running(f"node-{index}"):
            cluster.cut_power(index)
        else:
            cluster.restore_power(index)
        time.sleep(generator.uniform(0.3, 4))


@register_faults("OP11 DEL1", machine_count=5, node_flags=_NODE_FLAGS, tenants=TENANTS[:1], deletion_probability=0.4)
def flap_machines_on_lossy_links(run: FaultRun) -> None:
    for _ in range(3):
        flap_machines(run)
        restore_machines(run)
        run.recover()
