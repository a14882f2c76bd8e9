"""Retention: lines stay for the whole period, and then leave both the answers and the disks, even of an idle shard."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import poll_until

from .batches import encode_lines
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_DELETION_SECONDS = 120


def _list_part_files(cluster: LocalCluster) -> list[str]:
    return sorted(str(path.relative_to(cluster.directory)) for pattern in ["*.part", "*.tmp"]
                  for path in cluster.directory.glob(f"node-*/shards/*/{pattern}"))


def _expect_deletion(cluster: LocalCluster) -> None:
    poll_until(lambda: not cluster.read_lines("{}") and not _list_part_files(cluster), _DELETION_SECONDS)
    cluster.expect_equal("OP13", f"lines and files after {_DELETION_SECONDS} s without an insert",
                         [cluster.read_lines("{}"), _list_part_files(cluster)], [[], []])
    cluster.insert(b"new\n")
    cluster.expect_equal("OP13", "an insert after everything has expired", len(cluster.read_lines("{}")), 1)


@register_scenario
def expire_lines(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--retention 10s --merge-fan-in 3", "--shards 1")
    sent_times: list[float] = []
    early: list[int] = []
    for index in range(100):
        if index in (30, 70):
            cluster.run_cluster_command("stop" if index == 30 else "start", "node-2")
        sent_times.append(time.monotonic())
        year = [2001, 2027, 2099][index % 3]
        cluster.insert(encode_lines([{"index": index, "timestamp": f"{year}-01-01T00:00:00Z"}]))
        visible = {line.get("index") for line in cluster.read_lines("{}")}
        early += [number for number, sent in enumerate(sent_times)
                  if sent > time.monotonic() - 10 and number not in visible]
        time.sleep(0.25)
    cluster.expect_equal("OP13", "lines that expired before their retention", early, [])
    _expect_deletion(cluster)


@register_scenario
def expire_interrupted_insert(environment: Environment) -> None:
    """Every process dies after an insert has reached the disks, and before the store has recorded it."""
    cluster = LocalCluster(environment, "--retention 10s --part-interval 100ms", "--shards 1")
    cluster.insert(b"acknowledged\n")
    time.sleep(1)
    logged_count = len(_list_part_files(cluster))
    names = [process["name"] for process in cluster.list_processes()]
    cluster.send_signal(signal.SIGSTOP, *[name for name in names if name.startswith("coordinator")])
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.insert, b"interrupted\n")
        time.sleep(0.7)
        cluster.send_signal(signal.SIGKILL, *names)
    cluster.expect_at_least("CHECKER", "staged files", len(_list_part_files(cluster)) - logged_count, 2)
    time.sleep(1)
    cluster.run_cluster_command("up", "--detach")
    _expect_deletion(cluster)


@register_scenario
def expire_by_cluster_retention(environment: Environment) -> None:
    """One node's short retention deletes nothing. The same value deletes everything once an operator confirms it."""
    cluster = LocalCluster(environment, "", "--shards 1 --set node-2.retention=10s")
    cluster.insert(b"line\n")
    time.sleep(20)
    cluster.expect_equal("OP13", "lines after twice one node's retention", len(cluster.read_lines("{}")), 1)
    cluster.run_client("admin", "set-retention", "10s", "--yes")
    _expect_deletion(cluster)
