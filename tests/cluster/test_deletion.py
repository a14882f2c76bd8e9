"""A deleted line never returns, no other line is touched, and at the completion no file holds it."""

import json
import random
import shutil
import time
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 9400
SECRET = "hunterqZxJwKvYpQmWfGbHdT"
FILTER = f'{{}} |= "{SECRET}"'
START = 1_700_000_000
TIME_RANGE = {"start": START, "end": START + 60}
LOKI_PATH = "/loki/api/v1/delete"
QUERIES = ["{}", '{service="busy"}', '{level="error"}', '{service="busy"} |= "timeout"', '{} != "timeout"',
           '{pod="pod-1"}', '{} | logfmt | ms > 9 | __error__=""', r'{} |~ `\b4bf92f3577b34da6\b`', '{user="eve"}']
METRICS = ["sum(count_over_time(%s[1m]))", "sum by (level) (count_over_time(%s[10s]))",
           "sum by (service) (bytes_over_time(%s[1m]))", "sum by (pod, user) (count_over_time(%s[1m]))",
           'max(max_over_time(%s | logfmt | unwrap ms | __error__="" [1m]))']
METADATA_PATHS = ["/api/v1/fields", "/api/v1/fields/user/values", "/api/v1/fields/service/values",
                  *(f"/loki/api/v1/{path}" for path in (
                      "labels", "label/service_name/values", "index/stats", "index/volume", "index/volume_range",
                      "detected_fields", "detected_labels"))]
VARYING_MEMBERS = {"positions", "next_cursor", "statistics", "stats"}


def list_deletions(cluster, tenant="default"):
    return json.loads(cluster.run_command("admin", "deletions", "--json", "--tenant", tenant).stdout)["deletions"]


def wait_until_complete(cluster, tenant="default"):
    wait_until(lambda: {deletion["state"] for deletion in list_deletions(cluster, tenant)} == {"complete"},
               "every deletion is complete")


def list_files_with_secret(cluster, tenant="default", directory=None):
    """Covers the nodes' and the coordinators' data and logs. Parts are compressed, so they are decoded too."""
    paths = []
    for path in filter(Path.is_file, (directory or cluster.directory).rglob("*")):
        try:
            contents = path.read_bytes()
        except FileNotFoundError:
            continue
        if contents.endswith(b"WTPT"):
            contents += cluster.run_command("admin", "export-quarantine", "--tenant", tenant, path,
                                            expected_exit_code=None).stdout
        if SECRET.encode() in contents:
            paths.append(path)
    return paths


def make_line(generator, index):
    line = {"timestamp": START * 10**9 + index * 10**6, "level": generator.choice(["info", "info", "error"]),
            "service": generator.choice(["busy"] * 8 + ["api", "web"]), "pod": f"pod-{generator.randrange(3)}",
            "message": f"{generator.choice(['timeout', 'done', 'id 4bf92f3577b34da6'])} ms={generator.randrange(20)}"}
    rarity = generator.randrange(8000)
    if rarity == 0:
        line["message"] = f"timeout ms=999 password={SECRET}"
    elif rarity < 4:
        line |= {"user": "eve", "service": "only_eve", "only_eves_field": SECRET}
    return line


def read_answers(cluster, tenant):
    requests = [("/loki/api/v1/series", {"match[]": "{}"}), ("/api/v1/tail", {"query": "{}", "history": 1000})]
    requests += [(path, {"query": query}) for path in METADATA_PATHS for query in QUERIES[:3]]
    for query in QUERIES:
        requests += [(path, {"query": query, "limit": 5000}) for path in ("/api/v1/query", "/loki/api/v1/query_range")]
        requests += [("/api/v1/query", {"query": metric % query, "step": "10s"}) for metric in METRICS]
    # Each replica has caches of its own.
    requests += [("/api/v1/query", {"query": METRICS[0] % query, "step": "10s", "name": name, "local": "true",
                                    "shard": 0}) for query in QUERIES for name in NODES]
    answers = {}
    for path, parameters in requests:
        response = cluster.send_request("GET", path, headers={"X-Scope-OrgID": tenant}, **parameters, **TIME_RANGE)
        assert response.status == 200, (path, parameters, response.body)
        answers[path, str(parameters)] = json.loads(
            response.body, object_hook=lambda members: {key: members[key] for key in members.keys() - VARYING_MEMBERS})
    return answers


