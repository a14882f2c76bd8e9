"""The three failures at scale: a merge backlog (S1), a long absence (S2), and a merge during a fetch (S3)."""

import json
import time
from base64 import b64encode
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Callable, ContextManager

from harness import wait_until
from harness.namespaces import CLIENT_ADDRESS

from .cluster import Cluster, Process
from .experiment import Experiment, Layout, Scenario, Settings
from .history import get_time
from .injector import PORTS
from .recorder import RecorderOptions

NORMAL_PARTS_PER_SHARD = 100  # Two levels of the default merge fan-in of 48.
BACKLOG_LOG_RETENTION = 200  # With the default of 1,000, the log of a shard would never be trimmed in S1.
NEWEST_LINES_ONLY = "--query-mix 1 0 0 0 0 0"
# Descriptions of thousands of parts are large, so they are recorded rarely.
RECORDER_OPTIONS = RecorderOptions(writer_count=4, reader_count=2, observation_interval=2)


def _measure_store(cluster: Cluster) -> dict[str, int]:
    everything = b64encode(b"\0").decode()
    request = json.dumps({"key": everything, "range_end": everything, "count_only": True}).encode()
    response = cluster.store_client.post(cluster.coordinators[0].url, "/v3/kv/range", request)
    status = cluster.get_store_status(cluster.coordinators[0])
    return {"key_count": int(response.parse_json()["count"]), "file_bytes": int(status["dbSize"]),
            "log_length": len(cluster.client.get(cluster.urls[0], "/api/v1/shards/0/log").parse_json()["entries"])}


