"""Rounds of random, overlapping faults under load. A round loses at most one machine's data, and repairs it."""

import signal
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from typing import Callable, ContextManager, Iterator

from harness import wait_until

from .cluster import Process
from .experiment import LINK_DELAY_MILLISECONDS, Experiment, Layout, Scenario, Settings
from .history import get_time
from .responses import get_percentile

REBUILD_TIMEOUT_SECONDS = 600
PING_COUNT = 1000
FaultFactory = Callable[[], ContextManager[None]]


class Rounds:
    def __init__(self, experiment: Experiment) -> None:
        self._experiment = experiment
        self._cluster = experiment.cluster
        self._injector = experiment.injector
        self._generator = experiment.generator
        self._machines = list(self._cluster.machines)
        self.fault_counts: Counter[str] = Counter()
        self.rebuild_times: list[float] = []
        self.round_kinds: list[Callable[[], None]] = [
            self.overlap_transient_faults, self.lose_node_data, self.lose_coordinator_data, self.remove_quorum,
            self.leave_one_replica, self.cut_all_power, self.wipe_store, self.roll_back_store]
        self.round_weights = [12, 6, 2, 2, 1, 2, 1, 1]

    def overlap_transient_faults(self) -> None:
        machines = self._generator.sample(self._machines, self._generator.randint(1, 3))
        self._overlap_faults([self._choose_transient_fault(machine) for machine in machines])

    def lose_node_data(self) -> None:
        node, injector = self._choose_node_for_data_loss(), self._injector
        name, fault = self._choose_fault({
            "empty node disk": lambda: injector.empty_disks([node]),
            "empty machine disk": lambda: injector.empty_disks(self._cluster.get_processes(node.machine)),
            "old node disk": lambda: injector.restore_old_disks([node]),
            "corrupt parts": lambda: injector.corrupt_parts(node),
            "corrupt node logs": lambda: injector.corrupt_logs(node)})
        if name == "old node disk":
            injector.copy_disks([node])
            self._sleep(2, 10)
        others = self._generator.sample(self._get_other_machines(node.machine), self._generator.randint(0, 2))
        with self._allow_rebuild(node):
            self._overlap_faults([fault, *(self._choose_transient_fault(machine) for machine in others)])

    def lose_coordinator_data(self) -> None:
        """No other fault overlaps: without a quorum of the others, an old disk may roll the store back."""
        coordinator, injector = self._generator.choice(self._cluster.coordinators), self._injector
        name, fault = self._choose_fault({
            "empty coordinator disk": lambda: injector.empty_disks([coordinator]),
            "old coordinator disk": lambda: injector.restore_old_disks([coordinator]),
            "corrupt coordinator log": lambda: injector.corrupt_logs(coordinator)})
        if name == "old coordinator disk":
            injector.copy_disks([coordinator])
            self._sleep(2, 10)
        self._overlap_faults([fault])

    def remove_quorum(self) -> None:
        injector, coordinators = self._injector, self._generator.sample(self._cluster.coordinators, 2)
        _, fault = self._choose_fault({
            "kill two coordinators": lambda: injector.stop_processes(coordinators),
            "freeze two coordinators": lambda: injector.freeze_processes(coordinators),
            "partition all coordinators":
                lambda: injector.partition_network(self._machines, self._machines, True, "raft"),
            "partition nodes from the store":
                lambda: injector.partition_network(self._machines, self._machines, True, "store")})
        self._hold_outage(fault, "no_quorum", [])

    def leave_one_replica(self) -> None:
        injector, nodes = self._injector, self._generator.sample(self._cluster.nodes, len(self._cluster.nodes) - 1)
        _, fault = self._choose_fault({
            "kill all nodes but one": lambda: injector.stop_processes(nodes),
            "freeze all nodes but one": lambda: injector.freeze_processes(nodes),
            "partition all nodes": lambda: injector.partition_network(self._machines, self._machines, True, "peer")})
        self._hold_outage(fault, "one_replica", nodes)

    def cut_all_power(self) -> None:
        self.fault_counts["power cut of all machines"] += 1
        with self._injector.cut_power(self._machines):
            self._sleep(0, 2)

    def wipe_store(self) -> None:
        self.fault_counts["wipe the store and one machine"] += 1
        node = self._choose_node_for_data_loss()
        with self._allow_rebuild(node), self._injector.record_fault("wiped store", "store_loss"):
            with self._injector.empty_disks([*self._cluster.coordinators, node]):
                self._sleep(0, 3)
            self._sleep(0, 5)
            self._injector.restore_log()

    def roll_back_store(self) -> None:
        self.fault_counts["roll back the store"] += 1
        self._injector.copy_disks(self._cluster.coordinators)
        self._sleep(3, 10)
        with self._injector.record_fault("rolled-back store", "store_loss"):
            with self._injector.restore_old_disks(self._cluster.coordinators):
                self._sleep(0, 2)
            self._sleep(3, 8)
            self._injector.restore_log()

    def _sleep(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self._generator.uniform(min_seconds, max_seconds))

    def _get_other_machines(self, machine: str) -> list[str]:
        return [other for other in self._machines if other != machine]

    def _choose_node_for_data_loss(self) -> Process:
        node = self._generator.choice(self._cluster.nodes)
        return self._injector.find_corrupt_node() or node

    def _choose_fault(self, factories: dict[str, FaultFactory]) -> tuple[str, ContextManager[None]]:
        name = self._generator.choice(list(factories))
        self.fault_counts[name] += 1
        return name, factories[name]()

    def _choose_transient_fault(self, machine: str) -> ContextManager[None]:
        injector, generator = self._injector, self._generator
        processes = self._cluster.get_processes(machine)
        processes = generator.sample(processes, generator.randint(1, len(processes)))
        others = self._get_other_machines(machine)
        others = generator.choice([others, generator.sample(others, generator.randint(1, len(others)))])
        traffic = generator.choice(["all", "all", "peer", "store", "raft"])
        return self._choose_fault({
            "kill": lambda: injector.stop_processes(processes),
            "terminate": lambda: injector.stop_processes(processes, signal.SIGTERM),
            "freeze": lambda: injector.freeze_processes(processes),
            "crash loop": lambda: self._restart_repeatedly(processes),
            "power cut": lambda: injector.cut_power([machine]),
            "full disk": lambda: injector.fill_disk(machine),
            "partition": lambda: injector.partition_network([machine], others, False, traffic),
            "outbound partition": lambda: injector.partition_network([machine], others, True, traffic),
            "inbound partition": lambda: injector.partition_network(others, [machine], True, traffic)})[1]

    @contextmanager
    def _restart_repeatedly(self, processes: list[Process]) -> Iterator[None]:
        for _ in range(4):
            with self._injector.stop_processes(processes):
                pass
            self._sleep(0, 1.5)
        yield

    def _overlap_faults(self, faults: list[ContextManager[None]]) -> None:
        """Begins the faults in one random order, and ends them in another."""
        stacks = [ExitStack() for _ in faults]
        for stack, fault in zip(stacks, self._generator.sample(faults, len(faults))):
            stack.enter_context(fault)
            self._sleep(0, 4)
        self._sleep(0, 30 if self._generator.random() < 0.1 and not self._experiment.settings.is_short else 4)
        for stack in self._generator.sample(stacks, len(stacks)):
            self._sleep(0, 2)
            stack.close()

    def _hold_outage(self, fault: ContextManager[None], effect: str, processes: list[Process]) -> None:
        with fault:
            time.sleep(0.5)  # SIGSTOP is asynchronous.
            with self._injector.record_fault(effect, effect, processes=processes):
                self._sleep(11, 14)

    @contextmanager
    def _allow_rebuild(self, node: Process) -> Iterator[None]:
        """P3 exempts a rebuilding replica, so the rebuild is timed apart from convergence."""
        observer = self._experiment.recorder.observer

        def is_rebuilt() -> bool:
            replicas = [observer.get_replica(node.url, shard) for shard in observer.shards
                        if node.url in observer.get_replica_urls(shard)]
            return all(replica is not None and replica.state == "active" for replica in replicas)

        with self._injector.record_fault(f"data loss on {node.name}", "disk_loss"):
            yield
            self.rebuild_times.append(wait_until(is_rebuilt, REBUILD_TIMEOUT_SECONDS, f"{node.name} is rebuilt"))


