"""docs/tenants.md: each tenant's retention, usage and quota."""

import gzip
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT, RESTORED_BASE_PORT = 11600, 11630
OPTIONS = ["--shards", 2, "--shards-per-group", 1]
NODE_FLAGS = ["--part-interval", "100ms"]
SERVICES = ["api", "web", "db", "cache"]
DAY_SECONDS = 86400


def insert_body(cluster, tenant, body, name="node-0", path="/api/v1/insert", **headers):
    return cluster.send_request("POST", path, body, {"X-Scope-OrgID": tenant, **headers}, name)


def insert_services(cluster, tenant, line_count=25):
    """Inserts `line_count` lines of each service, of which one has an alias. Returns the size of the body."""
    alias_line = json.dumps({"service": "api", "service_name": "alias", "message": "aliased"}).encode()
    body = b"".join(make_lines(service, line_count - (service == "api")) for service in SERVICES) + alias_line
    insert_body(cluster, tenant, body).require_success()
    return len(body)


def count_lines(cluster, tenant):
    """Compares an export with a count, which is cached."""
    lines = cluster.run_command("query", "{}", "--all", "--tenant", tenant).stdout.splitlines()
    result = cluster.send_request("GET", "/loki/api/v1/query", headers={"X-Scope-OrgID": tenant},
                                  query="sum(count_over_time({}[1h]))").parse_json()["data"]["result"]
    return len(lines), sum(int(series["value"][1]) for series in result)


def wait_for_line_counts(cluster, **expected_counts):
    wait_until(lambda: all(count_lines(cluster, tenant) == (count, count) for tenant, count in expected_counts.items()),
               f"the tenants have {expected_counts} lines")


def read_usage(cluster, *flags):
    tenants = json.loads(cluster.run_command("admin", "usage", "--json", *flags).stdout)["tenants"]
    return {tenant["tenant"]: tenant for tenant in tenants}


def set_retention(cluster, tenant, *arguments, **options):
    flags = ["--tenant", tenant] if tenant else []
    return cluster.run_command("admin", *flags, "set-retention", *arguments, **options)


def set_quota(cluster, tenant, rate, **options):
    return cluster.run_command("admin", "--tenant", tenant, "set-quota", "--ingest-rate", rate, **options)


def test_tenants_expire_apart_beside_tiering_growth_and_a_restore(tmp_path):
    (tmp_path / "objects").mkdir()
    with OperatedCluster(tmp_path / "data", BASE_PORT, OPTIONS, NODE_FLAGS) as cluster:
        cluster.wait_until_settled(lambda status: status["retention_seconds"])
        for tenant in ["short", "long", "default", "other"] * 2:
            insert_services(cluster, tenant)
        cluster.run_command("admin", "set-tiering", f"file://{tmp_path}/objects", "--after", "1s", "--yes")
        wait_until(lambda: all(tenant["remote_bytes"] > 0 for tenant in read_usage(cluster).values()), "parts move")
        cursor = cluster.send_request("GET", "/api/v1/query", headers={"X-Scope-OrgID": "long"}, query="{}",
                                      limit=50).parse_json()["next_cursor"]
        wait_for_line_counts(cluster, short=200, long=200)

        assert set_retention(cluster, "long", "365d").stdout == b"The retention of tenant long is 365d.\n"
        declined = set_retention(cluster, "short", "1s", stdin=b"n\n", expected_exit_code=2).stdout
        assert b"from 30d to 1s deletes 200 lines" in declined and b"only to tenant short" in declined
        assert cluster.send_request("POST", "/api/v1/admin/set-tenant-retention", tenant="short",
                                    retention="1s").status == 409
        set_retention(cluster, "short", "1s", "--yes")
        wait_for_line_counts(cluster, short=0, long=200, default=200, other=200)
        assert cluster.send_request("GET", "/api/v1/admin/deletions").parse_json()["deletions"] == []

        cluster.run_command("admin", "add-shards", "--total", 4)
        set_retention(cluster, "other", "1h", "--yes")
        for tenant in ["short", "long"]:
            insert_services(cluster, tenant)
        wait_for_line_counts(cluster, short=0, long=300)
        cluster.run_command("admin", "backup", tmp_path / "backup")

        preview = set_retention(cluster, None, "1s", "--yes").stdout
        assert b"deletes 200 lines" in preview and b"long: 365d" in preview
        wait_for_line_counts(cluster, default=0, long=300, other=200)
        assert b"deletes 200 lines" in set_retention(cluster, "other", "default", "--yes").stdout
        wait_for_line_counts(cluster, other=0, long=300)
        wait_until(lambda: sum(shard["rows"] for shard in cluster.get_status()["shards"]) == 300 and not any(
            cluster.read_metric("wintrail_replica_masked_rows", name) for name in NODES), "the parts are rewritten")
        page = cluster.send_request("GET", "/api/v1/query", headers={"X-Scope-OrgID": "long"}, query="{}", limit=1000,
                                    cursor=cursor).require_success().parse_json()
        assert len(page["lines"]) == 150
        assert sum(cluster.read_metric("wintrail_expired_lines_total", name) for name in NODES) == 700
        usage = read_usage(cluster)
        assert [usage["short"][key] for key in ["received_lines", "stored_lines", "remote_bytes"]] == [300, 0, 0]
        assert len(cluster.run_command("query", '{service_name="alias"}', "--tenant", "long").stdout.splitlines()) == 3

    options = ["--restore-from", tmp_path / "backup"]
    with OperatedCluster(tmp_path / "restored", RESTORED_BASE_PORT, options, NODE_FLAGS) as cluster:
        assert cluster.get_status()["expiry_suspended"]
        usage = read_usage(cluster)
        assert (usage["long"]["retention_seconds"], usage["long"]["received_lines"]) == (365 * DAY_SECONDS, 300)
        assert b"No lines expire" in set_retention(cluster, "other", "1s", "--yes").stdout
        time.sleep(3)
        wait_for_line_counts(cluster, other=200, default=200)
        assert b"deletes 200 lines" in set_retention(cluster, None, "30d", "--yes").stdout
        wait_for_line_counts(cluster, other=0, default=200, long=300)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with OperatedCluster(tmp_path_factory.mktemp("limits"), BASE_PORT + 60, OPTIONS, NODE_FLAGS) as running_cluster:
        running_cluster.wait_until_settled(lambda status: status["retention_seconds"])
        yield running_cluster


