"""docs/internals/routing.md: `admin add-shards` under load and faults, with retries and tails that span it."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from harness import poll_until

from .deployment import COORDINATORS
from .scenario import TENANTS, FaultRun, register_faults
from .scenarios_backup import check_backup, start_backup
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import mix_snapshots, request_restore

_SHORT_LOG = "--merge-fan-in 3 --part-interval 200ms --log-retention-entries 25"


def _request_shards(run: FaultRun, index: int, total: int, group_size: int, timeout: float = 10) -> int:
    response = run.cluster.create_client().send(
        "POST", run.cluster.get_url(index), f"/api/v1/admin/add-shards?total={total}&shards_per_group={group_size}",
        timeout=timeout)
    run.cluster.note_action("add-shards", [index, total, group_size, response.status, response.body[:300]])
    return response.status


def _complete_growth(run: FaultRun, total: int) -> None:
    run.run_admin("OP33", "add-shards", "--total", str(total))
    run.recorder.expect_at_most("OP33", f"seconds until {total} shards are routed", poll_until(
        lambda: run.cluster.get_status().get("routed_shards") == total, 30), 30)
    run.recover()


@contextmanager
def grow_in_background(run: FaultRun, mean_seconds: float) -> Iterator[None]:
    """An operator asks random nodes for ever more shards, and abandons each request that fails."""
    is_stopping, generator = threading.Event(), random.Random(run.generator.random())

    def request_growth() -> int:
        total = 2
        while not is_stopping.wait(generator.uniform(0, 2 * mean_seconds)) and total < 14:
            total += 1
            _request_shards(run, generator.randrange(3), total, generator.randint(1, 3), generator.choice([0.3, 5, 5]))
        return total

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(request_growth)
        try:
            yield
        finally:
            is_stopping.set()
    _complete_growth(run, future.result() + 1)


@register_faults("OP33", machine_count=4, shard_count=2, tenants=TENANTS)
def add_shards_in_steps(run: FaultRun) -> None:
    with run.expect_service("growth"):
        for flags in ["3", "6 --shards-per-group 1", "6", "8 --shards-per-group 4", "12 --shards-per-group 3"]:
            run.run_admin("OP33", "add-shards", "--total", *flags.split())
            time.sleep(5)
    run.recorder.expect_equal("OP33", "a lower total succeeds",
                              run.cluster.run_client("admin", "add-shards", "--total", "4").returncode == 0, False)
    run.recorder.expect_at_least("OP33", "shards with lines",
                                 sum(bool(shard["rows"]) for shard in run.cluster.get_status()["shards"]), 12)


@register_faults("OP33", shard_count=2, node_flags=_SHORT_LOG, tenants=TENANTS[:2])
def add_shards_through_random_faults(run: FaultRun) -> None:
    with grow_in_background(run, 4):
        inject_random_faults(run)


@register_faults("OP33", machine_count=4, shard_count=2, node_flags=_SHORT_LOG, tenants=TENANTS[:2])
def add_shards_through_mixed_snapshots(run: FaultRun) -> None:
    with grow_in_background(run, 5):
        mix_snapshots(run)


@register_faults("OP33", machine_count=4, shard_count=2, tenants=TENANTS[:2])
def add_shards_behind_old_gateway(run: FaultRun) -> None:
    """Node 3 reaches its peers but not the store, so it routes by the old map for as long as it can."""
    for total, restarts in [(5, False), (9, True)]:
        run.cluster.machines[3].drop_packets(["tcp sport 3379"], [])
        run.cluster.kill(*["node-3"] * restarts)
        run.recorder.expect_equal("OP33", "status of add-shards", _request_shards(run, 0, total, 2, 60), 200)
        time.sleep(3)
        run.cluster.start("node-3")
        time.sleep(8)
        run.cluster.heal_network()
        run.recover()


@register_faults("OP33", machine_count=5, shard_count=2, tenants=TENANTS[:2])
def roll_back_store_across_growth(run: FaultRun) -> None:
    """The store, an old disk and a lagging node know nothing of the growth, and the operator asks for another."""
    for total, old, lagging in [(5, 0, 1), (10, 3, 0)]:
        run.cluster.save_data(*COORDINATORS, f"node-{old}")
        run.cluster.kill(f"node-{lagging}")
        run.recorder.expect_equal("OP33", "status of add-shards", _request_shards(run, 2, total, 1, 60), 200)
        time.sleep(6)
        run.cluster.cut_power(*range(5))
        run.cluster.roll_back_data(*COORDINATORS, f"node-{old}")
        run.cluster.heal_network()
        run.cluster.start(*COORDINATORS, f"node-{old}", f"node-{lagging}")
        time.sleep(7)
        _request_shards(run, old, total + 1, 3, 5)
        request_restore(run, old)
        run.cluster.restore_power(*range(5))
        time.sleep(5)
        _request_shards(run, lagging, total + 1, 3, 5)
        run.run_admin("OP33", "restore-log")
        run.recover()
        _complete_growth(run, total + 2)


@register_faults("OP33 BK1", shard_count=2, node_flags="--merge-fan-in 3")
def back_up_during_growth(run: FaultRun) -> None:
    """Shards that are copied late have fences that the backup's first map lacks."""
    time.sleep(6)
    for total in [4, 7]:
        start, process = run.recorder.get_time(), start_backup(run.cluster, "--bandwidth", "1MB", "--concurrency", "1")
        time.sleep(1)
        run.run_admin("OP33", "add-shards", "--total", str(total), "--shards-per-group", "1")
        run.recorder.expect_equal("CHECKER", "exit status of the backup after the growth", process.poll(), None)
        check_backup(run, start, process)


def _expect_widened_services(run: FaultRun) -> None:
    run.recorder.expect_at_least("CHECKER", "widened services", run.cluster.get_status()["widened_services"], 1)


@register_faults("OP34", shard_count=12, node_flags=f"{_SHORT_LOG} --spread-threshold 2kB", tenants=TENANTS,
                 deletion_probability=0.2)
def widen_services_through_random_faults(run: FaultRun) -> None:
    inject_random_faults(run)
    _expect_widened_services(run)


@register_faults("OP34 BK1", machine_count=4, shard_count=8, node_flags=f"{_SHORT_LOG} --spread-threshold 2kB",
                 tenants=TENANTS[:2])
def widen_services_through_mixed_snapshots(run: FaultRun) -> None:
    mix_snapshots(run)
    _expect_widened_services(run)
    check_backup(run, run.recorder.get_time(), start_backup(run.cluster))
