"""Outages that last long enough for the checker to hold the reported health against the clients' results."""

import time
from contextlib import ExitStack
from typing import ContextManager

from .experiment import Experiment, Layout, Scenario
from .health_checks import MAX_CONTRADICTION_SECONDS


def run_outages(experiment: Experiment) -> None:
    cluster, injector = experiment.cluster, experiment.injector
    machines = list(cluster.machines)
    first, second, third = machines
    outages: list[list[ContextManager[None]]] = [
        [injector.stop_processes(cluster.get_processes(second) + cluster.get_processes(third))],
        [injector.fill_disk(second), injector.fill_disk(third)],
        [injector.partition_network(machines, machines, True, "peer")],
        [injector.fill_disk(first), injector.partition_network([second], [third], False, "peer")],
        [injector.fill_disk(first), injector.partition_network([third], [first, second], False, "peer")],
        [injector.partition_network([first], [second, third], False)],
        [injector.freeze_processes(cluster.coordinators[:2])],
        [injector.freeze_processes(cluster.nodes[1:])],
    ]
    for faults in outages[:1] if experiment.settings.is_short else outages:
        time.sleep(3)
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            time.sleep(2 * MAX_CONTRADICTION_SECONDS)
        cluster.wait_until_healthy()


OUTAGES = Scenario("full disks, lost machines and partitions, each for longer than the status may lag",
                   lambda _: Layout(has_machines=True), run_outages)
