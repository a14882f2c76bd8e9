"""Clients repeat requests that are past each limit, under the default flags, while ordinary load goes on."""

import gzip
import json
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Callable

from harness import Response

from .cluster import Cluster
from .experiment import Experiment, Layout, Scenario
from .history import get_time
from .responses import get_percentile

MEBIBYTE = 1 << 20
MEMORY_CAP_BYTES = 4096 * MEBIBYTE  # The documented sum of the default buffers, and 0.4 GiB of working memory.
WIDE_BATCH_LINE_COUNT = 5000
LARGE_ANSWER_LINE_COUNT = 100_000
REQUEST_TIMEOUT_SECONDS = 60
CLIENT_COUNT = 4


@dataclass
class BadRequest:
    send_request: Callable[[str], Response]
    expected_status: int  # 503 is allowed too.
    results: list[tuple[int, float]] = field(default_factory=list)  # The status and the seconds.


def _make_bad_inserts(cluster: Cluster) -> dict[str, BadRequest]:
    def make_insert(body: bytes, status: int, path: str = "/api/v1/insert", encoding: str = "identity") -> BadRequest:
        headers = {"Content-Type": "application/json", "Content-Encoding": encoding}
        return BadRequest(lambda url: cluster.client.post(url, path, body, headers, REQUEST_TIMEOUT_SECONDS), status)

    line = b'{"service":"refused","message":"a line that must not be stored"}\n'
    text = line * (65 * MEBIBYTE // len(line))
    nested = b'{"a":' * 2_000_000 + b"1" + b"}" * 2_000_000
    fields = {f"key{index}": str(index) for index in range(300_000)}
    stream = {"stream": {"service": "refused"} | fields, "values": [[str(time.time_ns()), "a refused line"]]}
    return {
        "65 MiB body": make_insert(text, 413),
        "4 GiB in gzip": make_insert(gzip.compress(text) * 64, 413, encoding="gzip"),
        "4 GiB in zstd": make_insert(subprocess.check_output(["zstd"], input=text) * 64, 413, encoding="zstd"),
        "300,000 fields, stored as a message": make_insert(json.dumps(fields).encode(), 200),
        "300,000 Loki labels": make_insert(json.dumps({"streams": [stream]}).encode(), 413, "/loki/api/v1/push"),
        "2 million levels in Loki JSON": make_insert(b'{"streams":[' + nested + b"]}", 400, "/loki/api/v1/push"),
        "2 million levels in OTLP JSON": make_insert(b'{"resourceLogs":[' + nested + b"]}", 400, "/v1/logs")}


def _query_large_answer(cluster: Cluster, url: str) -> Response:
    """The answer exceeds a query's memory limit, so the node must stream it. An incomplete one gets the status 0."""
    response = cluster.client.get(url, "/api/v1/query", REQUEST_TIMEOUT_SECONDS, query='{service="wide"}',
                                  limit=LARGE_ANSWER_LINE_COUNT)
    if response.is_ok and len({line["index"] for line in response.parse_json()["lines"]}) != LARGE_ANSWER_LINE_COUNT:
        response.status = 0
    return response


def _make_bad_queries(cluster: Cluster) -> dict[str, BadRequest]:
    def make_query(query: str, **parameters: object) -> BadRequest:
        return BadRequest(lambda url: cluster.client.get(url, "/api/v1/query", REQUEST_TIMEOUT_SECONDS, query=query,
                                                         **parameters), 400)

    return {
        "too many series": make_query('sum by (index) (count_over_time({service="wide"}[1h]))'),
        "too many points": make_query('sum by (group) (count_over_time({service="wide"}[1h]))', step="1s",
                                      start=time.time_ns(), end=time.time_ns() + 10_000 * 10**9),
        "too many bytes": BadRequest(lambda url: _query_large_answer(cluster, url), 200),
        "1,000 nested calls": make_query("sum(" * 1000 + "rate({}[1m])" + ")" * 1000)}


def _insert_wide_service(experiment: Experiment) -> None:
    """250,000 lines of 3 KB, so that the limits on series and on a query's memory are within reach."""
    def insert_batch(first_index: int) -> None:
        lines = (json.dumps({"service": "wide", "index": index, "group": index % 50_000, "message": "padding " * 375})
                 for index in range(first_index, first_index + WIDE_BATCH_LINE_COUNT))
        response = experiment.cluster.client.post(experiment.cluster.urls[0], "/api/v1/insert",
                                                  "\n".join(lines).encode(), timeout=REQUEST_TIMEOUT_SECONDS)
        experiment.expect(response.is_ok, f"the insert of the wide service failed: {response}")

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(insert_batch, range(0, 250_000, WIDE_BATCH_LINE_COUNT)))


def _repeat_request(request: BadRequest, url: str, end_time: float) -> None:
    while get_time() < end_time:
        result = request.send_request(url)
        request.results.append((result.status, result.end_time - result.start_time))
        time.sleep(0.5)


def run_limits(experiment: Experiment) -> None:
    cluster = experiment.cluster
    _insert_wide_service(experiment)
    requests = _make_bad_inserts(cluster) | _make_bad_queries(cluster)
    # Every bad request goes to one node, which also takes its share of the ordinary load.
    with experiment.run_benchmark("load", "--rate 50000 --senders 300 --services 3000 --query-rate 20") as report:
        end_time = get_time() + (10 if experiment.settings.is_short else 60)
        with ThreadPoolExecutor(CLIENT_COUNT * len(requests)) as executor:
            list(executor.map(lambda request: _repeat_request(request, cluster.urls[0], end_time),
                              list(requests.values()) * CLIENT_COUNT))
    for name, request in requests.items():
        statuses = Counter(status for status, _ in request.results)
        durations = [duration for _, duration in request.results]
        experiment.figures[name] = {"statuses": statuses, "median_seconds": get_percentile(durations, 0.5),
                                    "max_seconds": get_percentile(durations, 1)}
        experiment.expect(statuses.keys() <= {request.expected_status, 503}, f"{name}: unexpected statuses {statuses}")
    answer = cluster.client.get(cluster.urls[0], "/api/v1/query", query='{service="refused"}')
    experiment.expect(answer.is_ok and not answer.parse_json()["lines"], f"refused lines are stored: {answer}")
    experiment.figures |= {"latencies": report["latencies"], "counters": report["counters"]}
    experiment.expect_at_most("peak_resident_bytes", cluster.read_peak_memory(), MEMORY_CAP_BYTES)
    experiment.expect_at_most("insert_p99_ms", report["latencies"]["insert"]["p99_ms"], 1200, is_speed=True)
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)


LIMITS = Scenario("oversized, nested and compressed requests and runaway queries beside ordinary load",
                  lambda _: Layout(node_flags="--threads 4"), run_limits)
