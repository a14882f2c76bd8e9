"""Failovers of a shard whose deduplication window holds millions of batch keys."""

import time

from harness import wait_until

from .experiment import Experiment, Layout, Scenario
from .failover_scenario import ACKNOWLEDGEMENT_LIMIT_MILLISECONDS
from .recorder import RecorderOptions

# Three times what a shard gets from an hour of 60,000 requests a second over 60 shards.
KEY_COUNT = 11_000_000
SHORT_KEY_COUNT = 20_000
# The bound of docs/limits.md.
MAX_BYTES_PER_KEY = 16
MAX_FIXED_BYTES = 1 << 20
# A short part interval lets few connections send many requests. The limit leaves room for the default interval.
NODE_FLAGS = "--part-interval 50ms"
MAX_ACKNOWLEDGEMENT_MILLISECONDS = ACKNOWLEDGEMENT_LIMIT_MILLISECONDS - 850


def run_key_index(experiment: Experiment) -> None:
    cluster, is_short = experiment.cluster, experiment.settings.is_short
    replicas = [cluster.get_node(name) for name in cluster.get_status()["shards"][0]["placement"]]
    gateway_urls = [node.url for node in cluster.nodes if node not in replicas]

    def count_rows() -> int:
        return int(cluster.get_status()["shards"][0]["rows"])

    def list_index_bytes() -> list[float]:
        return [cluster.client.get_metrics(node.url).get("wintrail_key_index_bytes", 0) for node in replicas]

    key_count = SHORT_KEY_COUNT if is_short else KEY_COUNT
    flags = f"--batch-lines 1 --closed-loop --senders {200 if is_short else 3000} --services 1000"
    with experiment.run_benchmark("fill", flags, gateway_urls):
        wait_until(lambda: count_rows() >= key_count, 3600, f"{key_count} batches are stored", 1)
    experiment.figures |= {"row_count": count_rows(), "index_bytes": list_index_bytes()}
    experiment.expect_at_most("max_index_bytes", max(list_index_bytes()),
                              MAX_BYTES_PER_KEY * count_rows() + MAX_FIXED_BYTES)
    # The last failover is to a standby that has restarted, and so has had to load its keys again.
    for index, victim in enumerate([replicas[0], replicas[1], replicas[0]][:1 if is_short else 3]):
        with experiment.run_benchmark(f"trial-{index}", "--rate 2000 --senders 100", gateway_urls) as report:
            time.sleep(2)
            with experiment.injector.stop_processes([victim]):
                time.sleep(4)
            cluster.wait_until_healthy()
            # Long enough for the restarted replica to get the shard back.
            time.sleep(1 if is_short else 20)
        experiment.expect_at_most(f"trial_{index}_max_ms", report["latencies"]["insert"]["max_ms"],
                                  MAX_ACKNOWLEDGEMENT_MILLISECONDS, is_speed=True)


KEY_INDEX = Scenario("the writer and the standby are killed with 11 million batch keys in their index",
                     lambda _: Layout(4, 1, NODE_FLAGS, recorder_options=RecorderOptions(1, 1, think_time=0.5)),
                     run_key_index)