def test_delayed_shortening_does_not_undo_a_lengthening(cluster):
    path = "/api/v1/admin/set-tenant-retention"
    preview = cluster.send_request("POST", path, tenant="late", retention="1s", dry_run="true").parse_json()
    assert b"tenant late has sent no lines" in set_retention(cluster, "late", "90d").stderr
    assert cluster.send_request("POST", path, tenant="late", retention="1s", confirm="true",
                                precondition=preview["precondition"]).status == 409
    assert read_usage(cluster)["late"]["retention_seconds"] == 90 * DAY_SECONDS


@pytest.mark.parametrize(("operation", "parameters", "headers"), [
    ("set-retention", {"retention": "90d", "tenant": "a"}, {}),
    ("set-retention", {"retention": "90d"}, {"X-Scope-OrgID": "a"}),
    ("set-retention", {"retention": "default"}, {}),
    ("set-tenant-retention", {"retention": "90d"}, {"X-Scope-OrgID": "a"}),
    ("set-tenant-retention", {"retention": "90d", "tenant": "a"}, {"X-Scope-OrgID": "b"}),
    ("set-tenant-retention", {"retention": "90d", "tenant": "a|b"}, {}),
    ("set-tenant-retention", {"retention": "0s", "tenant": "a"}, {}),
    ("set-quota", {"ingest_rate": "1MB"}, {}),
    ("set-quota", {"ingest_rate": "50", "tenant": "a"}, {}),
    ("set-quota", {"ingest_rate": "0", "tenant": "a"}, {}),
    ("set-quota", {"tenant": "a"}, {})])
def test_ambiguous_commands_are_refused(cluster, operation, parameters, headers):
    assert cluster.send_request("POST", f"/api/v1/admin/{operation}", headers=headers, **parameters).status == 400


def test_usage_counts_each_batch_once_across_retries_and_restarts(cluster):
    byte_count = insert_services(cluster, "billed")
    body = make_lines("large", 3000) + make_lines("web", 7)
    headers = {"Idempotency-Key": "once", "Content-Encoding": "gzip"}
    insert_body(cluster, "billed", gzip.compress(body), **headers).require_success()
    cluster.kill_processes("node-0")
    wait_until(lambda: insert_body(cluster, "billed", gzip.compress(body), "node-1", **headers).status == 200,
               "the retry is acknowledged")
    byte_count += len(body)
    assert read_usage(cluster)["billed"]["received_bytes"] == byte_count
    cluster.kill_processes("node-1", "node-2")
    cluster.run_cluster_command("start", *NODES)
    cluster.wait_until_healthy()
    cluster.run_command("admin", "delete", '{service="db"}', "--tenant", "billed", "--yes")

    usage = read_usage(cluster, "--tenant", "billed", "--services", 2)
    assert list(usage) == ["billed"]
    billed = usage["billed"]
    assert [billed[key] for key in ["received_bytes", "received_lines", "stored_lines"]] == [byte_count, 3107, 3082]
    assert len(billed["services"]) == 2
    assert [billed["services"][0][key] for key in ["service", "stored_lines"]] == ["large", 3000]
    wait_until(lambda: sum(tenant["local_bytes"] for tenant in read_usage(cluster).values()) == pytest.approx(
        sum(shard["bytes"] for shard in cluster.get_status()["shards"]), rel=0.01), "the shares sum to the parts")
    assert b"3,107" in cluster.run_command("admin", "usage").stdout
    wait_until(lambda: cluster.read_metric('wintrail_tenant_received_bytes_total{tenant="billed"}') == byte_count,
               "the metrics have the usage")