def _summarize_times(times: list[float]) -> dict[str, float]:
    fractions = {"median": 0.5, "p90": 0.9, "max": 1} if times else {}
    return {"count": len(times)} | {name: get_percentile(times, fraction) for name, fraction in fractions.items()}


def _check_network(experiment: Experiment) -> None:
    first, second, *_ = experiment.cluster.machines.values()
    times = first.measure_round_trips(second, PING_COUNT)
    experiment.figures |= {"round_trip_ms": _summarize_times(times), "lost_pings": PING_COUNT - len(times)}
    experiment.expect(min(times) >= 3 * LINK_DELAY_MILLISECONDS and len(times) < PING_COUNT,
                      "the network does not delay and lose packets")


def run_random_faults(experiment: Experiment) -> None:
    """Runs each kind of round once, and then random ones until the duration has passed."""
    _check_network(experiment)
    rounds, convergence_times = Rounds(experiment), []
    pending_rounds = experiment.generator.sample(rounds.round_kinds, len(rounds.round_kinds))
    deadline = get_time() + experiment.settings.duration
    with experiment.run_benchmark("load", "--rate 2000 --senders 40 --services 300 --query-rate 10 --faults"):
        while pending_rounds or get_time() < deadline:
            time.sleep(experiment.generator.uniform(1, 3))
            pending_rounds = pending_rounds or experiment.generator.choices(rounds.round_kinds, rounds.round_weights)
            pending_rounds.pop()()
            convergence_times.append(experiment.measure_convergence())
            print(f"converged in {convergence_times[-1]:.2f} s", flush=True)
            experiment.cluster.wait_until_healthy(REBUILD_TIMEOUT_SECONDS)
            experiment.figures |= {"fault_counts": rounds.fault_counts,
                                   "convergence_seconds": _summarize_times(convergence_times),
                                   "rebuild_seconds": _summarize_times(rounds.rebuild_times)}


def get_layout(_: Settings) -> Layout:
    # With a short log, a replica that is away for about a minute must rebuild.
    return Layout(4, 6, "--log-retention-entries 100 --threads 4", has_machines=True)


RANDOM_FAULTS = Scenario("random faults on four machines with delay and packet loss", get_layout, run_random_faults)
