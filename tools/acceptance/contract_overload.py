"""P9 on saturated links and processors: one service sends an overload, while 12 others keep to a modest rate.

The manual allows a saturated cluster to slow every service down. A service counts as starved if more than 1% of its
batches, retried as `Retry-After` says, take over twice the insert timeout.
"""

import collections
import multiprocessing
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from harness import run_command

from .deployment import Deployment
from .record import Recorder
from .scenario import Environment, register_exclusive
from .overload import QUERY_LIMIT, OVERLOAD_SECONDS, Overload, create_body, send_overload, send_overload_through_pool

_STARVATION_SECONDS = 10
_LINK_RATE = "100mbit"
_RATE_BY_LINE_COUNT = {1: 10, 100: 10, 1000: 2, 5000: 0.5}  # Batches a second: 1.1 MB/s in all.
_SERVICE_COUNT = 12

OVERLOADS = {
    "overload_of_small_requests": Overload(3000, 20),
    "overload_of_medium_requests": Overload(90, 1000),
    "overload_of_huge_requests": Overload(12, 150000),
    "overload_of_gzip": Overload(60, 40000, is_compressed=True, has_own_address=False),
    "overload_of_gzip_from_own_address": Overload(60, 40000, is_compressed=True),
    "overload_on_new_connections": Overload(60, 40000, is_compressed=True, is_reconnecting=True),
    "overload_on_shared_connections": Overload(60, 40000, is_compressed=True, shares_connections=True),
    "overload_of_huge_gzip": Overload(18, 300000, is_compressed=True),
    "overload_of_small_gzip": Overload(600, 1000, is_compressed=True),
    "overload_of_gzip_at_one_gateway": Overload(60, 10000, is_compressed=True, gateway_count=1),
    "overload_in_mixed_batches": Overload(120, 10000, is_compressed=True, is_mixed=True),
    "overload_on_one_core": Overload(120, 40000, is_compressed=True, is_link_limited=False),
    "overload_of_exports": Overload(60, query='{service="overload"}'),
    "overload_of_scans_on_one_core": Overload(300, query='{service="overload"} | logfmt | object =~ ".*zz.*"',
                                              is_link_limited=False)}


