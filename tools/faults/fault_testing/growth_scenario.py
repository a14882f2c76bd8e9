"""The cluster doubles its nodes and shards under load, twice, and each time a machine dies meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import LoopbackCluster, ScenarioError

from .experiment import Experiment, Layout, Scenario
from .history import Read, read_records

LOAD_FLAGS = "--senders 200 --services 600 --query-rate 50 --faults"
MAX_KILL_DELAY_SECONDS = 0.6


def _double_cluster(experiment: Experiment, kills_store_leader: bool) -> None:
    cluster, old_node_count = experiment.cluster, len(experiment.cluster.nodes)
    if not isinstance(cluster.launcher, LoopbackCluster):
        raise ScenarioError("only a loopback cluster can add nodes")
    shard_count = 2 * len(cluster.get_status()["shards"])
    cluster.launcher.start_all("--nodes", 2 * old_node_count)  # Each new node is a machine of its own.
    cluster.add_new_processes()
    new_nodes = cluster.nodes[old_node_count:]
    experiment.recorder.add_urls([node.url for node in new_nodes])
    leader = cluster.find_store_leader()
    machine = (leader if kills_store_leader and leader else experiment.generator.choice(new_nodes)).machine
    start_time = time.monotonic()

    def add_shards() -> float:
        cluster.run_admin_command("add-shards", "--total", str(shard_count))
        return time.monotonic() - start_time

    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(add_shards)
        time.sleep(experiment.generator.uniform(0, MAX_KILL_DELAY_SECONDS))
        with experiment.injector.stop_processes(cluster.get_processes(machine)):
            experiment.figures[f"add_{shard_count}_shards_seconds"] = round(command.result(), 2)
            experiment.recorder.observer.refresh_placement()
            time.sleep(5 if experiment.settings.is_short else 20)
    cluster.wait_until_healthy()
    shards = cluster.get_status()["shards"]
    experiment.expect(len(shards) == shard_count and all(shard["rows"] > 0 for shard in shards),
                      f"not all of {shard_count} shards have lines")


def _count_failed_reads(experiment: Experiment) -> int:
    """Leaves out the reads that a killed gateway never answered, and those that may rightly be refused."""
    return sum(isinstance(record, Read) and record.status not in (0, 200) and record.local_shard is None
               and not record.min_positions
               for record in read_records([experiment.settings.output_directory / "history.jsonl"]))


def run_growth(experiment: Experiment) -> None:
    rate = 10_000 if experiment.settings.is_short else 100_000
    with experiment.run_benchmark("load", f"--rate {rate} {LOAD_FLAGS}") as report:
        time.sleep(5)
        _double_cluster(experiment, kills_store_leader=True)
        _double_cluster(experiment, kills_store_leader=False)
    experiment.recorder.stop_clients()
    experiment.figures["counters"] = report["counters"]
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)
    experiment.expect_at_most("failed_queries", report["counters"]["failed_queries"] + _count_failed_reads(experiment),
                              0, is_speed=True)


GROWTH = Scenario("add-shards doubles the cluster while a machine dies", lambda _: Layout(3, 6), run_growth)
