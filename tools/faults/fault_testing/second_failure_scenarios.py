"""Machines and sites that stay away for long enough to get temporary replicas, and the failures that follow."""

import itertools
import signal
import time
from collections import Counter
from contextlib import ExitStack
from typing import Any, Callable

from harness import wait_until

from .cluster import Process
from .experiment import Experiment, Layout, Scenario, Settings
from .large_cluster_scenarios import delay_internal_traffic

SITE_COUNT = 3
MAX_SECONDS_WITHOUT_THIRD_VOTER = 20
ACKNOWLEDGEMENT_LIMIT_MILLISECONDS = 2500
TIMEOUT_SECONDS = 120
CLONE_SERIES = 'wintrail_part_bytes_sent_total{purpose="clone"}'


def _make_layout(node_count: int, short_node_count: int = 6) -> Callable[[Settings], Layout]:
    def get_layout(settings: Settings) -> Layout:
        if settings.is_short:
            return Layout(short_node_count, 6, "--temporary-replica-after 2s", site_count=SITE_COUNT)
        return Layout(node_count, 60, site_count=SITE_COUNT)
    return get_layout


def _make_load_flags(experiment: Experiment) -> str:
    return f"--rate {2000 if experiment.settings.is_short else 100000} --senders 200 --query-rate 30 --faults"


def _sleep_until(experiment: Experiment, start_time: float, seconds: float) -> None:
    """A short run waits only for conditions."""
    time.sleep(1 if experiment.settings.is_short else max(0.0, start_time + seconds - time.monotonic()))


def _list_site_processes(experiment: Experiment, site: str) -> list[Process]:
    machines = sorted({node["machine"] for node in experiment.cluster.get_status()["nodes"] if node["site"] == site})
    return [process for machine in machines for process in experiment.cluster.get_processes(machine)]


def _wait_for_shards(experiment: Experiment, description: str, is_expected: Callable[[Any], bool]) -> float:
    def are_all_expected() -> bool:
        shards = experiment.cluster.get_status().get("shards")
        return bool(shards) and all(map(is_expected, shards or []))
    return wait_until(are_all_expected, TIMEOUT_SECONDS, f"every shard {description}", 0.2)


def _wait_for_three_voters(experiment: Experiment) -> float:
    return _wait_for_shards(experiment, "has three voters",
                            lambda shard: all(replica.get("voting") for replica in shard["replicas"]))


def _wait_for_service(experiment: Experiment) -> float:
    return _wait_for_shards(experiment, "takes inserts and queries",
                            lambda shard: bool(shard["accepts_inserts"] and shard["serves_queries"]))


def _expect_three_voters(experiment: Experiment, name: str = "seconds_until_three_voters") -> None:
    experiment.expect_at_most(name, _wait_for_three_voters(experiment), MAX_SECONDS_WITHOUT_THIRD_VOTER, is_speed=True)


def _list_placements(experiment: Experiment) -> list[list[str]]:
    return [shard["placement"] for shard in experiment.cluster.get_status()["shards"]]


def _expect_return(experiment: Experiment, placements: list[list[str]]) -> None:
    experiment.figures["seconds_until_healthy"] = round(experiment.cluster.wait_until_healthy(), 1)
    experiment.expect(_list_placements(experiment) == placements, "the replicas have not returned to their nodes")


def _check_report(experiment: Experiment, report: dict[str, Any]) -> None:
    longest_milliseconds = max(values["max_ms"] for kind, values in report["latencies"].items()
                               if kind.startswith("insert"))
    experiment.expect_at_most("insert_max_ms", longest_milliseconds, ACKNOWLEDGEMENT_LIMIT_MILLISECONDS, is_speed=True)
    experiment.expect_at_most("failed_queries", report["counters"]["failed_queries"], 0, is_speed=True)
    experiment.expect_at_most("unacknowledged_lines", report["counters"]["unacknowledged_lines"], 0)


def run_two_machines(experiment: Experiment) -> None:
    cluster, injector = experiment.cluster, experiment.injector
    placements = _list_placements(experiment)
    shared_counts = Counter(pair for names in placements for pair in itertools.combinations(sorted(names), 2))
    experiment.figures["machine_pairs_with_a_shard"] = len(shared_counts)
    first, second = map(cluster.get_node, shared_counts.most_common(1)[0][0])
    urls = [node.url for node in cluster.nodes if node not in (first, second)][:6]
    with experiment.run_benchmark("load", _make_load_flags(experiment), urls) as report:
        _sleep_until(experiment, time.monotonic(), 10)
        with injector.stop_processes([first], signal.SIGTERM):
            start_time = time.monotonic()
            _expect_three_voters(experiment)
            _sleep_until(experiment, start_time, 25)
            with injector.stop_processes([second]):
                _wait_for_service(experiment)
                _sleep_until(experiment, start_time, 65)
        _expect_return(experiment, placements)
    _check_report(experiment, report)


