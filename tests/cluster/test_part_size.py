"""--max-part-size limits the result of a merge, not only the sum of its sources."""

import json
import time

from local_cluster import LocalCluster, wait_until

BASE_PORT = 12000
MAX_PART_BYTES = 50_000
BATCH_COUNT = 8
LINE_COUNT = 8000


def test_interleaved_rows_do_not_exceed_the_limit(tmp_path):
    flags = ["--max-part-size", str(MAX_PART_BYTES), "--merge-fan-in", str(BATCH_COUNT)]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], flags) as cluster:
        def list_parts():
            return json.loads(cluster.send_request("GET", "/api/v1/shards/0", files="true").body)["parts"]

        start_ns = (int(time.time()) - 3000) * 10**9
        for batch in range(BATCH_COUNT):
            # Each batch compresses to almost nothing alone, and badly among the others.
            body = "".join(json.dumps({"timestamp": start_ns + index * (10 + batch) * 10**6, "service": "consumer",
                                       "message": "heartbeat", "host": f"host-{batch}"}) + "\n"
                           for index in range(LINE_COUNT))
            assert cluster.send_request("POST", "/api/v1/insert", body).status == 200
        wait_until(lambda: any(part["level"] > 0 for part in list_parts()), "a smaller run is merged")
        assert max(part["bytes"] for part in list_parts()) <= MAX_PART_BYTES
        assert len(cluster.export_lines("consumer")) == BATCH_COUNT * LINE_COUNT
