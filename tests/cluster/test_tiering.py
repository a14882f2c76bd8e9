"""docs/tiering.md: tiered lines give the same answers, and only queries of them depend on the object storage."""

import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster
from s3_proxy import run_s3_proxy
from harness.s3_server import ACCESS_KEY, SECRET_KEY, run_s3_server
from seaweedfs import require_seaweedfs

S3_BASE_PORT, DIRECTORY_BASE_PORT, RESTORED_BASE_PORT = 19500, 19520, 19540
OPTIONS = ["--shards", 2, "--shards-per-group", 2]
# Without caches, every answer comes from the objects.
NODE_FLAGS = ["--part-interval", "100ms", "--object-cache", "0", "--count-cache", "0"]
LOCATION = "s3://logs/tier ed"
START_TIME = int(time.time()) - 5 * 86400
FUTURE_ID = "f00000000000000f"
QUERIES = ['{}', '{service="service-1"}', '{service_name="alias"}', '{level="error"} |= "took 7"',
           '{service="service-2"} | host="host-3"', '{} |= "{trace_id}"',
           'sum by (service) (count_over_time({} |= "took" [10m]))',
           'max by (host) (max_over_time({} | unwrap duration [1h]))']


def make_trace_id(batch, line):
    return f"{random.Random(batch * 10_000 + line).getrandbits(64) | 1 << 63:x}"


def insert_old_lines(cluster, batch_count, batch_offset_seconds=600):
    """They have two tenants, an alias and a wrong clock."""
    for batch in range(batch_count):
        start_time = START_TIME + batch * batch_offset_seconds
        lines = [{"timestamp": start_time + line // 3, "service": f"service-{line % 3}",
                  "level": "error" if line % 10 == 0 else "info", "host": f"host-{line % 7}", "duration": line,
                  "message": f"request {make_trace_id(batch, line)} took {line % 100} ms"} for line in range(1500)]
        lines[0]["service_name"] = "alias"
        lines[1] |= {"timestamp": int(time.time()) + 3 * 3600, "message": f"request {FUTURE_ID}"}
        headers = {"X-Scope-OrgID": "other" if batch % 4 == 3 else "default"}
        cluster.send_request("POST", "/api/v1/insert", "\n".join(map(json.dumps, lines)).encode(),
                             headers).require_success()


def query_old_lines(cluster, query="{}", name="node-0", **parameters):
    return cluster.send_request("GET", "/api/v1/query", name=name, query=query, start=START_TIME,
                                end=START_TIME + 86400, **parameters)


def read_answers(cluster):
    def read_answer(tenant, query):
        query = query.replace("{trace_id}", make_trace_id(2, 700))
        flags = ["--all", "--provenance"] if query.startswith("{") else ["--step", "7m", "--output", "json"]
        return cluster.run_command("query", query, "--tenant", tenant, "--start", START_TIME, "--end",
                                   START_TIME + 86400, *flags).stdout

    return {(tenant, query): read_answer(tenant, query) for tenant in ["default", "other"] for query in QUERIES}


def set_tiering(cluster, location, age="1s", *flags, exit_code=0):
    return cluster.run_command("admin", "set-tiering", location, "--after", age, *flags,
                               expected_exit_code=exit_code).stderr.decode()


def tier_all_parts(cluster, location):
    set_tiering(cluster, location, "1s", "--yes")
    wait_until(lambda: all(0 < cluster.read_metric("wintrail_replica_remote_parts", name)
                           == cluster.read_metric("wintrail_replica_parts", name) for name in NODES),
               "every part is tiered")


def has_only_read_problems(status):
    replicas = [replica for shard in status["shards"] for replica in shard["replicas"]]
    return (all(replica["state"] == "active" and replica["pending_parts"] == 0 for replica in replicas)
            and status["problems"] and all("cannot read an object" in problem for problem in status["problems"]))


