"""One service sends far more than small buffers can hold, or than links can carry, while other services go on."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from .experiment import Experiment, Layout, Scenario, Settings
from .history import Storm, get_time
from .overload_recovery import expect_recovery, expect_recovery_from_flood
from .responses import describe_request, parse_refusal

STORM_CLIENT_COUNT = 128
STORM_LINE_COUNT = 4000
BUFFER_MEBIBYTES = {"receive-buffer": 256, "gateway-buffer": 64, "insert-buffer": 32, "total-query-memory": 64}
NODE_FLAGS = "--threads 2 " + " ".join(f"--{name} {size}MiB" for name, size in BUFFER_MEBIBYTES.items())
# The documented bound is the sum of the buffers plus the working memory of decodes and merges.
MEMORY_LIMIT_BYTES = (sum(BUFFER_MEBIBYTES.values()) + 512) << 20

LINK_MEGABITS = 500
BASE_LINES_PER_SECOND = 50_000
BASE_FLAGS = "--senders 200 --services 3000"
# Its uploads alone fill a quarter of every link, and its rows need over twice the free rate of its writer's link.
STORM_LINES_PER_SECOND = 600_000
# The short run divides the link and both rates by this, so that a slow or sanitized generator still saturates the link.
SHORT_SCALE_DIVISOR = 10


def run_overload(experiment: Experiment) -> None:
    with expect_recovery(experiment, f"--rate {_scale_rate(BASE_LINES_PER_SECOND, experiment.settings)} {BASE_FLAGS}"):
        _send_storm(experiment)


def _send_storm(experiment: Experiment) -> None:
    cluster = experiment.cluster
    body = "".join(json.dumps({"service": "storm", "message": f"line {index} " + "payload " * 30}) + "\n"
                   for index in range(STORM_LINE_COUNT)).encode()
    start_time = get_time()
    end_time = start_time + (10 if experiment.settings.is_short else 30)

    def send_batches(client_index: int) -> list[tuple[str, str]]:
        results: list[tuple[str, str]] = []
        while get_time() < end_time:
            response = cluster.client.post(cluster.urls[client_index % len(cluster.urls)], "/api/v1/insert", body,
                                           {"Idempotency-Key": f"storm-{client_index}-{len(results)}"}, timeout=60)
            outcome = "acknowledged" if response.is_ok else parse_refusal(response).get("outcome", "unknown")
            results.append((f"{response.status} {describe_request(response).error_code}", outcome))
            time.sleep(0.1)
        return results

    with ThreadPoolExecutor(STORM_CLIENT_COUNT) as executor:
        results = [result for results in executor.map(send_batches, range(STORM_CLIENT_COUNT)) for result in results]
    outcomes = Counter(outcome for _, outcome in results)
    answer = cluster.client.get(cluster.urls[0], "/api/v1/query",
                                query='sum(count_over_time({service="storm"}[1h]))', timeout=60)
    stored_line_count = sum(series["values"][0][1] for series in answer.parse_json()["series"])
    storm = Storm(start_time, end_time, dict(Counter(status for status, _ in results)),
                  outcomes["acknowledged"] * STORM_LINE_COUNT, outcomes["unknown"] * STORM_LINE_COUNT,
                  stored_line_count, cluster.read_peak_memory(), MEMORY_LIMIT_BYTES)
    experiment.recorder.writer.write_record(storm)
    experiment.figures |= vars(storm) | {"offered_bytes": len(body) * len(results)}
    experiment.expect("503 overloaded" in storm.response_counts, "the storm did not overload the cluster")


def _scale_rate(rate: int, settings: Settings) -> int:
    return rate // SHORT_SCALE_DIVISOR if settings.is_short else rate


def _get_saturated_layout(settings: Settings) -> Layout:
    # Spread over all shards, the storm would fit into the links.
    return Layout(9, 9, "--threads 2 --spread-threshold 0", has_machines=True,
                  link_megabits=_scale_rate(LINK_MEGABITS, settings), shards_per_group=1)


def run_saturated_links(experiment: Experiment) -> None:
    storm_seconds = 8 if experiment.settings.is_short else 30
    flags = (f"--rate {_scale_rate(BASE_LINES_PER_SECOND, experiment.settings)} {BASE_FLAGS} "
             f"--storm-rate {_scale_rate(STORM_LINES_PER_SECOND, experiment.settings)} "
             f"--storm-start 5s --storm-duration {storm_seconds}s --retry-period 20s")
    with experiment.run_benchmark("load", flags) as report:
        time.sleep(storm_seconds + 10)
    experiment.figures |= {"latencies": report["latencies"], "counters": report["counters"],
                           "peak_resident_bytes": experiment.cluster.read_peak_memory()}
    experiment.expect(report["counters"]["refusals"] > 0, "the storm did not overload the cluster")
    experiment.expect_at_most("insert_p99_ms", report["latencies"]["insert"]["p99_ms"], 1200, is_speed=True)
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)
    expect_recovery_from_flood(experiment, f"--rate {BASE_LINES_PER_SECOND} {BASE_FLAGS}",
                               f"--rate 1 --senders 1 --storm-rate {2 * STORM_LINES_PER_SECOND} --storm-start 0s "
                               "--storm-duration 1h")


SATURATED_LINKS = Scenario("one service's storm against slow links", _get_saturated_layout, run_saturated_links)
OVERLOAD = Scenario("one service's storm against small buffers", lambda _: Layout(node_flags=NODE_FLAGS), run_overload)