def test_every_protocol_gets_429_and_stores_nothing(cluster):
    set_quota(cluster, "limited", "10kB/s")
    large_body = make_lines("large", 3000)
    insert_body(cluster, "limited", large_body).require_success()
    now_ns = str(time.time_ns())
    bodies = {"/api/v1/insert": {"message": "refused"},
              "/loki/api/v1/push": {"streams": [{"stream": {"app": "a"}, "values": [[now_ns, "refused"]]}]},
              "/v1/logs": {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "refused"}}]}]}]},
              "/logs/_doc": {"message": "refused"}}
    requests = [(path, json.dumps(body).encode()) for path, body in bodies.items()]
    for name in NODES:
        for path, body in [*requests, ("/_bulk", b'{"create":{}}\n{"message":"refused"}\n')]:
            response = insert_body(cluster, "limited", body, name, path, **{"Content-Type": "application/json"})
            assert (response.status, response.parse_json()["outcome"]) == (429, "refused"), path
            assert 5 < int(response.headers["Retry-After"]) <= len(large_body) / 10_000
    insert_body(cluster, "unlimited", large_body).require_success()
    assert cluster.read_metric('wintrail_tenant_quota_refusals_total{tenant="limited"}') == 5
    # rsyslog's omelasticsearch ignores the status, and resends only after a broken connection.
    with closing(cluster.open_connection()) as connection, pytest.raises(ConnectionError):
        connection.request("POST", "/_bulk", b'{"create":{}}\n{"message":"refused"}\n', {
            "X-Scope-OrgID": "limited", "Accept": "*/*", "Content-Type": "application/json; charset=utf-8"})
        connection.getresponse()
    assert read_usage(cluster)["limited"]["stored_lines"] == 3000

    # The command waits for longer than its retry timeout.
    set_quota(cluster, "limited", "100kB")
    cluster.run_command("insert", "--tenant", "limited", "--batch-size", "100kB", "--retry-timeout", "1s",
                        stdin=make_lines("retried", 4000))
    assert read_usage(cluster)["limited"]["stored_lines"] == 7000
    set_quota(cluster, "limited", "unlimited")
    for _ in range(5):
        insert_body(cluster, "limited", large_body).require_success()


def test_quota_holds_across_uneven_gateways_while_a_node_is_paused(cluster):
    rate, body = 200_000, make_lines("flood", 300)

    def send_bodies(name, deadline):
        byte_count = 0
        while time.monotonic() < deadline:
            byte_count += len(body) * (insert_body(cluster, "flooding", body, name).status == 200)
            time.sleep(0.02)
        return byte_count

    set_quota(cluster, "flooding", rate)
    # One of them owns the bucket.
    for paused_name in NODES:
        names = [name for name in NODES if name != paused_name]
        cluster.send_signal(signal.SIGSTOP, paused_name, COORDINATORS[0])
        try:
            start_time = time.monotonic()
            with ThreadPoolExecutor(8) as executor:
                byte_count = sum(executor.map(send_bodies, names[:1] * 7 + names[1:], [start_time + 4] * 8))
            # A full bucket of the old owner and of the new one, the leases, and the last request.
            assert 0 < byte_count <= rate * (time.monotonic() - start_time + 2.25) + len(body)
        finally:
            cluster.send_signal(signal.SIGCONT, paused_name, COORDINATORS[0])
        cluster.wait_until_healthy()


def test_bound_token_sees_only_its_own_usage_and_changes_no_limit(tmp_path):
    secret = "bound-secret-0123456789"
    with OperatedCluster(tmp_path / "data", BASE_PORT, ["--secure", "--shards", 1], NODE_FLAGS) as cluster:
        def send_request(method, path, scope=None, body=None, **parameters):
            headers = {"Authorization": f"Bearer {secret}"} | ({"X-Scope-OrgID": scope} if scope else {})
            return cluster.send_request(method, path, body, headers, **parameters)

        for path in cluster.directory.glob("config/**/tokens.toml"):
            path.write_text(f'{path.read_text()}\n[[tokens]]\nname = "bound"\nsecret = "{secret}"\n'
                            'rights = ["insert", "query", "admin"]\ntenants = ["default", "second"]\n')
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: send_request("POST", "/api/v1/insert", "second", b"line").status == 200, "it is loaded")
        for tenant, expected_usage in [(None, ("default", 0)), ("second", ("second", 4))]:
            tenants = send_request("GET", "/api/v1/usage", tenant).require_success().parse_json()["tenants"]
            assert [(usage["tenant"], usage["received_bytes"]) for usage in tenants] == [expected_usage]
        assert send_request("GET", "/api/v1/usage", "foreign").status == 403
        assert send_request("GET", "/metrics").status == 403
        for operation in ["set-quota", "set-tenant-retention"]:
            assert send_request("POST", f"/api/v1/admin/{operation}", tenant="second", retention="9y",
                                ingest_rate="1GB").status == 403
