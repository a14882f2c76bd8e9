"""The longest acknowledgement while a writer, a peer or the store's leader is killed or frozen."""

import itertools
import os
import signal
import time

from harness import ScenarioError

from .cluster import Process
from .experiment import Experiment, Layout, Scenario
from .history import get_time
from .recorder import RecorderOptions

ACKNOWLEDGEMENT_LIMIT_MILLISECONDS = 2500
LOAD_FLAGS = "--rate 2000 --senders 100 --services 100 --query-rate 30 --query-delay 0s"
TARGETS = ["writer", "peer", "leader", "writer+leader"]


def _wait_for_staged_part(peer: Process) -> None:
    """Spins, because the acknowledgement follows within a few round trips."""
    directory = peer.data_directory / "shards" / "0"
    names, deadline = set(os.listdir(directory)), get_time() + 30
    while not set(os.listdir(directory)) - names:
        if get_time() > deadline:
            raise ScenarioError(f"no part was staged in {directory}")


def _run_trial(experiment: Experiment, target: str, signal_number: signal.Signals, is_staged: bool) -> dict[str, float]:
    cluster, injector = experiment.cluster, experiment.injector
    replicas = [cluster.get_node(name) for name in cluster.get_status()["shards"][0]["placement"]]
    gateway = next(node for node in cluster.nodes if node not in replicas)
    with experiment.run_benchmark(f"trial-{time.strftime('%H%M%S')}", LOAD_FLAGS, [gateway.url]) as report:
        sealed_counts = [cluster.client.get_metrics(node.url)["wintrail_parts_sealed_total"] for node in replicas]
        time.sleep(2 + experiment.generator.random())
        writer = max(replicas, key=lambda node: cluster.client.get_metrics(node.url)["wintrail_parts_sealed_total"]
                     - sealed_counts[replicas.index(node)])
        peer, witness = experiment.generator.sample([node for node in replicas if node != writer], 2)
        leader = cluster.find_store_leader()
        if leader is None:
            raise ScenarioError("the store has no leader")
        victims = [{"writer": writer, "peer": peer, "leader": leader}[role] for role in target.split("+")]
        if is_staged:
            _wait_for_staged_part(witness)
        cluster.send_signal(victims, signal_number)
        is_kill = signal_number == signal.SIGKILL
        if is_kill:
            cluster.wait_for_exit(victims)
        with injector.stop_processes(victims) if is_kill else injector.freeze_processes(victims):
            time.sleep(0.2)
            files = cluster.client.get(witness.url, "/api/v1/shards/0", files="true").parse_json()["files"]
            time.sleep(4)
        experiment.measure_convergence()
        cluster.wait_until_healthy()
        time.sleep(1)
    latencies = report["latencies"]
    return {"max_ms": max(latencies[kind]["max_ms"] for kind in latencies if kind.startswith("insert")),
            "failed_queries": report["counters"]["failed_queries"],
            "had_staged_part": any(file["staged"] for file in files)}


def run_failover(experiment: Experiment) -> None:
    is_short = experiment.settings.is_short
    for target, signal_number, is_staged in itertools.product(TARGETS[:3] if is_short else TARGETS,
                                                              [signal.SIGKILL, signal.SIGSTOP],
                                                              [True] if is_short else [False, True]):
        name = f"{target} {signal_number.name} {'after staging' if is_staged else 'at a random time'}"
        trials = [_run_trial(experiment, target, signal_number, is_staged) for _ in range(1 if is_short else 3)]
        experiment.figures[f"{name}: trials"] = [list(trial.values()) for trial in trials]
        experiment.expect_at_most(f"{name}: max_ms", max(trial["max_ms"] for trial in trials),
                                  ACKNOWLEDGEMENT_LIMIT_MILLISECONDS, is_speed=True)
        experiment.expect_at_most(f"{name}: failed_queries", sum(trial["failed_queries"] for trial in trials), 0,
                                  is_speed=True)


# The fourth node has no replica, so it is a gateway that no fault touches.
FAILOVER = Scenario("the longest acknowledgement while a process is killed or frozen",
                    lambda _: Layout(4, 1, has_machines=True, recorder_options=RecorderOptions(3, 1)), run_failover)
