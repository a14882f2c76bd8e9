"""The procedures of the runbook: restore-log, rolling restarts and replica moves."""

import signal
import time

from harness import wait_until

from .cluster import Process
from .experiment import Experiment, Layout, Scenario

LOAD_FLAGS = "--rate 10000 --senders 100 --services 300 --query-rate 20 --faults"
OUTAGE_SECONDS = 4
TIMEOUT_SECONDS = 120


def _expect_queries_work(experiment: Experiment, description: str) -> None:
    for url in experiment.cluster.urls:
        wait_until(lambda: experiment.cluster.client.get(url, "/api/v1/query", query="{}").is_ok, TIMEOUT_SECONDS,
                   f"{url} answers queries {description}")


def _restore_store(experiment: Experiment, name: str) -> None:
    cluster = experiment.cluster
    wait_until(cluster.get_status, TIMEOUT_SECONDS, "a node answers")
    epoch = cluster.get_status()["epoch"]
    with experiment.injector.record_fault(f"{name} before restore-log", "no_quorum"):
        time.sleep(OUTAGE_SECONDS)
    experiment.figures[f"{name}_restore_seconds"] = round(experiment.injector.restore_log(), 2)
    experiment.figures[f"{name}_healthy_seconds"] = round(cluster.wait_until_healthy(), 2)
    experiment.expect(cluster.get_status()["epoch"] > epoch, f"{name}: restore-log did not raise the epoch")


def run_restore(experiment: Experiment) -> None:
    cluster, injector = experiment.cluster, experiment.injector
    with experiment.run_benchmark("load", LOAD_FLAGS):
        time.sleep(3)
        with injector.stop_processes(cluster.coordinators[:2]), injector.record_fault("no quorum", "no_quorum"):
            time.sleep(OUTAGE_SECONDS)
            _expect_queries_work(experiment, "without a store quorum")
        cluster.wait_until_healthy()
        for name, lost_node_count in (("wipe", 0), ("wipe_with_node", 1)):
            time.sleep(3)
            with injector.record_fault(name, "store_loss", "disk_loss"):
                with injector.empty_disks(cluster.coordinators + cluster.nodes[:lost_node_count]):
                    pass
                if lost_node_count == 0:
                    _expect_queries_work(experiment, "while the store is empty")
                _restore_store(experiment, name)
        injector.copy_disks(cluster.coordinators)
        positions = [shard["log_position"] for shard in cluster.get_status()["shards"]]
        wait_until(lambda: all(shard["log_position"] > position + 3
                               for shard, position in zip(cluster.get_status()["shards"], positions)),
                   TIMEOUT_SECONDS, "every shard is past the copy")
        with injector.record_fault("rollback", "store_loss"):
            with injector.restore_old_disks(cluster.coordinators):
                pass
            _expect_queries_work(experiment, "after a rollback")
            _restore_store(experiment, "rollback")
        cluster.run_admin_command("restore-log")  # It is documented as safe to repeat.
        time.sleep(3)


def _wait_for_placement(experiment: Experiment, node: Process, has_replicas: bool) -> float:
    def is_settled() -> bool:
        status = experiment.cluster.get_status()
        return (any(node.name in shard["placement"] for shard in status["shards"]) == has_replicas
                and all(shard["health"] == "healthy" and not shard["retiring"] for shard in status["shards"])
                and not status["rebalancing"])
    return round(wait_until(is_settled, TIMEOUT_SECONDS, f"has_replicas of {node.name} is {has_replicas}", 0.5), 1)


def run_operations(experiment: Experiment) -> None:
    cluster, injector, figures = experiment.cluster, experiment.injector, experiment.figures
    first, second, third, *_ = cluster.nodes
    with experiment.run_benchmark("load", LOAD_FLAGS) as report:
        for process in cluster.get_processes():
            with injector.stop_processes([process], signal.SIGTERM):
                pass
            cluster.wait_until_healthy()
        cluster.run_admin_command("drain", first.name)
        figures["drain_seconds"] = _wait_for_placement(experiment, first, False)
        cluster.run_admin_command("undrain", first.name)
        with injector.stop_processes([second]):
            cluster.run_admin_command("replace-node", second.name, first.name)
            figures["replace_seconds"] = _wait_for_placement(experiment, second, False)
        wait_until(lambda: not any(second.data_directory.rglob("*.part")), TIMEOUT_SECONDS,
                   f"{second.name} deletes the replicas that have moved")
        with injector.record_fault("destroyed machine", "disk_loss"):
            with injector.empty_disks(cluster.get_processes(third.machine)):
                figures["self_repair_seconds"] = _wait_for_placement(experiment, third, False)
        cluster.wait_until_healthy()
        cluster.run_admin_command("rebalance")
        figures["rebalance_seconds"] = _wait_for_placement(experiment, third, True)
    figures["counters"] = report["counters"]
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)
    experiment.expect_at_most("failed_queries", report["counters"]["failed_queries"], 0)


RESTORE = Scenario("restore-log after a wiped and a rolled-back store",
                   lambda _: Layout(node_flags="--log-retention-entries 100"), run_restore)
OPERATIONS = Scenario("rolling restart, drain, replace-node, self-repair and rebalance",
                      lambda _: Layout(5, 4, "--repair-after 15s"), run_operations)
