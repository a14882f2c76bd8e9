"""Known issues of inserts that need a cluster of their own."""

import itertools

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster, wait_until

BASE_PORT = 16240


def test_irregular_array_needs_only_the_shards_of_its_events(tmp_path):
    def find_shard(service):
        response = cluster.send_request("POST", "/api/v1/insert", "probe", service=service)
        return int(*response.parse_json()["positions"])

    def insert_array(message):
        body = b'[{"service":"%s","msg":"%s"}]' % (service.encode(), message)
        return cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": "1"},
                                    name=min(event_nodes - set(killed_nodes))).status

    with LocalCluster(tmp_path, BASE_PORT, ["--nodes", "6", "--shards", "2", "--shards-per-group", "1"]) as cluster:
        text_shard = find_shard("unknown_service")
        service = next(name for index in range(50) if find_shard(name := f"service-{index}") != text_shard)
        placements = [set(shard["placement"]) for shard in cluster.get_status()["shards"]]
        event_nodes = placements[1 - text_shard]
        killed_nodes = next(pair for pair in itertools.combinations(placements[text_shard], 2)
                            if len(event_nodes - set(pair)) >= 2)
        cluster.kill_processes(*killed_nodes)
        wait_until(lambda: insert_array(b"regular") == 200, "the shard of the events takes inserts")
        assert insert_array(b"\xe9") == 200


@known_bug("insert cuts batches by bytes alone, so the rows of very short text lines exceed the limit of one request")
def test_insert_stores_a_file_of_short_lines_under_a_long_service(tmp_path):
    path = tmp_path / "short.log"
    path.write_bytes(b"x\n" * 1_000_000)
    with LocalCluster(tmp_path / "cluster", BASE_PORT) as cluster:
        result = cluster.run_command("insert", "--service", "s" * 200, path, expected_exit_code=None)
        assert result.returncode == 0 or b"was not stored: the request expands" in result.stderr, result.stderr
        with expect_known_bug():
            assert result.returncode == 0