def test_every_answer_equals_that_of_a_tenant_that_never_had_the_lines(tmp_path):
    filters = [({"query": FILTER}, lambda line: SECRET in line["message"]),
               ({"query": '{user="eve"}'}, lambda line: "user" in line),
               ({"query": '{service="busy", level="error"} | logfmt | ms > 17', "start": START + 10, "end": START + 12},
                lambda line: (line["service"], line["level"], line["message"][-2:]) in
                {("busy", "error", "18"), ("busy", "error", "19")} and 10 <= line["timestamp"] // 10**9 - START < 12)]
    generator = random.Random(1)
    lines = [make_line(generator, index) for index in range(60_000)]
    kept_lines = [line for line in lines if not any(is_match(line) for _, is_match in filters)]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], ["--part-interval", "20ms"]) as cluster:
        def insert_seconds(first, end):
            for tenant, tenant_lines in [("a", lines), ("twin", kept_lines)]:
                body = "\n".join(json.dumps(line) for line in tenant_lines
                                 if first <= line["timestamp"] // 10**9 - START < end)
                assert cluster.send_request("POST", "/api/v1/insert", body, {"X-Scope-OrgID": tenant}).status == 200

        for second in range(0, 55, 5):
            insert_seconds(second, second + 5)
        wait_until(lambda: cluster.send_request("GET", "/api/v1/shards/0").parse_json()["parts"][0]["level"] > 0,
                   "a merged part holds both tenants")
        cluster.run_command("admin", "merges", "pause")
        insert_seconds(55, 60)
        expected_answers = read_answers(cluster, "twin")
        for _ in range(3):  # Fills the caches.
            assert read_answers(cluster, "a") != expected_answers

        remaining_lines = lines
        for parameters, is_match in filters:
            match_count = sum(map(is_match, remaining_lines))
            remaining_lines = [line for line in remaining_lines if not is_match(line)]
            scope = {}
            for dry_run, line_count in [("true", match_count), ("false", match_count), ("true", 0)]:
                response = cluster.send_request("POST", "/api/v1/admin/delete", headers={"X-Scope-OrgID": "a"},
                                                dry_run=dry_run, **scope, **parameters)
                scope = {"scope": response.parse_json()["scope"]} if dry_run == "true" else {}
                assert match_count > 0 and response.parse_json()["lines"] == line_count, response.body
        for tenant in ["a", "a", "twin"]:
            assert read_answers(cluster, tenant) == expected_answers
        assert [deletion["state"] for deletion in list_deletions(cluster, "a")] == ["hidden"] * 3
        assert "merges are paused" in cluster.run_text_command("admin", "deletions", "--tenant", "a").stdout
        assert list_deletions(cluster, "twin") == []
        assert cluster.read_metric("wintrail_replica_masked_rows") == len(lines) - len(kept_lines)
        assert list_files_with_secret(cluster, "a")

        cluster.run_command("admin", "merges", "resume")
        wait_until_complete(cluster, "a")
        assert list_files_with_secret(cluster, "a") == []
        assert read_answers(cluster, "a") == expected_answers
        assert sum(cluster.read_metric("wintrail_deleted_lines_total", name) for name in NODES) == sum(
            deletion["lines"] for deletion in list_deletions(cluster, "a")) == len(lines) - len(kept_lines)


@pytest.fixture
def cluster(tmp_path):
    # With this limit, a deletion that passed for a query would write its filter to the log.
    node_flags = ["--part-interval", "100ms", "--slow-query-time", "1ns", "--log-retention-entries", "16"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT + 50, ["--shards", 2], node_flags) as running_cluster:
        running_cluster.insert_lines()
        assert insert_secrets(running_cluster) == 0
        yield running_cluster


def insert_secrets(cluster):
    """Returns the number of lines that were stored before."""
    deduplicated_count = 0
    for index in range(6):
        result = cluster.run_text_command("insert", "--service", "operated", "--idempotency-key", index, "--json",
                                          stdin=f"before {index}\nlogin with {SECRET}\nafter {index}")
        deduplicated_count += json.loads(result.stdout)["deduplicated"]
        cluster.messages = list({*cluster.messages, f"before {index}", f"after {index}"})
    return deduplicated_count


def check_replicas(cluster, names=NODES):
    """A replica may refuse to answer while it catches up."""
    for name in names:
        def read_messages():
            responses = [cluster.send_request("GET", "/api/v1/query", name=name, query='{service="operated"}',
                                              limit=10_000, local="true", shard=shard) for shard in range(2)]
            assert all(SECRET.encode() not in response.body for response in responses)
            if any(response.status != 200 for response in responses):
                return None
            return sorted(line["message"] for response in responses for line in response.parse_json()["lines"])
        wait_until(lambda: read_messages() == sorted(cluster.messages), f"{name} shows all other lines")


def test_lines_stay_deleted_through_an_old_disk_a_rebuild_a_lost_store_and_retries(cluster, tmp_path):
    cluster.kill_processes("node-0")
    shutil.copytree(cluster.directory / "node-0", tmp_path / "old-disk")
    cluster.run_command("admin", "merges", "pause")
    assert "has hidden 6 lines" in cluster.run_text_command("admin", "delete", FILTER, "--yes").stdout
    check_replicas(cluster, NODES[1:])

    cluster.kill_processes("node-1", "node-2", *COORDINATORS)
    cluster.erase_disks(*COORDINATORS)
    cluster.run_cluster_command("start", *COORDINATORS, *NODES)
    wait_until(lambda: cluster.run_text_command("admin", "restore-log", check=False).returncode == 0, "it is restored")
    check_replicas(cluster)
    cluster.wait_until_settled()

    cluster.kill_processes("node-1")
    cluster.erase_disks("node-1")
    cluster.run_cluster_command("start", "node-1")
    check_replicas(cluster)
    assert insert_secrets(cluster) == 18

    cluster.kill_processes("node-2")
    cluster.run_command("admin", "merges", "resume")
    wait_until(lambda: "node-2" in list_deletions(cluster)[0]["pending_work"], "the deletion waits for node-2")
    assert cluster.send_request("GET", LOKI_PATH).parse_json()[0]["status"] == "received"
    cluster.run_cluster_command("start", "node-2")
    wait_until_complete(cluster)
    assert list_files_with_secret(cluster) == []
    assert insert_secrets(cluster) == 18

    cluster.kill_processes("node-0")
    cluster.erase_disks("node-0")
    shutil.copytree(tmp_path / "old-disk", cluster.directory / "node-0")
    cluster.run_cluster_command("start", "node-0")
    check_replicas(cluster)


def test_deletions_under_load_touch_no_other_line(cluster, tmp_path):
    with cluster.run_load(tmp_path / "report.json"):
        assert "hidden 6 lines" in cluster.run_text_command("admin", "delete", FILTER, "--yes").stdout
        # The load's merges now carry the secret, and some are in flight at each deletion.
        for _ in range(10):
            cluster.run_text_command("insert", "--service", "operated", stdin=f"again {SECRET}")
            time.sleep(0.5)
            assert "hidden 1 lines" in cluster.run_text_command("admin", "delete", "{}", "-w", SECRET, "-y").stdout
            check_replicas(cluster)
        wait_until_complete(cluster)
        assert list_files_with_secret(cluster) == []


def test_backup_with_masks_restores_a_cluster_that_completes_the_deletion(cluster, tmp_path):
    cluster.run_command("admin", "merges", "pause")
    cluster.run_command("admin", "delete", FILTER, "--yes")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    with OperatedCluster(tmp_path / "restored", BASE_PORT, ["--restore-from", tmp_path / "backup"]) as restored:
        restored.messages = cluster.messages
        check_replicas(restored)
        restored.run_command("admin", "merges", "resume")
        wait_until_complete(restored)
        assert list_files_with_secret(restored) == []
        check_replicas(restored)

    cluster.run_command("admin", "merges", "resume")
    wait_until_complete(cluster)
    assert list_files_with_secret(cluster, directory=tmp_path / "backup")
    cluster.run_command("admin", "backup", tmp_path / "backup", "--keep", 1, "--yes")
    assert list_files_with_secret(cluster, directory=tmp_path / "backup") == []


@pytest.mark.parametrize("flags", [[], ["--wait"]])
def test_cursor_continues_exactly(cluster, flags):
    def read_page(path, service, cursor, limit):
        options = {"wait": "5s"} if path == "tail" else {"direction": "forward"}
        return cluster.send_request("GET", f"/api/v1/{path}", query=f'{{service="{service}"}}', limit=limit,
                                    **options, **{"cursor": cursor} if cursor else {})

    now_ns = time.time_ns()
    cursors = {}
    # The tenth line has no tie, is the last of ten tied lines, or is the middle one of twenty.
    for service, tie_count in [("distinct", 1), ("aligned", 10), ("tied", 20)]:
        tail_cursor = cluster.send_request("GET", "/api/v1/tail", query=f'{{service="{service}"}}').parse_json()
        body = "\n".join(json.dumps({"timestamp": now_ns + index // tie_count, "n": index}) for index in range(20))
        assert cluster.send_request("POST", "/api/v1/insert", body, service=service).status == 200
        for path, cursor in [("query", None), ("tail", tail_cursor["next_cursor"])]:
            cursors[path, service] = read_page(path, service, cursor, 10).parse_json()["next_cursor"]
    cluster.run_command("insert", "--tenant", "other", stdin=b"line")
    cluster.run_command("admin", "delete", "{}", "--tenant", "other", "--yes")
    assert all(read_page(*key, cursor, 100).status == 200 for key, cursor in cursors.items())
    assert "hidden 15 lines" in cluster.run_text_command("admin", "delete", "{} | n < 5", "--yes", *flags).stdout
    for (path, service), cursor in cursors.items():
        page = read_page(path, service, cursor, 100)
        assert [line["n"] for line in page.require_success().parse_json()["lines"]] == list(range(10, 20))


def test_command_shows_the_count_and_asks_first(cluster):
    for answer in ["", "n\n"]:
        declined = cluster.run_text_command("admin", "delete", FILTER, stdin=answer, check=False)
        assert declined.returncode == 2 and "6 lines of any time match" in declined.stdout
    assert cluster.run_text_command("admin", "delete", FILTER, "--end", "1h", "--dry-run").stdout.startswith("0 lines")
    assert cluster.run_text_command("admin", "delete", FILTER, "--since", "", "--yes", check=False).returncode == 2
    for arguments in [("--tenant", "", "admin", "delete"), ("admin", "delete", "--tenant", "")]:
        assert b"is empty" in cluster.run_command(*arguments, "{}", "--yes", expected_exit_code=2).stderr
    cluster.run_command("admin", "delete", "{}", "--yes", expected_exit_code=2, WINTRAIL_TENANT="")
    for path in [LOKI_PATH, "/api/v1/admin/delete"]:
        response = cluster.send_request("POST", path, headers={"X-Scope-OrgID": ""}, query="{}", start=0)
        assert response.status == 400 and b"X-Scope-OrgID" in response.body
    assert list_deletions(cluster) == []
    result = cluster.run_text_command("admin", "delete", FILTER, "--since", "1h", "--wait", stdin="y\n")
    assert "has hidden 6 lines" in result.stdout and "No file holds them" in result.stdout
    assert any("has hidden 6 lines of tenant 'default'" in cluster.read_log(node["name"])
               for node in cluster.list_processes("node"))
    assert list_files_with_secret(cluster) == []
    cluster.check_lines()


def test_loki_api_includes_the_end_and_refuses_ambiguous_requests(cluster):
    values = [[str((START + second) * 10**9), f"second {second}"] for second in range(5)]
    push = json.dumps({"streams": [{"stream": {"job": "loki"}, "values": values}]})
    assert cluster.send_request("POST", "/loki/api/v1/push", push, {"Content-Type": "application/json"}).status == 204
    valid = {"query": '{job="loki"}', "start": START + 1, "end": START + 3}
    for change in [{"start": ""}, {"end": START}, {"end": int(time.time()) + 600}, {"query": ""}, {"query": "{job"},
                   {"ned": START + 2}, {"query": 'count_over_time({job="loki"}[1m])'}]:
        assert cluster.send_request("POST", LOKI_PATH, **valid | change).status == 400, change
    for path, parameters, name in [(LOKI_PATH, {"end": START + 3}, "start"), (LOKI_PATH, {"start": START}, "end"),
                                   ("/api/v1/admin/delete", {"start": START, "end": START + 3}, "scope")]:
        response = cluster.send_request("POST", path, query="{}", **parameters)
        assert response.status == 400 and f"the parameter {name} is missing".encode() in response.body
    for path in [LOKI_PATH, "/api/v1/admin/delete"]:
        for change in [{"start": "20260109"}, {"start": "202601091200"}, {"end": "2601091200"}, {"end": "2601092400"},
                       {"start": "2026"}, {"start": "202601"}, {"start": "09012026"}]:
            assert b"date without separators" in cluster.send_request("POST", path, **valid | change).body, change
    assert cluster.send_request("GET", LOKI_PATH).parse_json() == []

    assert cluster.send_request("POST", LOKI_PATH, **valid).status == 204
    lines = cluster.send_request("GET", "/api/v1/query", query='{job="loki"}', **TIME_RANGE).parse_json()["lines"]
    assert [line["message"] for line in lines] == ["second 4", "second 0"]
    wait_until_complete(cluster)
    [request] = cluster.send_request("GET", LOKI_PATH, name="node-2").parse_json()
    assert (request["status"], request["start_time"], request["end_time"]) == ("processed", START + 1, START + 3)
    assert cluster.send_request("DELETE", LOKI_PATH, request_id=request["request_id"]).status == 400
