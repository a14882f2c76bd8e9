"""The longest acknowledgement while the machine of the store's leader, which also writes shards, fails or is slow."""

import signal
import threading
import time
from contextlib import AbstractContextManager, contextmanager
from typing import Callable, Iterator

from harness import ScenarioError

from .cluster import Process
from .experiment import Experiment, Layout, Scenario
from .failover_scenario import ACKNOWLEDGEMENT_LIMIT_MILLISECONDS
from .injector import join_names
from .recorder import RecorderOptions

LOAD_FLAGS = "--rate 20000 --senders 200 --services 1000 --query-rate 30 --query-delay 0s"
# Shorter than an election timeout and than the silence after which a node counts as failed.
STARVATION_PAUSE_SECONDS = 0.19
STARVATION_RUN_SECONDS = 0.01


@contextmanager
def _starve_processes(experiment: Experiment, processes: list[Process]) -> Iterator[None]:
    stop_event = threading.Event()

    def pause_repeatedly() -> None:
        while not stop_event.wait(STARVATION_RUN_SECONDS):
            experiment.cluster.send_signal(processes, signal.SIGSTOP)
            time.sleep(STARVATION_PAUSE_SECONDS)
            experiment.cluster.send_signal(processes, signal.SIGCONT)

    thread = threading.Thread(target=pause_repeatedly)
    with experiment.injector.record_fault(f"starve {join_names(processes)}", processes=processes):
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


def _run_trial(experiment: Experiment, name: str, inject_fault: Callable[[str], AbstractContextManager[None]]) -> None:
    cluster, is_short = experiment.cluster, experiment.settings.is_short
    leader = cluster.find_store_leader()
    if leader is None:
        raise ScenarioError("the store has no leader")
    gateway_urls = [node.url for node in cluster.nodes if node.machine != leader.machine]

    def count_conflicts() -> float:
        return sum(cluster.client.get_metrics(url)["wintrail_append_conflicts_total"] for url in gateway_urls)

    with experiment.run_benchmark(name.replace(" ", "-"), LOAD_FLAGS, gateway_urls) as report:
        time.sleep(2 if is_short else 5)
        conflict_count = count_conflicts()
        with inject_fault(leader.machine):
            time.sleep(6 if is_short else 25)
            leader_ids = {cluster.get_store_status(coordinator).get("leader") for coordinator in cluster.coordinators
                          if coordinator != leader}
        cluster.wait_until_healthy()
        # Long enough for the machine to get its shards back.
        time.sleep(1 if is_short else 15)
    latencies = report["latencies"]["insert"]
    experiment.figures |= {f"{name}: p99_ms": latencies["p99_ms"],
                           f"{name}: conflicts": count_conflicts() - conflict_count}
    is_still_leader = cluster.get_store_status(leader)["header"]["member_id"] in leader_ids
    experiment.expect_at_most(f"{name}: is_still_leader", is_still_leader, 0, is_speed=True)
    experiment.expect_at_most(f"{name}: max_ms", latencies["max_ms"], ACKNOWLEDGEMENT_LIMIT_MILLISECONDS, is_speed=True)
    experiment.expect_at_most(f"{name}: failed_queries", report["counters"]["failed_queries"], 0)


def run_bad_machine(experiment: Experiment) -> None:
    cluster, injector = experiment.cluster, experiment.injector
    _run_trial(experiment, "starvation", lambda machine: _starve_processes(experiment, cluster.get_processes(machine)))
    _run_trial(experiment, "partition", lambda machine: injector.partition_network(
        [machine], [other for other in cluster.machines if other != machine], is_one_way=False))
    _run_trial(experiment, "freeze", lambda machine: injector.freeze_processes(cluster.get_processes(machine)))
    _run_trial(experiment, "power cut", lambda machine: injector.cut_power([machine]))


BAD_MACHINE = Scenario("the store leader's machine is starved of CPU, partitioned, frozen and powered off",
                       lambda _: Layout(6, 12, "--threads 2", has_machines=True, link_megabits=1000,
                                        recorder_options=RecorderOptions(3, 1)), run_bad_machine)