def run_site_loss(experiment: Experiment) -> None:
    cluster, injector = experiment.cluster, experiment.injector
    placements = _list_placements(experiment)
    site = _list_site_processes(experiment, "site-0")
    machine = cluster.get_processes(cluster.coordinators[1].machine)
    urls = [node.url for node in cluster.nodes if node not in site + machine]
    with experiment.run_benchmark("load", f"{_make_load_flags(experiment)} --retry-period 100s", urls):
        _sleep_until(experiment, time.monotonic(), 5)
        with injector.stop_processes(site):
            start_time = time.monotonic()
            _expect_three_voters(experiment)
            _sleep_until(experiment, start_time, 30)
            # For longer than the store's lease, also in a short run.
            with injector.stop_processes(machine), injector.record_fault("no quorum", "no_quorum"):
                time.sleep(5 if experiment.settings.is_short else 10)
            start_time = time.monotonic()
            experiment.expect_at_most("seconds_until_service", _wait_for_service(experiment), 20, is_speed=True)
            _sleep_until(experiment, start_time, 20)
            with experiment.run_benchmark("after-reboot", "--rate 2000 --senders 20 --query-rate 20", urls) as report:
                _sleep_until(experiment, start_time, 40)
        _expect_return(experiment, placements)
    _check_report(experiment, report)


def run_slow_restarts(experiment: Experiment) -> None:
    cluster = experiment.cluster
    placements = _list_placements(experiment)
    cloned_bytes = 0.0
    with experiment.run_benchmark("load", _make_load_flags(experiment)) as report:
        _sleep_until(experiment, time.monotonic(), 60)
        for node in cluster.nodes[:2 if experiment.settings.is_short else None]:
            cloned_bytes += cluster.client.get_metrics(node.url)[CLONE_SERIES]
            with experiment.injector.stop_processes([node], signal.SIGTERM):
                _expect_three_voters(experiment, f"{node.name}: seconds_until_three_voters")
                _sleep_until(experiment, time.monotonic(), 5)
            _expect_return(experiment, placements)
    cloned_bytes += sum(cluster.client.get_metrics(url)[CLONE_SERIES] for url in cluster.urls)
    stored_bytes = sum(node["stored_bytes"] for node in cluster.get_status()["nodes"])
    experiment.figures |= {"cloned_bytes": cloned_bytes, "stored_bytes": stored_bytes}
    # A temporary replica clones the result of a merge of its own parts, if it has missed the staging.
    experiment.expect_at_most("cloned_fraction", cloned_bytes / stored_bytes, 0.01, is_speed=True)
    _check_report(experiment, report)


def _flap_processes(experiment: Experiment, processes: list[Process]) -> None:
    """Each absence may end before, during or after the temporary moves, and each presence likewise."""
    generator, injector = experiment.generator, experiment.injector
    for _ in range(generator.randint(2, 4)):
        with injector.stop_processes(processes) if generator.random() < 0.5 else injector.freeze_processes(processes):
            time.sleep(generator.uniform(1, 8))
        time.sleep(generator.uniform(0, 6))


def _run_flapping_round(experiment: Experiment) -> None:
    cluster, generator, injector = experiment.cluster, experiment.generator, experiment.injector
    machines = [cluster.get_processes(node.machine) for node in cluster.nodes]
    first = generator.choice([generator.choice(machines),
                              _list_site_processes(experiment, f"site-{generator.randrange(SITE_COUNT)}")])
    second = generator.choice([machine for machine in machines if machine[0] not in first])
    _flap_processes(experiment, first)
    cluster.wait_until_healthy()
    with ExitStack() as first_outage:
        first_outage.enter_context(injector.stop_processes(first))
        _wait_for_three_voters(experiment)
        _flap_processes(experiment, second)
        _wait_for_service(experiment)
        # The first returns while the second is down, or without its disk.
        with injector.empty_disks(second[-1:]) if generator.random() < 0.3 else injector.stop_processes(second):
            time.sleep(generator.uniform(0, 5))
            first_outage.close()
            time.sleep(generator.uniform(0, 10))


def run_flapping(experiment: Experiment) -> None:
    placements = _list_placements(experiment)
    deadline = time.monotonic() + experiment.settings.duration
    convergence_seconds: list[float] = []
    flags = "--rate 20000 --senders 100 --services 300 --query-rate 20 --faults --retry-period 300s"
    with delay_internal_traffic(experiment), experiment.run_benchmark("load", flags) as report:
        while not convergence_seconds or time.monotonic() < deadline:
            _run_flapping_round(experiment)
            convergence_seconds.append(round(experiment.measure_convergence(), 1))
            _expect_return(experiment, placements)
    experiment.figures["convergence_seconds"] = convergence_seconds
    experiment.expect_at_most("unacknowledged_lines", report["counters"]["unacknowledged_lines"], 0)


TWO_MACHINES = Scenario("a machine is stopped, and 25 s later one that shares its shards is killed",
                        _make_layout(24), run_two_machines)
SITE_LOSS = Scenario("a site is lost, and 30 s later a machine with a coordinator reboots", _make_layout(12),
                     run_site_loss)
SLOW_RESTARTS = Scenario("a rolling restart in which each node stays away until it has temporary replicas",
                         _make_layout(6), run_slow_restarts)
FLAPPING = Scenario("machines and sites flap, and second machines fail, with delay and packet loss",
                    lambda _: Layout(9, 18, "--temporary-replica-after 3s", packed_machine_count=9,
                                     site_count=SITE_COUNT), run_flapping)
