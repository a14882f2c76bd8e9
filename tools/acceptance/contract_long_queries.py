"""Queries that run or stream for long, while lines arrive, parts merge and nodes fail."""

import http.client
import json
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import HttpClient

from .batches import encode_lines
from .local_cluster import ALL_TIME, LocalCluster
from .scenario import Environment, register_scenario

_BATCH_LINE_COUNT = 5000
_BATCH_COUNT = 18


def _insert_lines(cluster: LocalCluster, tenant: str) -> None:
    """Inserts about 55 MB. Many lines share a timestamp, also across blocks and shards."""
    now = time.time_ns()
    for batch in range(_BATCH_COUNT):
        cluster.expect_equal("CHECKER", "status of an insert", cluster.insert(encode_lines([
            {"timestamp": now - number % 7 * 10**9, "number": number, "message": f"n={number} " * 70}
            for number in range(batch * _BATCH_LINE_COUNT, (batch + 1) * _BATCH_LINE_COUNT)]),
            {"X-Scope-OrgID": tenant}, service="s").status, 200)


@register_scenario
def share_identical_long_queries(environment: Environment) -> None:
    """A query may share work with an equal one that is running, but not its older snapshot, nor another tenant's."""
    cluster = LocalCluster(environment, "--count-cache 0 --part-interval 50ms", "--shards 1")
    counts = {"a": _BATCH_COUNT * _BATCH_LINE_COUNT, "b": 2 * _BATCH_COUNT * _BATCH_LINE_COUNT}
    for tenant in "abb":
        _insert_lines(cluster, tenant)
    target = "/api/v1/query?" + urllib.parse.urlencode({
        "time": int(time.time()) + 600, "query": 'sum(count_over_time({service="s"} | logfmt --strict [1h]))'})
    deadline = time.monotonic() + 25

    def repeat_query(index: int) -> None:
        tenant = "ab"[index % 2]
        while time.monotonic() < deadline:
            minimum = counts[tenant]
            response = cluster.client.send("GET", cluster.urls[index % 3], target, None, {"X-Scope-OrgID": tenant}, 40)
            if response.status != 503:
                count = response.parse_json()["series"][0]["values"][0][1]
                cluster.expect_at_least("P7", f"the count of {tenant}", count, minimum)
                cluster.expect_at_most("TEN1", f"the count of {tenant}", count, counts[tenant] + 1)
            time.sleep(0.1 * index)

    with ThreadPoolExecutor(6) as executor:
        results = executor.map(repeat_query, range(6))
        while time.monotonic() < deadline:
            for tenant in counts:
                counts[tenant] += cluster.insert(b"n=1\n", {"X-Scope-OrgID": tenant}, service="s").status == 200
            time.sleep(0.15)
        list(results)


@register_scenario
def stream_answer_through_faults(environment: Environment) -> None:
    """The client pauses after the first bytes. The answer must be complete and of one snapshot, or be cut off."""
    cluster = LocalCluster(environment, "--merge-fan-in 3", "--shards 3")
    cluster.post("/api/v1/admin/merges/pause", b"")
    _insert_lines(cluster, "default")
    expected, complete_count = list(range(_BATCH_COUNT * _BATCH_LINE_COUNT)), 0
    for direction, victims in [("forward", list[str]()), ("backward", ["node-1"]), ("forward", ["node-2"]),
                               ("backward", ["node-1", "node-2"])]:
        connection = HttpClient(timeout=40).create_connection(cluster.urls[0])
        connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode(
            {"query": "{}", "limit": 100000, "direction": direction, **ALL_TIME}))
        response = connection.getresponse()
        body, number = response.read(1000), len(expected)
        cluster.insert(encode_lines([{"timestamp": time.time_ns() - index * 600 * 10**9, "number": number + index}
                                     for index in range(2)]), service="s")
        cluster.post("/api/v1/admin/merges/resume", b"")
        time.sleep(3)
        cluster.send_signal(signal.SIGKILL, *victims)
        try:
            numbers = sorted(line["number"] for line in json.loads(body + response.read())["lines"])
            complete_count += 1
            cluster.expect_equal("Q10", f"lines of an answer that outlived {victims}",
                                 [len(numbers), numbers == expected], [len(expected), True])
        except (OSError, http.client.IncompleteRead):
            cluster.expect_at_least("Q10", "failed nodes for an answer that was cut off", len(victims), 2)
        expected += [number, number + 1]
        time.sleep(1)
        cluster.run_cluster_command("up", "--detach")
        time.sleep(3)
    cluster.expect_at_least("CHECKER", "complete answers", complete_count, 3)
