"""Three tenants repeat the same queries and get exact answers, while lines arrive late, merge, expire and fail over."""

import time

from .deployment import COORDINATORS
from .model_client import run_model_clients
from .scenario import TENANTS, Environment, FaultRun, register_faults, register_scenario
from .scenarios_random import inject_random_faults

_FREQUENT_MERGES = "--merge-fan-in 3 --part-interval 200ms --log-retention-entries 40"


@register_faults("Q9", node_flags=_FREQUENT_MERGES, tenants=TENANTS)
def repeat_queries_through_random_faults(run: FaultRun) -> None:
    time.sleep(10)
    inject_random_faults(run)


@register_faults("Q9", node_flags=f"{_FREQUENT_MERGES} --index-cache 64KiB --granule-cache 256KiB --count-cache 8KiB "
                                  "--template-cache 16KiB", tenants=TENANTS)
def repeat_queries_with_small_caches(run: FaultRun) -> None:
    for command in ["pause", "resume"] * 2:
        run.run_admin("Q9", "merges", command)
        time.sleep(10)


@register_faults("Q9", node_flags=_FREQUENT_MERGES, tenants=TENANTS)
def repeat_queries_through_restores(run: FaultRun) -> None:
    """Two nodes keep running with their caches, while the store and the third return to a snapshot."""
    for name in ["node-0", "node-1", "node-2"]:
        run.cluster.save_data(*COORDINATORS, name)
        time.sleep(6)
        run.cluster.roll_back_data(*COORDINATORS, name)
        run.cluster.start(*COORDINATORS, name)
        time.sleep(6)
        run.run_admin("P8c", "restore-log")
        run.recover()


def run_through_expiry(environment: Environment, deletion_probability: float) -> None:
    cluster = environment.create_deployment(3, 2, f"{_FREQUENT_MERGES} --retention 15s")
    clients = environment.create_model_clients(cluster, TENANTS, 15, deletion_probability)
    with run_model_clients(environment.recorder, clients):
        time.sleep(25)
        for index in range(3):
            cluster.cut_power(index)
            time.sleep(6)
            cluster.restore_power(index)
            cluster.wait_until_healthy()
            time.sleep(6)
        environment.recorder.expect_at_least("CHECKER", "the first block of shard 0", min(
            replica["first_block"] for replica in cluster.get_status()["shards"][0]["replicas"]), 20)
    cluster.record_crashes()


@register_scenario
def repeat_queries_through_expiry(environment: Environment) -> None:
    run_through_expiry(environment, deletion_probability=0)