def run_merge_backlog(experiment: Experiment) -> None:
    cluster, is_short = experiment.cluster, experiment.settings.is_short
    shard_count = len(experiment.recorder.observer.shards)
    part_count = 1200 if is_short else 50_000
    samples: list[dict[str, int]] = []

    def has_backlog() -> bool:
        samples.append(_measure_store(cluster) | {"part_count": _take_snapshot(cluster).part_count})
        return samples[-1]["part_count"] >= part_count

    cluster.run_admin_command("merges", "pause")
    load = "--rate 3000 --senders 200" if is_short else "--rate 15000 --senders 600"
    with experiment.run_benchmark("load", f"{load} --services 3000 --query-rate 20") as report:
        experiment.figures["backlog_seconds"] = round(wait_until(has_backlog, 1800, f"{part_count} parts exist", 2))
        cluster.run_admin_command("merges", "resume")
        drain_time = wait_until(lambda: _take_snapshot(cluster).part_count <= shard_count * NORMAL_PARTS_PER_SHARD, 600,
                                "the backlog is merged", 0.5)
        time.sleep(1 if is_short else 20)
    experiment.figures |= {"store_samples": [samples[len(samples) * index // 5 - 1] for index in range(1, 6)],
                           "final_part_count": _take_snapshot(cluster).part_count, "latencies": report["latencies"]}
    experiment.expect_at_most("drain_seconds", drain_time, 120, is_speed=True)
    experiment.expect_at_most("insert_p99_ms", report["latencies"]["insert"]["p99_ms"], 1200, is_speed=True)
    experiment.expect_at_most("failed_queries", report["counters"]["failed_queries"], 0)
    # Trimming is done in batches, so a log may reach twice its retention.
    max_log_length = 2 * _get_backlog_log_retention(experiment.settings)
    experiment.expect_at_most("max_log_length", max(sample["log_length"] for sample in samples), max_log_length)
    experiment.expect_at_most("max_key_count", max(sample["key_count"] for sample in samples),
                              shard_count * max_log_length)
    experiment.expect_at_most("store_growth_in_second_half",
                              samples[-1]["file_bytes"] / samples[len(samples) // 2]["file_bytes"], 1.5, is_speed=True)


def _get_backlog_log_retention(settings: Settings) -> int:
    return 100 if settings.is_short else BACKLOG_LOG_RETENTION


def _get_backlog_layout(settings: Settings) -> Layout:
    flags = f"--log-retention-entries {_get_backlog_log_retention(settings)}"
    if settings.is_short:
        return Layout(3, 4, f"{flags} --part-interval 50ms", recorder_options=RECORDER_OPTIONS)
    return Layout(3, 60, flags, recorder_options=RecorderOptions(4, 2, observation_interval=1))


def _get_repair_bytes(cluster: Cluster, node: Process, direction: str = "sent") -> float:
    """The part bytes that `node` has transferred since it started, except those of new inserts."""
    return sum(value for name, value in cluster.client.get_metrics(node.url).items()
               if name.startswith(f"wintrail_part_bytes_{direction}_total") and '"stage"' not in name)


@dataclass
class Snapshot:
    part_count: int
    byte_count: int
    log_positions: dict[int, int]


def _take_snapshot(cluster: Cluster) -> Snapshot:
    shards = cluster.get_status()["shards"]
    return Snapshot(sum(shard["part_count"] for shard in shards), sum(shard["bytes"] for shard in shards),
                    {shard["shard"]: shard["log_position"] for shard in shards})


def _is_caught_up(cluster: Cluster, node: Process, snapshot: Snapshot) -> bool:
    metrics = cluster.client.get_metrics(node.url)
    return all(metrics.get(f'wintrail_replica_active{{shard="{shard}"}}') == 1
               and metrics[f'wintrail_replica_position{{shard="{shard}"}}'] >= position
               for shard, position in snapshot.log_positions.items())


def _wait_for_new_parts(cluster: Cluster, part_count: int, min_duration: float) -> None:
    first_count = _take_snapshot(cluster).part_count
    time.sleep(min_duration)
    wait_until(lambda: _take_snapshot(cluster).part_count >= first_count + part_count, 600,
               f"{part_count} new parts exist", 0.5)


@dataclass
class Transfer:
    """Samples of the bytes that each sender had sent, from 0."""
    times: list[float]
    sent_bytes: list[list[float]]

    def get_peak_rate(self, window: float) -> float:
        """The highest rate of the first sender over at least `window` seconds, or its mean over a shorter transfer."""
        samples = [(time, counts[0]) for time, counts in zip(self.times, self.sent_bytes)]
        pairs = [(first, next((last for last in samples if last[0] >= first[0] + window), None)) for first in samples]
        rates = [(last[1] - first[1]) / (last[0] - first[0]) for first, last in pairs if last]
        return max(rates, default=samples[-1][1] / window)

    def get_longest_stall(self) -> float:
        samples = zip(self.times[1:], pairwise(self.sent_bytes))
        progress_times = [time for time, (before, after) in samples if before != after] + self.times[-1:]
        return max((later - earlier for earlier, later in pairwise(progress_times)), default=0)


def _watch_transfer(cluster: Cluster, senders: list[Process], is_done: Callable[[float], bool]) -> Transfer:
    """Samples until `is_done` accepts the total of the bytes sent."""
    first_bytes = [_get_repair_bytes(cluster, sender) for sender in senders]
    transfer = Transfer([get_time()], [[0.0] * len(senders)])

    def add_sample() -> bool:
        was_done = is_done(sum(transfer.sent_bytes[-1]))
        transfer.sent_bytes.append([_get_repair_bytes(cluster, sender) - first
                                    for sender, first in zip(senders, first_bytes)])
        transfer.times.append(get_time())
        return was_done

    wait_until(add_sample, 300, "the transfer is done")
    return transfer


def _list_query_p99s(report: dict[str, Any]) -> list[float]:
    seconds = (second["latencies"] for second in report["timeline"])
    return [round(latencies["newest_lines"]["p99_ms"], 1) for latencies in seconds if "newest_lines" in latencies]


class LongAbsence:
    """One node, with a replica of every shard, is absent. Each variant starts from the disk that left."""

    def __init__(self, experiment: Experiment) -> None:
        self._experiment = experiment
        self._cluster = experiment.cluster
        self._is_short = experiment.settings.is_short
        self._survivor, self._peer, self._absent = self._cluster.nodes

    def run_variants(self) -> None:
        experiment, cluster = self._experiment, self._cluster
        cluster.run_admin_command("merges", "pause")
        flags, urls = "--senders 100 --services 3000 --rate", [self._survivor.url]
        with experiment.run_benchmark("absence-load", f"{flags} 15000", urls):
            time.sleep(2)
            with experiment.injector.record_fault("absence"):
                cluster.stop_processes([self._absent])
                experiment.injector.copy_disks([self._absent])
                _wait_for_new_parts(cluster, *((300, 15) if self._is_short else (5000, 1200)))
        with experiment.run_benchmark("clone-load", f"{flags} {500 if self._is_short else 15000} --query-rate 10 "
                                      f"{NEWEST_LINES_ONLY}", urls):
            self._clone_from_both_peers()
            for _ in range(1 if self._is_short else 3):
                self._clone_from_one_peer()
            self._clone_with_interruptions()

    def _return_to_old_disk(self) -> None:
        self._cluster.stop_processes([self._absent])
        self._experiment.injector.put_back_copies([self._absent])

    def _clone(self, senders: list[Process], name: str) -> Transfer:
        snapshot = _take_snapshot(self._cluster)

        def is_done(_: float) -> bool:
            self._cluster.start_processes([self._absent])
            return _is_caught_up(self._cluster, self._absent, snapshot)

        transfer = _watch_transfer(self._cluster, senders, is_done)
        self._experiment.expect(self._cluster.client.get_metrics(self._absent.url)["wintrail_rebuilds_total"] >= 1,
                                f"{name}: the replica did not mark itself lost")
        self._experiment.figures[name] = {"part_count": snapshot.part_count, "bytes": snapshot.byte_count,
                                          "sent_bytes": transfer.sent_bytes[-1]}
        self._experiment.expect_at_most(f"{name}_seconds", transfer.times[-1] - transfer.times[0], 60, is_speed=True)
        return transfer

    def _clone_from_both_peers(self) -> None:
        sent_bytes = self._clone([self._survivor, self._peer], "both_peers").sent_bytes[-1]
        self._experiment.expect(min(sent_bytes) > 0.1 * sum(sent_bytes), f"a peer was hardly used: {sent_bytes}")

    def _run_probe(self, name: str, query_delay: int | None) -> ContextManager[dict[str, Any]]:
        flags = "--rate 1000 --senders 100 --services 30"
        if query_delay is not None:
            flags += f" --query-rate 100 {NEWEST_LINES_ONLY} --query-delay {query_delay}s"
        return self._experiment.run_benchmark(name, flags, [self._survivor.url])

    def _clone_from_one_peer(self) -> None:
        experiment, figures = self._experiment, self._experiment.figures
        name = f"one_peer_{sum(key.endswith('_latencies') for key in figures)}"
        # A benchmark has new services, whose first queries would dominate its p99. So its queries start late.
        window, query_delay = (1, 3) if self._is_short else (15, 21)
        self._return_to_old_disk()
        with ExitStack() as during_stack:
            with self._run_probe(f"{name}_before_queries", query_delay) as before_queries:
                time.sleep(query_delay)
                during_queries = during_stack.enter_context(self._run_probe(f"{name}_during_queries", query_delay))
                clone_time = get_time() + query_delay
                with self._run_probe(f"{name}_before_inserts", None) as before_inserts:
                    time.sleep(window)
            time.sleep(max(0, clone_time - 1 - get_time()))
            with experiment.injector.record_fault("rebuild from one peer", "disk_loss"):
                with experiment.injector.stop_processes([self._peer]):
                    time.sleep(1)  # The failover of its writers is measured by the failover scenario.
                    with self._run_probe(f"{name}_during_inserts", None) as during:
                        transfer = self._clone([self._survivor], name)
                        during_stack.close()
        experiment.measure_convergence()
        figures[f"{name}_latencies"] = {
            kind: {"before": first["latencies"][kind], "during": second["latencies"][kind]}
            for kind, first, second in [("insert", before_inserts, during),
                                        ("newest_lines", before_queries, during_queries)]}
        figures[f"{name}_query_p99_ms_by_second"] = {"before": _list_query_p99s(before_queries),
                                                     "during": _list_query_p99s(during_queries)}
        for kind, latencies in figures[f"{name}_latencies"].items():
            experiment.expect_at_most(f"{name}_{kind}_p99_ratio",
                                      latencies["during"]["p99_ms"] / latencies["before"]["p99_ms"], 1.2, is_speed=True)
        experiment.expect_at_most(f"{name}_insert_max_ms", during["latencies"]["insert"]["max_ms"], 2500, is_speed=True)
        budget = _get_send_bandwidth(experiment.settings)
        experiment.expect_at_most(f"{name}_budget_use", transfer.get_peak_rate(3) / budget, 1.1, is_speed=True)
        mean_rate = transfer.sent_bytes[-1][0] / (transfer.times[-1] - transfer.times[0] + 1)
        experiment.expect_at_most(f"{name}_mean_budget_use", mean_rate / budget, 1.1)

    def _clone_with_interruptions(self) -> None:
        experiment, cluster = self._experiment, self._cluster
        self._return_to_old_disk()
        snapshot = _take_snapshot(cluster)
        with experiment.injector.record_fault("interrupted rebuild", "disk_loss"):
            cluster.start_processes([self._absent])
            first = _watch_transfer(cluster, [self._survivor, self._peer],
                                    lambda total: total > 0.25 * snapshot.byte_count)
            with experiment.injector.stop_processes([self._peer]):
                second = _watch_transfer(cluster, [self._survivor], lambda total: total > 0.2 * snapshot.byte_count)
                experiment.expect(not _is_caught_up(cluster, self._absent, snapshot),
                                  "the clone ended before its restart")
                cluster.stop_processes([self._absent])
                third = self._clone_after_restart(snapshot)
        sent_bytes = sum(sum(transfer.sent_bytes[-1]) for transfer in (first, second, third))
        experiment.expect_at_most("interrupted_bytes_ratio", sent_bytes / _take_snapshot(cluster).byte_count, 1.3)

    def _clone_after_restart(self, snapshot: Snapshot) -> Transfer:
        self._cluster.start_processes([self._absent])
        return _watch_transfer(self._cluster, [self._survivor],
                               lambda _: _is_caught_up(self._cluster, self._absent, snapshot))


def _get_send_bandwidth(settings: Settings) -> int:
    return 3_000_000 if settings.is_short else 100_000_000


def _get_absence_layout(settings: Settings) -> Layout:
    flags = f"--log-retention-entries 50 --part-interval 100ms --send-bandwidth {_get_send_bandwidth(settings)}"
    # At the default of one part a second, five shards make 6,000 parts in 20 minutes.
    return Layout(3, *((2, flags) if settings.is_short else (5, "")), recorder_options=RECORDER_OPTIONS)


def run_merge_during_fetch(experiment: Experiment) -> None:
    cluster = experiment.cluster
    *senders, lagging = cluster.nodes
    cluster.run_admin_command("merges", "pause")
    throttle = ExitStack()
    with experiment.injector.stop_processes([lagging]):
        with experiment.run_benchmark("load", "--rate 20000 --senders 200", [senders[0].url]):
            _wait_for_new_parts(cluster, 150, 10)
        before = _take_snapshot(cluster)
        # A low --send-bandwidth would slow the merge too, because its result is sent within the same budget.
        throttle.enter_context(cluster.machines[lagging.machine].drop_incoming_packets(
            f"ip saddr != {CLIENT_ADDRESS} tcp sport {PORTS['peer']} limit rate over 400 kbytes/second"))
    first = _watch_transfer(cluster, senders, lambda total: total > 0.3 * before.byte_count)
    files = [path for sender in senders for path in sender.data_directory.rglob("*.part")]
    cluster.run_admin_command("merges", "resume")
    middle = _watch_transfer(cluster, senders, lambda _: sum(map(Path.exists, files)) < len(files) / 2)
    experiment.expect(not _is_caught_up(cluster, lagging, before), "the fetch ended before its sources were deleted")
    throttle.close()
    second = _watch_transfer(cluster, senders, lambda _: _is_caught_up(cluster, lagging, before))
    metrics = cluster.client.get_metrics(lagging.url)
    experiment.expect(metrics["wintrail_rebuilds_total"] == 0, "the replica rebuilt instead of redirecting")
    experiment.figures |= {"lacked_bytes": before.byte_count, "lacked_parts": before.part_count,
                           "redirected_fetches": metrics["wintrail_redirected_fetches_total"],
                           "seconds_until_deletion": round(middle.times[-1] - middle.times[0], 1),
                           "seconds_after_deletion": round(second.times[-1] - second.times[0], 1)}
    received_bytes = _get_repair_bytes(cluster, lagging, "received")
    experiment.figures["sent_bytes"] = sum(first.sent_bytes[-1] + middle.sent_bytes[-1] + second.sent_bytes[-1])
    experiment.expect_at_most("received_bytes_ratio", received_bytes / before.byte_count, 2)
    experiment.expect_at_most("longest_stall_seconds", second.get_longest_stall(), 2, is_speed=True)


MERGE_BACKLOG = Scenario("S1, 50,000 parts with merges paused", _get_backlog_layout, run_merge_backlog)
LONG_ABSENCE = Scenario("S2, a clone of 5,000 parts after 20 minutes", _get_absence_layout,
                        lambda experiment: LongAbsence(experiment).run_variants())
MERGE_DURING_FETCH = Scenario(
    "S3, sources are merged during a slow fetch",
    lambda _: Layout(3, 1, "--part-interval 100ms", has_machines=True, recorder_options=RECORDER_OPTIONS),
    run_merge_during_fetch)
