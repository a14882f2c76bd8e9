"""Disks and coordinators that return to old snapshots together, and an operator who acts before all are back."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import poll_until

from .deployment import COORDINATORS
from .scenario import FaultRun, register_faults

_SHORT_LOG = "--merge-fan-in 3 --part-interval 200ms --log-retention-entries 25"


def request_restore(run: FaultRun, index: int) -> int:
    """Returns the status of a `restore-log` without flags. Whatever it answers, it must lose nothing."""
    response = run.cluster.create_client().send("POST", run.cluster.get_url(index), "/api/v1/admin/restore-log",
                                                timeout=20)
    run.cluster.note_action("restore-log", [index, response.status, response.body[:400]])
    return response.status


@register_faults("P8c")
def restore_all_but_one_disk(run: FaultRun) -> None:
    """The store and two replicas agree on an old history. The only replica with the later lines starts last."""
    for old, lagging, current in [(0, 1, 2), (2, 0, 1)]:
        run.cluster.kill(f"node-{lagging}")
        time.sleep(1.5)
        run.cluster.save_data(*COORDINATORS, f"node-{old}")
        time.sleep(5)
        run.cluster.cut_power(0, 1, 2)
        run.cluster.roll_back_data(*COORDINATORS, f"node-{old}")
        run.cluster.heal_network()
        run.cluster.start(*COORDINATORS, f"node-{old}", f"node-{lagging}")
        time.sleep(9)
        request_restore(run, old)
        time.sleep(3)
        run.cluster.start(f"node-{current}")
        time.sleep(3)
        run.run_admin("P8c", "restore-log")
        run.recover()


@register_faults("P8c")
def restore_disk_beside_running_replica(run: FaultRun) -> None:
    """The same, but the lagging replica and its coordinator were only cut off or frozen, and never restart."""
    for old, lagging, current, is_frozen in [(0, 1, 2, False), (1, 2, 0, True)]:
        names = run.cluster.get_names(lagging)
        if is_frozen:
            run.cluster.send_signal(signal.SIGSTOP, *names)
        else:
            run.cluster.disconnect(lagging, [0, 1, 2])
        time.sleep(0.5)
        run.cluster.save_data(*run.cluster.get_names(old))
        time.sleep(5)
        run.cluster.cut_power(old, current)
        run.cluster.roll_back_data(*run.cluster.get_names(old))
        run.cluster.send_signal(signal.SIGCONT, *names)
        run.cluster.restore_power(old, lagging)
        time.sleep(10)
        request_restore(run, lagging)
        run.cluster.restore_power(current)
        time.sleep(5)
        run.run_admin("P8c", "restore-log")
        run.recover()


@register_faults("P8c", node_flags=_SHORT_LOG)
def restore_snapshot_of_earlier_epoch(run: FaultRun) -> None:
    """The snapshot is older than a `restore-log`, and two operators then restore at once."""
    run.cluster.save_data(*COORDINATORS, "node-0")
    for names in [COORDINATORS, [*COORDINATORS, "node-0"], [*COORDINATORS, "node-0"]]:
        time.sleep(3)
        run.cluster.roll_back_data(*names)
        run.cluster.start(*names)
        time.sleep(6)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda index: request_restore(run, index), range(3)))
        run.run_admin("P8c", "restore-log")
        run.recover()


@register_faults("P8a")
def give_up_machine_after_power_cut(run: FaultRun) -> None:
    """One machine stays down after a power cut of all, and returns with its disk once it has been given up."""
    for lagging, absent in [(0, 2), (2, 1)]:
        run.cluster.cut_power(lagging)
        time.sleep(3)
        run.cluster.cut_power(*{0, 1, 2} - {lagging})
        run.cluster.restore_power(*{0, 1, 2} - {absent})
        time.sleep(7)
        run.run_admin("P8a", "restore-log", "--give-up", run.cluster.machines[absent].address)
        time.sleep(8)
        run.observe("restored without one machine", 3, ["inserts_succeed", "queries_succeed"], absent)
        run.cluster.restore_power(absent)
        run.recover()


def mix_snapshots(run: FaultRun) -> None:
    """Each round returns one node and some coordinators to snapshots, and starts the processes in a random order."""
    cluster, generator, indexes = run.cluster, run.generator, list(range(len(run.cluster.machines)))
    nodes = [f"node-{index}" for index in indexes]
    for _ in range(4):
        victim, lagging = generator.sample(nodes, 2)
        damaged = [victim, *generator.sample(COORDINATORS, generator.choice([1, 2, 3, 3]))]
        cluster.kill(*[lagging] * generator.randrange(2))
        for name in generator.sample(damaged, len(damaged)):
            cluster.save_data(name)
            time.sleep(generator.choice([0, 0, 1]))
        cluster.kill(*[lagging] * generator.randrange(2))
        time.sleep(generator.uniform(1, 5))
        cluster.cut_power(*generator.sample(indexes, generator.choice([0, 1, len(indexes)])))
        cluster.kill(*damaged)
        for name in damaged:
            generator.choice([cluster.erase_data, cluster.roll_back_data, cluster.roll_back_data])(name)
        cluster.heal_network()
        for name in generator.sample(nodes + COORDINATORS, len(nodes) + 3):
            cluster.start(name)
            time.sleep(generator.choice([0, 0, 1, 4]))
            if generator.random() < 0.25:
                request_restore(run, generator.choice(indexes))
        time.sleep(4)
        run.recorder.expect_at_most("P8c", "seconds until restore-log succeeds",
                                    poll_until(lambda: request_restore(run, 0) == 200, 60), 60)
        run.recover()


@register_faults("P8c", node_flags=_SHORT_LOG)
def mix_snapshots_on_three_machines(run: FaultRun) -> None:
    mix_snapshots(run)


@register_faults("P8c", machine_count=5)
def mix_snapshots_on_five_machines(run: FaultRun) -> None:
    mix_snapshots(run)


@register_faults("P8c OP8", machine_count=5, node_flags=_SHORT_LOG)
def move_replicas_through_mixed_snapshots(run: FaultRun) -> None:
    is_stopping, generator = threading.Event(), random.Random(run.generator.random())

    def move_replicas() -> None:
        while not is_stopping.is_set():
            node = f"node-{generator.randrange(5)}"
            for command in [f"drain?node={node}", f"undrain?node={node}", "rebalance"]:
                poll_until(lambda: run.cluster.create_client().send(
                    "POST", generator.choice(run.cluster.urls), f"/api/v1/admin/{command}").status not in (0, 503), 60)
                is_stopping.wait(generator.uniform(1, 5))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(move_replicas)
        try:
            mix_snapshots(run)
        finally:
            is_stopping.set()
    future.result()
    poll_until(lambda: run.cluster.get_status().get("rebalancing") is False, 60)
    run.recover()


@register_faults("P8c", machine_count=4)
def restore_log_during_store_partition(run: FaultRun) -> None:
    """All coordinators run with intact disks, and the operator mistakes a network fault for diverged logs."""
    machines = run.cluster.machines
    for isolated_indexes, rules in [([0, 1, 2], ["tcp dport 3380"]), ([0, 1], ["tcp dport {3379, 3380}"]),
                                    ([0, 1, 2], ["tcp dport 3379"])]:
        for index in isolated_indexes:
            machines[index].drop_packets(rules, [])
        time.sleep(12)
        for index in [2, 3]:
            request_restore(run, index)
        run.cluster.heal_network()
        time.sleep(3)
        run.recorder.expect_at_most("P8c", "seconds until restore-log succeeds",
                                    poll_until(lambda: request_restore(run, 0) == 200, 60), 60)
        run.recover()


def _diverge_coordinators(run: FaultRun, repeats_restore: bool) -> None:
    """Each coordinator returns to another time, and one of those times is from a history that was since abandoned."""
    cluster = run.cluster
    for first, second, third in [COORDINATORS, COORDINATORS[::-1]]:
        cluster.save_data(second, third)
        time.sleep(4)
        cluster.save_data(first)
        cluster.kill(*COORDINATORS)
        cluster.roll_back_data(second, third)
        cluster.start(second, third)
        time.sleep(12)
        cluster.save_data(second)
        cluster.kill(second, third)
        cluster.roll_back_data(first, second)
        cluster.erase_data(third)
        cluster.start(*COORDINATORS)
        time.sleep(4)
        run.recorder.expect_at_most("P8c", "seconds until restore-log succeeds",
                                    poll_until(lambda: request_restore(run, 0) == 200, 60), 60)
        if repeats_restore:
            time.sleep(15)
            run.recorder.expect_at_most("P8c", "seconds until the second restore-log succeeds",
                                        poll_until(lambda: request_restore(run, 0) == 200, 60), 60)
        run.recover()


@register_faults("P8c")
def roll_back_coordinators_to_diverged_snapshots(run: FaultRun) -> None:
    """A store on which `restore-log` has succeeded must keep working."""
    _diverge_coordinators(run, repeats_restore=False)


@register_faults("P8c")
def restore_diverged_coordinators_twice(run: FaultRun) -> None:
    """If the store fails again, the runbook's remedy must work, and keep what was acknowledged in between."""
    _diverge_coordinators(run, repeats_restore=True)