def write_credentials(path, secret_key):
    path.write_text(f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {secret_key}\n")


@pytest.fixture(scope="module")
def proxy(tmp_path_factory):
    with run_s3_server(require_seaweedfs(), tmp_path_factory.mktemp("s3")) as server, run_s3_proxy(server.url) as proxy:
        yield proxy


@pytest.fixture(scope="module")
def cluster(proxy, tmp_path_factory):
    directory = tmp_path_factory.mktemp("tiered")
    cluster = OperatedCluster(directory / "data", S3_BASE_PORT, OPTIONS, NODE_FLAGS)
    cluster.credentials_path = directory / "credentials"
    write_credentials(cluster.credentials_path, SECRET_KEY)
    cluster.environment = {name: value for name, value in cluster.environment.items() if not name.startswith("AWS_")}
    cluster.environment |= {"AWS_ENDPOINT_URL_S3": proxy.url, "no_proxy": "*",
                            "AWS_SHARED_CREDENTIALS_FILE": str(cluster.credentials_path)}
    with cluster:
        insert_old_lines(cluster, 8)
        yield cluster


def test_unusable_location_is_refused_and_changes_nothing(cluster, proxy):
    for location in ["relative/directory", "/no/scheme", "file://host/directory"]:
        assert "s3://BUCKET/PREFIX or file:///DIRECTORY" in set_tiering(cluster, location, "6h", exit_code=2)
    assert "NoSuchBucket" in set_tiering(cluster, "s3://absent/logs", "6h", exit_code=2)
    assert "is not a directory" in set_tiering(cluster, f"file://{cluster.directory}/absent", "6h", exit_code=2)
    inside = f"file://{cluster.directory}/node-2/shards"
    assert "node-2 cannot use the location: it is inside" in set_tiering(cluster, inside, "6h", exit_code=2)
    assert "--yes" in set_tiering(cluster, LOCATION, "1h", exit_code=2)
    proxy.is_read_only = True
    assert "AccessDenied" in set_tiering(cluster, LOCATION, "6h", exit_code=2)
    proxy.is_read_only = False
    write_credentials(cluster.credentials_path, "wrong")
    assert "SignatureDoesNotMatch" in set_tiering(cluster, LOCATION, "6h", exit_code=2)
    write_credentials(cluster.credentials_path, SECRET_KEY)
    assert "tiering" not in cluster.get_status()


def test_answers_and_cursors_stay_the_same_while_requests_are_delayed_and_dropped(cluster, proxy):
    expected_answers = read_answers(cluster)
    assert all(answer for (tenant, _), answer in expected_answers.items() if tenant == "default")
    cursor = query_old_lines(cluster, limit=1000).parse_json()["next_cursor"]
    expected_page = query_old_lines(cluster, cursor=cursor).parse_json()["lines"]
    tier_all_parts(cluster, LOCATION)
    assert "cannot be changed" in set_tiering(cluster, "s3://logs/elsewhere", "6h", exit_code=1)
    assert f"in {LOCATION}, where lines go after 1s" in cluster.run_command("status").stdout.decode()

    proxy.request_counts.clear()
    proxy.get_delay_seconds, proxy.drop_probability = 0.02, 0.1
    try:
        assert read_answers(cluster) == expected_answers
        assert query_old_lines(cluster, cursor=cursor).parse_json()["lines"] == expected_page
    finally:
        proxy.get_delay_seconds = proxy.drop_probability = 0
    assert proxy.request_counts["GET"] > len(QUERIES)


def test_frozen_bucket_fails_only_the_queries_that_need_it(cluster, proxy):
    tier_all_parts(cluster, LOCATION)
    set_tiering(cluster, LOCATION, "6h")
    proxy.is_running.clear()
    try:
        with ThreadPoolExecutor(100) as executor:
            responses = [executor.submit(query_old_lines, cluster, limit=10 + index) for index in range(100)]
            wait_until(lambda: cluster.read_metric("wintrail_running_queries") >= 50, "old queries wait")
            cluster.insert_lines(4)
            cluster.check_lines()
            future = cluster.send_request("GET", "/api/v1/query", query=f'{{}} |= "{FUTURE_ID}"',
                                          start=int(time.time()) + 7200, end=int(time.time()) + 4 * 3600)
            assert len(future.require_success().parse_json()["lines"]) == 6
            for response in responses:
                error = response.result().parse_json()["error"]
                assert (response.result().status, error["code"]) == (503, "object_unavailable"), error
                assert f"the object storage at {LOCATION} is unavailable" in error["message"]
        cluster.kill_processes("node-1")
        cluster.erase_disks("node-1/shards")
        cluster.run_cluster_command("start", "node-1")
        wait_until(lambda: has_only_read_problems(cluster.get_status()), "node-1 is rebuilt")
        cluster.insert_lines(1)
        cluster.check_lines()
    finally:
        proxy.is_running.set()
    # No query tests the storage meanwhile.
    cluster.wait_until_settled()
    wait_until(lambda: query_old_lines(cluster).status == 200, "old lines are readable again")


def test_changed_credentials_apply_without_a_restart(cluster):
    tier_all_parts(cluster, LOCATION)
    write_credentials(cluster.credentials_path, "revoked")
    wait_until(lambda: b"SignatureDoesNotMatch" in query_old_lines(cluster).body, "the old key is no longer used")
    write_credentials(cluster.credentials_path, SECRET_KEY)
    wait_until(lambda: query_old_lines(cluster).status == 200, "the new key is used")


@pytest.mark.parametrize("waits_for_merge", [False, True])
def test_local_bytes_of_each_shard_are_under_a_fifth_of_its_remote_bytes(tmp_path, waits_for_merge):
    def get_shards():
        return cluster.get_status()["shards"]

    (tmp_path / "objects").mkdir()
    with OperatedCluster(tmp_path / "data", DIRECTORY_BASE_PORT, OPTIONS, NODE_FLAGS) as cluster:
        # All batches have one time range. A merge puts a batch that is far later than its shard's others into the
        # granules of the future rows, which the stub keeps. Routing is random, so a shard may get none of 8 batches.
        while not all(shard["rows"] for shard in get_shards()):
            insert_old_lines(cluster, 8, batch_offset_seconds=0)
            cluster.wait_until_settled()
        if waits_for_merge:
            wait_until(lambda: all(shard["part_count"] <= 2 for shard in get_shards()), "the idle merges complete")
        tier_all_parts(cluster, f"file://{tmp_path}/objects")
        shards = get_shards()
        assert all(0 < 5 * shard["bytes"] < shard["remote_bytes"] for shard in shards), shards


def test_retry_after_a_lost_object_is_given_up_stores_no_deleted_line(tmp_path):
    def send_batch():
        lines = [{"timestamp": START_TIME, "service": "api", "message": message} for message in ["kept", "deleted"]]
        return cluster.send_request("POST", "/api/v1/insert", "\n".join(map(json.dumps, lines)).encode(),
                                    {"Idempotency-Key": "batch"})

    def count_lines(query):
        return len(query_old_lines(cluster, query).require_success().parse_json()["lines"])

    def has_given_up_object():
        cluster.run_command("admin", "restore-log", "--allow-data-loss", expected_exit_code=None)
        return query_old_lines(cluster).status == 200

    (tmp_path / "objects").mkdir()
    with OperatedCluster(tmp_path / "data", DIRECTORY_BASE_PORT, ["--shards", 1], NODE_FLAGS) as cluster:
        send_batch().require_success()
        cluster.run_command("admin", "delete", '{} |= "deleted"', "--yes", "--wait")
        tier_all_parts(cluster, f"file://{tmp_path}/objects")
        send_batch().require_success()
        assert (count_lines("{}"), count_lines('{} |= "deleted"')) == (1, 0)

        [object_path] = (tmp_path / "objects").glob("*/[0-9]*/*")
        object_path.unlink()
        assert query_old_lines(cluster).parse_json()["error"]["code"] == "object_lost"
        wait_until(lambda: str(object_path) in "".join(cluster.get_status()["problems"]), "the status names the object")
        wait_until(has_given_up_object, "the lost part is replaced")
        assert count_lines("{}") == 0
        wait_until(lambda: send_batch().status != 503, "the retry has a final result")
        response = send_batch()
        assert (response.status, response.parse_json()["error"]["code"]) == (409, "retry_incomplete")
        assert count_lines('{} |= "deleted"') == 0


def test_deletion_backup_repair_restore_and_retention_with_a_directory(tmp_path):
    def list_objects():
        return set((tmp_path / "objects").glob("*/[0-9]*/*"))

    location, backup = f"file://{tmp_path}/objects", tmp_path / "backup"
    (tmp_path / "objects").mkdir()
    with OperatedCluster(tmp_path / "data", DIRECTORY_BASE_PORT, OPTIONS, NODE_FLAGS) as cluster:
        insert_old_lines(cluster, 4)
        cluster.run_command("admin", "backup", backup)
        tier_all_parts(cluster, location)
        assert json.loads(cluster.run_command("admin", "backup", backup, "--json").stdout)["copied_bytes"] == 0

        # An unmounted volume leaves an empty directory.
        (tmp_path / "objects").rename(tmp_path / "unmounted")
        (tmp_path / "objects").mkdir()
        response = cluster.send_request("POST", "/api/v1/admin/set-tiering", location=location)
        assert response.status == 400 and "/marker" in response.parse_json()["error"]["message"]
        (tmp_path / "objects").rmdir()
        (tmp_path / "unmounted").rename(tmp_path / "objects")

        first_objects, query = list_objects(), f'{{}} |= "{make_trace_id(2, 700)}"'
        assert len(query_old_lines(cluster, query).parse_json()["lines"]) == 1
        cluster.run_command("admin", "delete", query, "--yes", "--wait")
        assert len(first_objects - list_objects()) == 1
        tier_all_parts(cluster, location)
        assert query_old_lines(cluster, query).parse_json()["lines"] == []
        expected_answers = read_answers(cluster)

        shutil.rmtree(backup)
        cluster.run_command("admin", "backup", backup)
        lost_object = min(list_objects() - first_objects)
        lost_object.unlink()
        response = query_old_lines(cluster, 'sum(count_over_time({} |= "7 ms" [1d]))', step="1h")
        assert (response.status, response.parse_json()["error"]["code"]) == (503, "object_lost")
        wait_until(lambda: str(lost_object) in "".join(cluster.get_status()["problems"]), "the status names it")
        pattern = "parts/" + "".join(cluster.get_status()["problems"]).split("parts/")[1].split('"')[0]
        shutil.copy(next(backup.glob(pattern)), lost_object)
        assert read_answers(cluster) == expected_answers

        objects = list_objects()
        with OperatedCluster(tmp_path / "restored", RESTORED_BASE_PORT, ["--restore-from", backup]) as restored:
            assert "tiering" not in restored.get_status()
            tier_all_parts(restored, location)
            restored_objects = list_objects() - objects
            cluster.run_command("admin", "set-retention", "1s", "--yes")
            wait_until(lambda: list_objects() == restored_objects, "only the first cluster's objects have expired")
            assert read_answers(restored) == expected_answers


def test_restore_to_objects_and_their_collection_after_a_give_up(tmp_path):
    def list_objects():
        return set((tmp_path / "objects").glob("*/[0-9]*/*"))

    def list_deletions():
        return restored.send_request("GET", "/api/v1/admin/deletions").parse_json()["deletions"]

    location, backup = f"file://{tmp_path}/objects", tmp_path / "backup"
    with OperatedCluster(tmp_path / "data", DIRECTORY_BASE_PORT, OPTIONS, NODE_FLAGS) as cluster:
        insert_old_lines(cluster, 4)
        # The backup has a part with a mask.
        cluster.run_command("admin", "merges", "pause")
        cluster.run_command("admin", "delete", f'{{}} |= "{make_trace_id(1, 5)}"', "--yes")
        cluster.run_command("admin", "backup", backup)
        expected_answers = read_answers(cluster)
    options = ["--restore-from", backup, "--restore-tiering", location, "--restore-tiering-after", "1s"]
    refusal = cluster.run_command("cluster", "up", "--data-dir", tmp_path / "refused", *options, expected_exit_code=2)
    assert b"is not a directory" in refusal.stderr
    (tmp_path / "objects").mkdir()

    with OperatedCluster(tmp_path / "restored", RESTORED_BASE_PORT, options, NODE_FLAGS) as restored:
        assert restored.get_status()["tiering"] == {"location": location, "after_seconds": 1}
        assert read_answers(restored) == expected_answers
        wait_until(lambda: list_deletions()[0]["state"] == "complete", "the backup's deletion completes")
        tier_all_parts(restored, location)
        # The nodes have uploaded only the rewritten part, and announcements, all of which are far smaller than a part.
        written_bytes = sum(restored.read_metric("wintrail_object_written_bytes_total", name) for name in NODES)
        sizes = [path.stat().st_size for path in list_objects()]
        assert any(0 <= written_bytes - size < min(sizes) for size in sizes) and len(sizes) >= 3

        restored.kill_processes(*COORDINATORS, *NODES)
        restored.erase_disks(*COORDINATORS)
        restored.start_processes(*COORDINATORS, "node-0", "node-1")
        wait_until(lambda: b"resume-collection" in restored.run_command(
            "admin", "restore-log", "--give-up", "node-2", expected_exit_code=None).stdout, "the log is restored")
        refusal = restored.run_command("admin", "resume-collection", "--yes", expected_exit_code=1)
        assert b"node-2 does not answer" in refusal.stderr
        restored.start_processes("node-2")
        restored.wait_until_settled()
        objects = list_objects()
        restored.run_command("admin", "delete", f'{{}} |= "{make_trace_id(2, 700)}"', "--yes")
        wait_until(lambda: "resume-collection" in "".join(restored.get_status()["problems"]), "the status names it")
        assert objects <= list_objects()
        restored.run_command("admin", "resume-collection", expected_exit_code=2)
        restored.run_command("admin", "resume-collection", "--yes")
        wait_until(lambda: all(deletion["state"] == "complete" for deletion in list_deletions()), "it completes")
        assert len(objects - list_objects()) == 1
