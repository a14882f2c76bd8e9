#!/usr/bin/env python3
"""Times aggregations of very many series and samples on a local cluster, and prints a line for each query.

The first run loads --data-dir with an hour of lines, and later runs reuse it, also with another --binary.
"""

import argparse
import multiprocessing
import random
import statistics
import time
import urllib.parse
from pathlib import Path

from cluster import Cluster
from harness import HttpClient, Response
from harness.processes import get_precise_cpu_seconds

URL = "http://127.0.0.1:3100"
START_SECONDS = 1_700_000_040
TICK_SECONDS = 5
TICK_COUNT = 720
SERVICE_COUNT = 30_000
USER_COUNT = 1_000_000
USER_LINES_PER_TICK = 6000
REQUEST_LINES_PER_TICK = 25_000
# Each entry is a tenant, a query and its step in seconds, or 0 for an instant query.
QUERIES = {
    "top_services": ("services", "topk(10, sum by (service) (rate({}[1m])))", 5),
    "top_users": ("users", "topk(10, sum by (user_id) (count_over_time({}[1h])))", 0),
    "top_users_by_minute": ("users", "topk(10, sum by (user_id) (count_over_time({}[1m])))", 60),
    "integer_p99": ("requests", "quantile_over_time(0.99, {} | unwrap duration_ms [1m]) by (service)", 60),
    "integer_p99_by_route": ("requests", "quantile_over_time(0.99, {} | unwrap duration_ms [5m]) by (route)", 15),
    "decimal_p99": ("requests", "quantile_over_time(0.99, {} | unwrap latency_ms [1m]) by (service)", 60),
    "decimal_median": ("requests", "quantile_over_time(0.5, {} | unwrap latency_ms [1h]) by (service)", 0),
    "integer_sum": ("requests", "sum(sum_over_time({} | unwrap duration_ms [1m]))", 60),
}


def send_request(path: str, tenant: str, body: bytes) -> Response:
    headers = {"X-Scope-OrgID": tenant, "Content-Type": "application/x-www-form-urlencoded"}
    return HttpClient().post(URL, path, body, headers)


def insert_tick(tick: int) -> None:
    """Every service has a line in every tick, and the first few have many."""
    generator = random.Random(tick)
    services = [*range(SERVICE_COUNT), *(int(SERVICE_COUNT ** generator.random()) for _ in range(5000))]
    users = [(tick * USER_LINES_PER_TICK + index) * 7919 % USER_COUNT if index % 11 else generator.randrange(100)
             for index in range(USER_LINES_PER_TICK)]
    latencies = [generator.lognormvariate(4, 1.2) for _ in range(REQUEST_LINES_PER_TICK)]
    fields = {
        "services": [f'"service":"service-{service}"' for service in services],
        "users": [f'"service":"shop-{generator.randrange(20)}","user_id":"u{user:08}"' for user in users],
        "requests": [f'"service":"api","route":"/v1/r{generator.randrange(30)}","duration_ms":{int(latency)},'
                     f'"latency_ms":{latency:.3f}' for latency in latencies],
    }
    first_ms = 1000 * (START_SECONDS + tick * TICK_SECONDS) + 1
    for tenant, members in fields.items():
        interval_ms = 1000 * TICK_SECONDS / len(members)
        body = "".join(f'{{"timestamp":{first_ms + int(index * interval_ms)},"message":"m",{member}}}\n'
                       for index, member in enumerate(members))
        send_request("/api/v1/insert", tenant, body.encode()).require_success()


def read_loopback_bytes() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)


def measure_query(name: str, pids: list[int], repeat_count: int) -> str:
    tenant, query, step = QUERIES[name]
    end = START_SECONDS + TICK_COUNT * TICK_SECONDS
    times = {"start": START_SECONDS, "end": end, "step": step} if step else {"time": end}
    wall_seconds, cpu_seconds = [], []
    start_bytes = read_loopback_bytes()
    for _ in range(repeat_count + 1):
        start_cpu, start_time = get_precise_cpu_seconds(pids), time.monotonic()
        response = send_request("/api/v1/query", tenant, urllib.parse.urlencode({"query": query, **times}).encode())
        if not response.is_ok:
            return f"{name:22} {response.status} {response.body.decode()[:110]}"
        wall_seconds.append(time.monotonic() - start_time)
        cpu_seconds.append(get_precise_cpu_seconds(pids) - start_cpu)
    megabytes = (read_loopback_bytes() - start_bytes) / len(wall_seconds) / 1e6
    total = sum(value for series in response.parse_json()["series"] for _, value in series["values"])
    return (f"{name:22} first {wall_seconds[0]:.3f} s, {cpu_seconds[0]:.3f} CPU s; then "
            f"{statistics.median(wall_seconds[1:]):.3f} s (worst {max(wall_seconds[1:]):.3f}), "
            f"{statistics.median(cpu_seconds[1:]):.3f} CPU s; {megabytes:.2f} MB sent; sum {total:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default="build/release/bin/wintrail")
    parser.add_argument("--count-cache", default="48MiB", help="0 makes every repeat scan again")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("queries", nargs="*", metavar="QUERY", help=f"of {', '.join(QUERIES)}; default: all")
    arguments = parser.parse_args()
    is_loaded = arguments.data_dir.exists()
    cluster = Cluster(arguments.binary, arguments.data_dir)
    with cluster.run_all("--shards", 12, "--", "--count-cache", arguments.count_cache):
        if not is_loaded:
            with multiprocessing.Pool(5) as pool:
                pool.map(insert_tick, range(TICK_COUNT), chunksize=1)
            time.sleep(30)  # For merges.
        for name in arguments.queries or QUERIES:
            print(measure_query(name, cluster.list_node_pids(), arguments.repeats), flush=True)


if __name__ == "__main__":
    main()
