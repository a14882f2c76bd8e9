"""Retries whose pieces share a shard's row batch with new pieces."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, wait_until

BASE_PORT = 21300
BATCH_COUNT = 60
ROW_COUNT = 5


def test_retries_of_deleted_batches_leave_no_trace_beside_new_pieces(tmp_path):
    def send_batch(batch):
        kind, index = batch
        body = "".join(json.dumps({"service": f"{kind}service{row % 3}", "message": f"{kind} {index} {row}",
                                   f"{kind}field": f"{kind}value"}) + "\n" for row in range(ROW_COUNT)).encode()
        wait_until(lambda: cluster.send_request("POST", "/api/v1/insert", body,
                                                {"Idempotency-Key": f"{kind}-{index}"}).status == 200, "it is stored")

    def send_batches(*kinds):
        batches = [(kind, index) for kind in kinds for index in range(BATCH_COUNT)]
        random.Random(1).shuffle(batches)
        with ThreadPoolExecutor(len(batches)) as executor:
            list(executor.map(send_batch, batches))

    with LocalCluster(tmp_path, BASE_PORT, ["--shards", "4"]) as cluster:
        send_batches("deleted", "kept")
        cluster.run_command("admin", "delete", '{} |= "deleted"', "--yes", "--wait")
        cluster.run_command("admin", "merges", "pause")
        send_batches("deleted", "kept", "new", "new")

        lines = cluster.send_request("GET", "/api/v1/query", query="{}", limit=10000).parse_json()["lines"]
        assert sorted(line["message"] for line in lines) == sorted(
            f"{kind} {index} {row}" for kind in ["kept", "new"] for index in range(BATCH_COUNT)
            for row in range(ROW_COUNT))
        for path in ["/api/v1/fields", "/api/v1/fields/service/values", "/loki/api/v1/label/service_name/values"]:
            response = cluster.send_request("GET", path)
            assert b"new" in response.body and b"deleted" not in response.body, response.body
        contents = b"".join(path.read_bytes() for path in tmp_path.glob("node-*/**/*.part"))
        assert b"newfield" in contents and b"deleted" not in contents
