#!/usr/bin/python3
"""Poll a cluster, and print one JSON line whenever its health changes and at least every --report-interval.

With --until-converged, exit once every replica is active and the three replicas of each shard have been seen with
identical part sets at one position (status 0), or when --timeout has passed (status 1).
"""

import argparse
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness import HttpClient, Json, make_tls_context  # noqa: E402


def check_part_sets(client: HttpClient, status: Json, shard: Json) -> bool:
    urls = [node["url"] for node in status["nodes"] if node["name"] in shard["placement"]]
    responses = [client.get(url, f"/api/v1/shards/{shard['shard']}") for url in urls]
    replicas = [response.parse_json() if response.is_ok else {} for response in responses]
    return all(replica.get("state") == "active" and replica["pending_parts"] == 0
               and (replica["position"], replica["parts"]) == (replicas[0]["position"], replicas[0]["parts"])
               for replica in replicas)


def summarize_status(status: Json) -> Json:
    shards = status["shards"]
    replicas = [replica for shard in shards for replica in shard["replicas"]]
    return {"health": status["health"],
            "unreachable_nodes": sum(not node["reachable"] for node in status["nodes"]),
            "replica_states": dict(Counter(replica["state"] for replica in replicas)),
            "moves": sum(len(shard["retiring"]) for shard in shards),
            "max_lag": max(replica.get("lag", 0) for replica in replicas),
            "pending_bytes": sum(replica.get("pending_bytes", 0) for replica in replicas),
            "parts": sum(shard["part_count"] or 0 for shard in shards),
            "rows": sum(shard["rows"] or 0 for shard in shards),
            "bytes": sum(shard["bytes"] or 0 for shard in shards),
            "max_shard_bytes": max(shard["bytes"] or 0 for shard in shards),
            "problems": sorted({replica["problem"] for replica in replicas if replica.get("problem")})[:3]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("config_directory", type=Path, help="supplies ca.pem and query.token")
    parser.add_argument("urls", help="nodes to ask for the status, separated by commas")
    parser.add_argument("--until-converged", action="store_true")
    parser.add_argument("--timeout", type=float, default=float("inf"), help="in seconds")
    parser.add_argument("--report-interval", type=float, default=30, help="in seconds")
    arguments = parser.parse_args()
    token = (arguments.config_directory / "query.token").read_text().strip()
    client = HttpClient(make_tls_context(arguments.config_directory / "ca.pem"), token, timeout=3)
    start_time = time.time()
    last_report_time, last_health = 0.0, None
    converged_shards: set[int] = set()
    while time.time() - start_time < arguments.timeout:
        status = client.get_status(arguments.urls.split(","))
        summary = summarize_status(status) if status else {"health": "unreachable"}
        health = [summary.get(key) for key in ("health", "unreachable_nodes", "replica_states", "moves")]
        if health != last_health or time.time() - last_report_time >= arguments.report_interval:
            last_report_time, last_health = time.time(), health
            print(json.dumps({"time": round(last_report_time, 1), **summary}), flush=True)
        if arguments.until_converged and status and status["health"] == "healthy" and not summary["moves"]:
            shards = [shard for shard in status["shards"] if shard["shard"] not in converged_shards]
            with ThreadPoolExecutor(8) as pool:
                results = pool.map(lambda shard: check_part_sets(client, status, shard), shards)
            converged_shards.update(shard["shard"] for shard, is_converged in zip(shards, results) if is_converged)
            if len(converged_shards) == len(status["shards"]):
                end_time = time.time()
                print(json.dumps({"time": round(end_time, 1), "converged_after": round(end_time - start_time, 1)}))
                return 0
        time.sleep(0.4 if arguments.until_converged else 2)
    return int(arguments.until_converged)


if __name__ == "__main__":
    sys.exit(main())
