"""The query limits, the part count and the memory at a tenth of the required rate, on a tenth of the shards.

`wintrail-bench` supplies the lines. Every figure that is checked is measured here, through the API and /proc.
"""

import collections
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import poll_until

from .local_cluster import LocalCluster
from .scenario import Environment, register_exclusive

_NODES = ["node-0", "node-1", "node-2"]
_SHARD_COUNT = 6
_LINE_RATE = 200000
_QUERY_RATE = 50
_DEFAULT_FLAGS = "--threads 0"
_NO_CACHE_FLAGS = "--index-cache 64KiB --deduplication-time 10s --deduplication-blocks 10"
_WORDS = ["timeout", "refused", "cache", "retry", "user", "absent"]
# Promise, p99 limit in seconds, weight, query.
_QUERIES = [("M4", 0.05, 55, '{service="SERVICE"}'),
            ("M5", 1, 15, '{service="SERVICE"} |= "WORD"'),
            ("M5", 1, 15, 'sum by (level) (count_over_time({service="SERVICE"}[1h]))'),
            ("M5", 1, 9, 'sum(count_over_time({service="SERVICE"} |= "WORD" [1h]))'),
            ("M6", 1, 3, 'topk(10, sum by (service) (count_over_time({level="error"}[1h])))'),
            ("M6", 1, 3, '{trace_id="ID"}')]


def _start_load(cluster: LocalCluster, seconds: int) -> subprocess.Popen[bytes]:
    return subprocess.Popen([cluster.binary.with_name("wintrail-bench"), "run", "--cluster-dir", cluster.directory,
                             "--rate", str(_LINE_RATE), "--services", "3000", "--senders", "400", "--query-rate", "0",
                             "--shape", "standard", "--duration", f"{seconds}s"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def _restart_nodes(cluster: LocalCluster, node_flags: str) -> None:
    cluster.run_cluster_command("stop", *_NODES)
    cluster.run_cluster_command("up", "--detach", "--", *node_flags.split())


def _measure_idle_memory(cluster: LocalCluster) -> tuple[float, float]:
    """Returns the largest node's anonymous MiB after a restart without caches and merges, and its stored MiB.

    Those have documented bounds of their own, which a run of minutes does not reach.
    """
    cluster.run_client("admin", "merges", "pause")
    _restart_nodes(cluster, _NO_CACHE_FLAGS)
    poll_until(lambda: cluster.query("{}").status == 200, 30)
    time.sleep(10)
    statuses = [Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text() for name in _NODES]
    return (max(int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) for status in statuses) / 2**10,
            max(node["stored_bytes"] for node in cluster.get_status()["nodes"]) / 2**20)


def _measure_queries(environment: Environment, cluster: LocalCluster, seconds: float) -> None:
    """Open-loop: latency counts from the time when a query was due. Services are drawn by their traffic."""
    generator, latencies = random.Random(environment.seed), collections.defaultdict(list)
    series = cluster.query("sum by (service) (count_over_time({}[10s]))").parse_json()["series"]
    services, traffic = [entry["labels"]["service"] for entry in series], [entry["values"][0][1] for entry in series]
    samples = cluster.read_lines('{trace_id!=""}', limit=2000, direction="backward")

    def run_query(kind: tuple[str, float, int, str], query: str, url: str, due_time: float) -> None:
        response = cluster.client.get(url, "/api/v1/query", 30, query=query)
        is_answered = response.status == 200 and ("ID" not in kind[3] or response.parse_json()["lines"])
        latencies[kind].append(time.monotonic() - due_time if is_answered else float("inf"))

    with ThreadPoolExecutor(200) as executor:
        futures, start = [], time.monotonic()
        due_time = start
        while (due_time := due_time + generator.expovariate(_QUERY_RATE)) < start + seconds:
            kind = generator.choices(_QUERIES, [weight for _, _, weight, _ in _QUERIES])[0]
            query = kind[3].replace("ID", generator.choice(samples)["trace_id"]).replace(
                "WORD", generator.choice(_WORDS)).replace("SERVICE", generator.choices(services, traffic)[0])
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(executor.submit(run_query, kind, query, generator.choice(cluster.urls), due_time))
    for future in futures:
        future.result()
    for (promise, limit, _, query), values in sorted(latencies.items()):
        percentile = sorted(values)[len(values) * 99 // 100]
        environment.recorder.add("measurement", text=f"p99 {percentile * 1000:.0f} ms of {len(values)}: {query}")
        cluster.expect_at_most(promise, f"p99 seconds of {query}", percentile, limit)


def _count_parts(cluster: LocalCluster, process: subprocess.Popen[bytes], seconds: int) -> list[int]:
    counts: list[int] = []
    while len(counts) < seconds and process.poll() is None:
        counts.append(sum(shard["part_count"] for shard in cluster.get_status()["shards"]))
        time.sleep(1)
    return counts


@register_exclusive
def sustain_tenth_of_peak(environment: Environment) -> None:
    cluster = LocalCluster(environment, _DEFAULT_FLAGS, f"--shards {_SHARD_COUNT}")
    cluster.expect_equal("M1", "exit status of the first load", _start_load(cluster, 30).wait(), 0)
    first_memory, first_size = _measure_idle_memory(cluster)
    _restart_nodes(cluster, _DEFAULT_FLAGS)
    cluster.run_client("admin", "merges", "resume")
    process = _start_load(cluster, 240)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(_count_parts, cluster, process, 235)
        time.sleep(110)
        _measure_queries(environment, cluster, 120)
    cluster.expect_equal("M1", "exit status of the second load", process.wait(), 0)
    counts = future.result()
    earlier, later = max(counts[:len(counts) // 2]), max(counts[len(counts) // 2:])
    cluster.expect_at_most("M8", "growth of the peak part count between the halves, against 10% of the new parts",
                           later - earlier, 0.1 * _SHARD_COUNT * len(counts) / 2)
    memory, size = _measure_idle_memory(cluster)
    cluster.expect_at_least("CHECKER", "growth factor of the data", size / first_size, 4)
    cluster.expect_at_most("M11", "growth of the memory in MiB, against 1% of that of the data",
                           memory - first_memory, (size - first_size) / 100)
    environment.recorder.add("measurement", text=(
        f"{sum(shard['rows'] for shard in cluster.get_status()['shards'])} lines; peak parts {earlier}, then {later}; "
        f"{first_memory:.0f} MiB of memory for {first_size:.0f} MiB stored, then {memory:.0f} for {size:.0f}"))