def _send_modest_load(cluster: Deployment, recorder: Recorder, seconds: float, generator: random.Random) -> int:
    """Sends open-loop batches of other services, checks their latency by size, and returns the acknowledged lines."""
    bodies = {line_count: create_body(line_count, ["SERVICE"], line_count) for line_count in _RATE_BY_LINE_COUNT}
    latencies: dict[int, list[float]] = collections.defaultdict(list)
    failures: collections.Counter[str] = collections.Counter()

    def send_batch(number: int, line_count: int, due_time: float) -> int:
        body = bodies[line_count].replace(b"SERVICE", b"modest-%d" % (number % _SERVICE_COUNT))
        for attempt in range(120):
            response = cluster.client.send("POST", cluster.urls[(number + attempt) % 3], "/api/v1/insert", body,
                                           {"Idempotency-Key": f"modest-{due_time}"}, 30)
            if response.status == 200:
                latencies[line_count].append(time.monotonic() - due_time)
                return line_count
            failures[f"{line_count} lines: {response.status} {response.get_error().get('message', '')[:90]}"] += 1
            time.sleep(float(response.headers.get("retry-after", 1)))
        raise RuntimeError(f"a batch of {line_count} lines failed 120 times: {response.get_error()}")

    with ThreadPoolExecutor(800) as executor:
        futures, deadline = [], time.monotonic() + seconds
        while time.monotonic() < deadline:
            line_count = generator.choices(list(_RATE_BY_LINE_COUNT), list(_RATE_BY_LINE_COUNT.values()))[0]
            futures.append(executor.submit(send_batch, generator.getrandbits(30), line_count, time.monotonic()))
            time.sleep(generator.expovariate(sum(_RATE_BY_LINE_COUNT.values())))
    recorder.add("measurement", text=f"{failures.total()} failed attempts of {len(futures)} batches",
                 failures=failures.most_common(12))
    for line_count, values in sorted(latencies.items()):
        values.sort()
        recorder.add("measurement", text=f"{len(values)} batches of {line_count} lines: median "
                                         f"{values[len(values) // 2]:.2f} s, maximum {values[-1]:.2f} s")
        recorder.expect_at_most("P9", f"p99 seconds to acknowledge {line_count} lines of another service",
                                values[len(values) * 99 // 100], _STARVATION_SECONDS)
    return sum(future.result() for future in futures)


def _count_lines(cluster: Deployment, selector: str) -> int:
    response = cluster.client.get(cluster.urls[0], "/api/v1/query", 40, query=f"sum(count_over_time({selector}[1h]))")
    if response.status != 200:
        raise RuntimeError(f"counting {selector} after the overload failed: {response.get_error()}")
    return sum(series["values"][0][1] for series in response.parse_json()["series"])


def _limit_resources(cluster: Deployment, overload: Overload) -> None:
    if overload.is_link_limited:
        for machine in cluster.machines:
            machine.limit_link(_LINK_RATE)
        return
    server_core, *client_cores = sorted(os.sched_getaffinity(0))
    for name in ["node-0", "node-1", "node-2"]:
        run_command("taskset", "--all-tasks", "--cpu-list", "--pid", server_core, cluster.processes[name].pid)
    os.sched_setaffinity(0, client_cores or [server_core])


def _run_overload(environment: Environment, overload: Overload) -> None:
    cluster, recorder = environment.create_deployment(3, 6), environment.recorder
    if overload.query:
        body = create_body(100000, ["overload"], 100000)
        for url in cluster.urls * 3:
            cluster.client.send("POST", url, "/api/v1/insert", body, timeout=30)
    _limit_resources(cluster, overload)
    if overload.query:
        start = time.monotonic()
        response = cluster.client.get(cluster.urls[0], "/api/v1/query", 40, query=overload.query, limit=QUERY_LIMIT)
        recorder.expect_equal("CHECKER", "status of the overload's query by itself", response.status, 200)
        recorder.add("measurement", text=f"the overload's query by itself: {time.monotonic() - start:.2f} s")
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as process, ThreadPoolExecutor(1) as thread:
        if overload.shares_connections:
            future = thread.submit(send_overload_through_pool, overload, cluster.urls, cluster.client)
        else:
            future = process.submit(send_overload, overload, cluster.urls, cluster.config_directory / "ca.pem",
                                    cluster.read_token("admin"))
        modest_line_count = _send_modest_load(cluster, recorder, OVERLOAD_SECONDS, random.Random(environment.seed))
    answers = future.result()
    recorder.add("measurement", text=f"answers to the overload: {dict(answers)}")
    recorder.expect_equal("P9", "answers to the overload other than 200 and 503 with Retry-After",
                          sorted(answers.keys() - {"200", "503 refused", "503 unknown"}), [])
    cluster.wait_until_healthy("P9")
    recorder.expect_equal("P9", "stored lines of the other services", _count_lines(cluster, '{service=~"modest-.*"}'),
                          modest_line_count)
    if not overload.query:
        stored = _count_lines(cluster, '{service!~"modest-.*"}') / overload.line_count
        recorder.expect_at_least("P9", "stored batches of the overload", stored, answers["200"])
        recorder.expect_at_most("P9", "stored batches of the overload", stored, answers["200"] + answers["503 unknown"])
    cluster.record_crashes()


def _register_overload(name: str, overload: Overload) -> None:
    def run_scenario(environment: Environment) -> None:
        _run_overload(environment, overload)

    run_scenario.__name__ = name
    register_exclusive(run_scenario)


for _name, _overload in OVERLOADS.items():
    _register_overload(_name, _overload)
