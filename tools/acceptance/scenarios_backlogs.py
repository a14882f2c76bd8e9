"""S1 to S3: a backlog of parts, a clone under a budget, and merges during a fetch."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import poll_until

from .scenario import FaultRun, register_faults


def _count_parts(run: FaultRun) -> int:
    return sum(shard["part_count"] or 0 for shard in run.cluster.get_status().get("shards", []))


def _insert_small_parts(run: FaultRun, part_count: int) -> None:
    """Adds one-line batches, each of which becomes a part, to the standard load."""
    writers, deadline = run.workload.writers, time.monotonic() + 400

    def insert_line(index: int) -> None:
        writers.send_attempt(writers.create_batch(1, False), run.cluster.get_url(index % 2))

    with ThreadPoolExecutor(len(run.cluster.get_status()["shards"])) as executor:
        while _count_parts(run) < part_count and time.monotonic() < deadline:
            list(executor.map(insert_line, range(200)))
    run.recorder.expect_at_least("CHECKER", "parts in the backlog", _count_parts(run), part_count)


@register_faults("S1", node_flags="--part-interval 2ms --log-retention-entries 200")
def drain_backlog_of_12000_parts(run: FaultRun) -> None:
    run.run_admin("S1", "merges", "pause")
    with run.expect_service("a growing backlog"):
        _insert_small_parts(run, 12000)
    run.recorder.expect_at_most("S1", "log entries in the store, for 6 shards that keep 200", run.cluster.run_etcdctl(
        0, "get", "--prefix", "/wintrail/log/", "--keys-only")["count"], 2 * 6 * 200)
    with run.expect_service("the backlog drains"):
        run.run_admin("S1", "merges", "resume")
        run.recorder.expect_at_most("S1", "seconds until under 200 parts remain in each shard", poll_until(
            lambda: all(shard["part_count"] is not None and shard["part_count"] < 200
                        for shard in run.cluster.get_status()["shards"]), 60), 60)


@register_faults("S2", shard_count=1, node_flags="--part-interval 2ms --log-retention-entries 200 --send-bandwidth 4MB")
def clone_5000_parts_from_one_peer(run: FaultRun) -> None:
    cluster, series = run.cluster, 'wintrail_part_bytes_sent_total{purpose="clone'
    run.run_admin("S2", "merges", "pause")
    cluster.kill("node-2")
    _insert_small_parts(run, 5000)
    cluster.start("node-2")
    time.sleep(1)
    with run.expect_service("a clone from a single peer", 1, 2):
        cluster.kill("node-1")
        sent_before, start = cluster.get_metric(0, series), time.monotonic()
        seconds = poll_until(
            lambda: b'"state":"active"' in cluster.client.get(cluster.get_url(2), "/api/v1/shards/0").body, 90)
        run.recorder.expect_at_most("S2", "bytes sent for the clone, against the budget with a burst of 1 s",
                                    cluster.get_metric(0, series) - sent_before, 4e6 * (time.monotonic() - start + 1))
    run.recorder.expect_at_most("S2", "seconds to clone", seconds, 60)
    run.recorder.expect_at_least("S2", "rebuilds", cluster.get_metric(2, "wintrail_rebuilds_total"), 1)
    cluster.start("node-1")


@register_faults("S3", shard_count=2, node_flags="--merge-fan-in 4 --part-interval 100ms --send-bandwidth 2MB")
def merge_during_fetch(run: FaultRun) -> None:
    run.run_admin("S3", "merges", "pause")
    run.cluster.kill("node-2")
    time.sleep(15)
    run.cluster.start("node-2")
    time.sleep(1.5)
    pending = run.cluster.get_metric(2, "wintrail_replica_pending_bytes")
    run.recorder.expect_at_least("CHECKER", "bytes left to fetch when the merges start", pending, 1)
    with run.expect_service("merges during a fetch"):
        run.run_admin("S3", "merges", "resume")
        run.cluster.wait_until_healthy("S3")
