"""docs/deletion.md: what each endpoint, cursor and file shows after a deletion."""

import json
import shutil
import time
from typing import Any

from harness import poll_until

from .batches import encode_lines
from .contract_tenants import READS, read_path
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_SECRET = "zqsecretzq"


def _count_secrets_in_files(cluster: LocalCluster) -> int:
    """Decodes each part file with `export-quarantine`, and also searches the bytes of every file."""
    count = 0
    for path in cluster.directory.rglob("*"):
        try:
            count += path.is_file() and _SECRET.encode() in path.read_bytes()
            if path.suffix == ".part":
                copy = shutil.copy(path, cluster.directory.parent / f"1-0-1-{path.name.split('-')[0]}.part")
                count += _SECRET.encode() in cluster.run_client("admin", "export-quarantine", str(copy)).stdout
        except FileNotFoundError:
            pass
    return count


@register_scenario
def delete_from_every_endpoint(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--merge-fan-in 3", "--shards 2 --nodes 4")
    for index in range(12):
        mark = _SECRET if index % 3 == 0 else "public"
        cluster.insert(encode_lines([{"service": service, "level": "error", "message": mark, "owner": mark, mark: 1,
                                      "trace_id": "4bf92f3577b34da6"} for service in ["api", mark]]))
    stream = {"stream": {"service": "api", "owner": _SECRET, _SECRET: "1"},
              "values": [[str(time.time_ns()), "pushed"]]}
    cluster.post("/loki/api/v1/push", json.dumps({"streams": [stream]}).encode(), {"Content-Type": "application/json"})
    time.sleep(3)
    cluster.run_client("admin", "merges", "pause")

    def list_revealing_reads() -> list[Any]:
        return [read for read in READS
                if _SECRET.encode() in read_path(cluster.client, cluster.urls[0], "", *read).body]

    def check_endpoints(stage: str) -> None:
        cluster.expect_equal("DEL1", f"endpoints that show a deleted line {stage}", list_revealing_reads(), [])
        statistics = read_path(cluster.client, cluster.urls[0], "", "/loki/api/v1/index/stats",
                               {"query": '{service=~".+"}'}).parse_json()
        cluster.expect_equal("DEL1", f"counts {stage}", [
            cluster.count_lines("{}"), cluster.count_lines('{level="error"}'), statistics["entries"],
            sum(shard["rows"] for shard in cluster.get_status()["shards"])], [16] * 4)

    cluster.expect_at_least("CHECKER", "endpoints that show the lines", len(list_revealing_reads()), len(READS) - 3)
    cluster.expect_at_least("CHECKER", "files with the lines", _count_secrets_in_files(cluster), 3)
    result = cluster.run_client("admin", "delete", "{}", "--word", _SECRET, "--yes")
    cluster.expect_equal("DEL1", f"admin delete: {result.stderr!r}", result.returncode, 0)
    check_endpoints("while it is hidden")
    cluster.run_client("admin", "merges", "resume")
    cluster.expect_at_most("DEL2", "seconds until the completion", poll_until(lambda: all(
        deletion["state"] == "complete" for deletion in cluster.client.get(
            cluster.urls[0], "/api/v1/admin/deletions").parse_json()["deletions"]), 120), 120)
    cluster.expect_equal("DEL2", "files with a deleted line", _count_secrets_in_files(cluster), 0)
    check_endpoints("after the completion")


@register_scenario
def delete_by_mistake(environment: Environment) -> None:
    """No such request may delete a line of the default tenant. An empty value stands for an unset shell variable."""
    cluster = LocalCluster(environment, "", "--shards 1")
    for index, arguments in enumerate([
            ["{}"], ["{}", "--dry-run", "--yes"], ["", "--yes"], ["count_over_time({}[1h])", "--yes"],
            ["{}", "--yes", "--tenant", "other"],
            *(["{}", "--yes", flag, ""] for flag in ["--since", "--start", "--end", "--word", "--tenant"])]):
        cluster.insert(b"line\n", service=f"s{index}")
        cluster.run_client("admin", "delete", *arguments)
        cluster.expect_equal("DEL3", f"lines after admin delete {arguments}", len(cluster.read_service(f"s{index}")), 1)
    requests: list[tuple[dict[str, str], dict[str, str]]] = [
        ({"X-Scope-OrgID": ""}, {}), ({}, {"dryrun": "true"}), ({}, {"dry_run": ""}), ({}, {"end": ""})]
    for index, (headers, parameters) in enumerate(requests):
        cluster.insert(b"line\n", service=f"h{index}")
        scope = cluster.post("/api/v1/admin/delete", b"", query="{}", dry_run="true").parse_json()["scope"]
        cluster.post("/api/v1/admin/delete", b"", headers, 0, query="{}", scope=scope, **parameters)
        cluster.expect_equal("DEL3", f"lines after {headers} {parameters}", len(cluster.read_service(f"h{index}")), 1)


@register_scenario
def delete_between_pages(environment: Environment) -> None:
    """Lines before a cursor are deleted. It must lead to every later line."""
    cluster = LocalCluster(environment, "", "--shards 1")
    for service, interval, waits in [("distinct", 1, False), ("equal", 0, False), ("rewritten", 0, True)]:
        query, now = f'{{service="{service}"}}', time.time_ns()
        tail_cursor = cluster.client.get(cluster.urls[0], "/api/v1/tail", query=query).parse_json()["next_cursor"]
        cluster.insert(encode_lines([{"timestamp": now + index * interval, "n": index} for index in range(20)]),
                       service=service)

        def read_page(path: str, cursor: str | None, limit: int) -> Any:
            options = {"wait": "1s"} if path == "tail" else {"direction": "forward"}
            return cluster.client.get(cluster.urls[0], f"/api/v1/{path}", 8, query=query, cursor=cursor, limit=limit,
                                      **options).parse_json()

        cursors = {path: read_page(path, cursor, 10)["next_cursor"]
                   for path, cursor in [("query", None), ("tail", tail_cursor)]}
        cluster.run_client("admin", "delete", f"{query} | n < 5", "--yes", *["--wait"] * waits)
        for path, cursor in cursors.items():
            page = read_page(path, cursor, 100)
            cluster.expect_equal("Q2" if path == "query" else "Q3", f"the second page of the {path} of {service}",
                                 [line["n"] for line in page.get("lines", [])], [*range(10, 20)])
