"""A rolling upgrade of a secured cluster from the previous release, under the incident mix."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

from .experiment import Experiment, Layout, Scenario

LOAD_FLAGS = "--rate 20000 --senders 100 --services 300 --query-rate 50 --query-mix 33,10,11,5,3,5,9,10,6,2,6 --faults"
# Long enough for old and new nodes to merge and fetch each other's parts.
STEP_SECONDS = 15
TIMEOUT_SECONDS = 120
REROUTED_LOAD_FLAGS = "--rate 20000 --senders 200 --services 300 --query-rate 10 --faults"
MAX_KILL_DELAY_SECONDS = 0.6
FORMAT_VERSION = 5


def run_upgrade(experiment: Experiment) -> None:
    cluster = experiment.cluster
    cluster.launcher.binary = experiment.settings.binary_directory / "wintrail"
    with experiment.run_benchmark("load", LOAD_FLAGS, shape="incident") as report:
        for machine in cluster.machines:
            time.sleep(STEP_SECONDS)
            for process in cluster.get_processes(machine):
                with experiment.injector.stop_processes([process], signal.SIGTERM):
                    pass
                cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_status().get("format_version") == FORMAT_VERSION, TIMEOUT_SECONDS,
                   f"format_version is {FORMAT_VERSION}")
        time.sleep(2 * STEP_SECONDS)
    experiment.figures["counters"] = counters = report["counters"]
    experiment.expect_at_most("failed_queries", counters["failed_queries"], 0)
    experiment.expect_at_most("unacknowledged_lines", counters["unacknowledged_lines"], 0)
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)


def _regroup_during_failover(experiment: Experiment, shards_per_group: int) -> None:
    """Change the routing of every service while a node is killed, so that retries cross the change."""
    cluster = experiment.cluster
    arguments = ["--total", str(len(cluster.get_status()["shards"])), "--shards-per-group", str(shards_per_group)]
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(cluster.run_admin_command, "add-shards", *arguments)
        time.sleep(experiment.generator.uniform(0, MAX_KILL_DELAY_SECONDS))
        with experiment.injector.stop_processes([experiment.generator.choice(cluster.nodes)]):
            time.sleep(3)
        command.result()
    cluster.wait_until_healthy()


def run_rerouted_upgrade(experiment: Experiment) -> None:
    cluster = experiment.cluster
    cluster.launcher.binary = experiment.settings.binary_directory / "wintrail"
    group_sizes = itertools.cycle([3, 1, 2])
    with experiment.run_benchmark("load", REROUTED_LOAD_FLAGS, shape="incident") as report:
        for machine in cluster.machines:
            time.sleep(3)
            for process in cluster.get_processes(machine):
                with experiment.injector.stop_processes([process]):
                    pass
                cluster.wait_until_healthy()
            _regroup_during_failover(experiment, next(group_sizes))
        wait_until(lambda: cluster.get_status().get("format_version") == FORMAT_VERSION, TIMEOUT_SECONDS,
                   f"format_version is {FORMAT_VERSION}")
        for _ in range(6):
            _regroup_during_failover(experiment, next(group_sizes))
    experiment.figures["counters"] = counters = report["counters"]
    experiment.expect_at_most("unacknowledged_lines", counters["unacknowledged_lines"], 0)
    experiment.expect(counters["deduplicated_lines"] > 0, "no retry repeated a stored line")


REROUTED_UPGRADE = Scenario("a rolling upgrade by SIGKILL, with routing changes during and after it",
                            lambda _: Layout(4, 6, has_machines=True, shards_per_group=2, starts_with_old_release=True),
                            run_rerouted_upgrade)
UPGRADE = Scenario("a rolling upgrade from the release in --old-bin-dir",
                   lambda _: Layout(4, 6, "--part-interval 250ms", has_machines=True, shards_per_group=2,
                                    starts_with_old_release=True), run_upgrade)
