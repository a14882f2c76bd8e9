"""A rolling upgrade of a secured cluster from the previous release, under the incident mix."""

import signal
import time

from harness import wait_until

from .experiment import Experiment, Layout, Scenario

LOAD_FLAGS = "--rate 20000 --senders 100 --services 300 --query-rate 50 --query-mix 33,10,11,5,3,5,9,10,6,2,6 --faults"
# Long enough for old and new nodes to merge and fetch each other's parts.
STEP_SECONDS = 15
TIMEOUT_SECONDS = 120
FORMAT_VERSION = 4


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


UPGRADE = Scenario("a rolling upgrade from the release in --old-bin-dir",
                   lambda _: Layout(4, 6, "--part-interval 250ms", has_machines=True, shards_per_group=2,
                                    starts_with_old_release=True), run_upgrade)
