"""P4: an answer that takes several rounds reflects its positions, although a tenant's lines expire in between."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from operated_cluster import NODES, OperatedCluster

BASE_PORT = 19580
HEADERS = {"X-Scope-OrgID": "short"}
PART_COUNT, LINES_PER_PART = 80, 100


def test_page_has_no_gap_while_its_oldest_lines_expire(tmp_path):
    # With many shards, the first round asks each for only a few lines.
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 8, "--shards-per-group", 1],
                         ["--part-interval", "20ms", "--count-cache", "0"]) as cluster:
        def read_pages(name):
            """Returns the first index of each page, until all lines have expired."""
            first_indexes = set()
            while True:
                page = cluster.send_request("GET", "/api/v1/query", headers=HEADERS, name=name, limit=1000,
                                            query='{} | line_format "{{.index}}"', direction="forward")
                indexes = [line["index"] for line in page.require_success().parse_json()["lines"]]
                if not indexes:
                    return first_indexes
                assert indexes == list(range(indexes[0], min(indexes[0] + 1000, PART_COUNT * LINES_PER_PART)))
                assert time.monotonic() < deadline, "timed out waiting until the lines expire"
                first_indexes.add(indexes[0])

        cluster.wait_until_settled(lambda status: status["retention_seconds"])
        cluster.run_command("admin", "merges", "pause")
        start_time = time.monotonic()
        for first_index in range(0, PART_COUNT * LINES_PER_PART, LINES_PER_PART):
            body = "\n".join(json.dumps({"service": "api", "index": first_index + index, "message": "x" * 3000})
                             for index in range(LINES_PER_PART))
            cluster.send_request("POST", "/api/v1/insert", body.encode(), HEADERS).require_success()
            time.sleep(0.05)
        # The parts then expire one after another.
        retention_seconds = int(time.monotonic() - start_time) + 1
        cluster.run_command("admin", "--tenant", "short", "set-retention", f"{retention_seconds}s", "--yes")
        deadline = time.monotonic() + retention_seconds + 90
        with ThreadPoolExecutor(2 * len(NODES)) as executor:
            assert len(set().union(*executor.map(read_pages, 2 * NODES))) > 1
