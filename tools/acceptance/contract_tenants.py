"""docs/http-api.md: a tenant sees only its own lines, labels and counts, at every endpoint and from every cache."""

import json
import signal
import time
import urllib.parse

from harness import Response, poll_until

from .batches import encode_lines
from .client import Client
from .deployment import CLUSTER_FORMAT_VERSION, Deployment
from .scenario import Environment, register_scenario

# Each is a prefix, a case variant or a special path segment in relation to another.
_TENANTS = ["default", "a", "A", "ab", "a.b", "a*", "z" * 150]
_COUNT = 'sum by (service, owner) (count_over_time({service=~".+"}[1h]))'
_SELECTOR = '{service=~".+"}'
READS: list[tuple[str, dict[str, str]]] = [
    *(("/api/v1/query", {"query": query}) for query in [
        "{}", '{service="api"}', '{service!="none"}', '{level="error"}', '{trace_id="4bf92f3577b34da6"}',
        r"{} |~ any_field(`\b4bf92f3577b34da6\b`)", _COUNT, 'sum by (service) (count_over_time({level="error"}[1h]))']),
    ("/api/v1/tail", {"query": "{}", "history": "100"}), ("/api/v1/fields", {}), ("/api/v1/fields/owner/values", {}),
    ("/api/v1/fields/service/values", {}), ("/loki/api/v1/labels", {"since": "3h"}),
    ("/loki/api/v1/label/service/values", {}),
    ("/loki/api/v1/query", {"query": _COUNT}), ("/loki/api/v1/series", {"match[]": _SELECTOR}),
    *((f"/loki/api/v1/{path}", {"query": _SELECTOR}) for path in [
        "query_range", "index/volume", "index/volume_range", "detected_fields", "detected_field/owner/values"])]


def read_path(client: Client, url: str, tenant: str, path: str, parameters: dict[str, str]) -> Response:
    return client.send("GET", url, f"{path}?{urllib.parse.urlencode(parameters)}", None,
                       {"X-Scope-OrgID": tenant} if tenant else {})


def _create_body(index: int) -> bytes:
    """Service names start like the names of other tenants, with each likely separator."""
    mark = f"mark{index}x"
    services = [f"{prefix}a{separator}{mark}" for prefix in ["", "\0", "\x01"] for separator in "\0\x01\x1f/:|\xff"]
    return encode_lines([{"service": service, "level": "error", "message": mark, "owner": mark, mark: 1,
                          "trace_id": "4bf92f3577b34da6"} for service in ["api", "bapi", mark, *services]])


@register_scenario
def isolate_tenants(environment: Environment) -> None:
    cluster, recorder = environment.create_deployment(3, 2, "--merge-fan-in 3"), environment.recorder
    client, urls, line_count = cluster.client, cluster.urls, _create_body(0).count(b"\n")
    for index, tenant in enumerate(_TENANTS):
        # Only stream labels are listed. This line is before the range of every other read.
        stream = {"stream": {f"mark{index}x": "1"}, "values": [[str(time.time_ns() - 7200 * 10**9), "pushed"]]}
        client.send("POST", urls[0], "/loki/api/v1/push", json.dumps({"streams": [stream]}).encode(),
                    {"X-Scope-OrgID": tenant, "Content-Type": "application/json"}).require_success()
    for batch_count in [1, 2]:
        for index, tenant in enumerate(_TENANTS):
            response = client.send("POST", urls[0], "/api/v1/insert", _create_body(index),
                                   {"X-Scope-OrgID": tenant, "Idempotency-Key": str(batch_count)})
            recorder.expect_equal("TEN1", f"an insert of {tenant}: {response.body[:200]!r}", response.status, 200)
        for path, parameters in READS:
            for tenant_index, tenant in enumerate(_TENANTS):
                response = read_path(client, urls[1], tenant, path, parameters)
                recorder.expect_equal("TEN1", f"owners in {path} {parameters} of {tenant}: {response.body[:99]!r}", [
                    index for index in range(len(_TENANTS)) if b"mark%dx" % index in response.body], [tenant_index])
        for tenant, expected in [*((tenant, line_count * batch_count) for tenant in _TENANTS), ("absent", 0)]:
            totals = [sum(series["values"][0][1] for series in read_path(client, urls[2], tenant, "/api/v1/query", {
                "query": f"sum(count_over_time({selector}[1h]))"}).parse_json()["series"])
                for selector in ["{}", '{level="error"}', '{} |= "mark"']]
            answers = [read_path(client, urls[2], tenant, f"/loki/api/v1/index/{path}", {"query": _SELECTOR})
                       for path in ["stats", "volume", "volume_range"]]
            statistics, *volume_answers = [answer.parse_json() for answer in answers]
            volumes = [sum(int(value[1]) for series in answer["data"]["result"]
                           for value in series.get("values") or [series["value"]]) for answer in volume_answers]
            recorder.expect_equal("PR4", f"volume and volume_range of {tenant}", volumes, [expected * 6] * 2)
            recorder.expect_equal("TEN1", f"counts of {tenant}", [*totals, statistics["entries"]], [expected] * 4)
    for path, key in [("/api/v1/query", "limit"), ("/api/v1/tail", "history")]:
        cursor = read_path(client, urls[0], "a", path, {"query": "{}", key: "1"}).parse_json()["next_cursor"]
        client.send("POST", urls[0], "/api/v1/insert", _create_body(1), {"X-Scope-OrgID": "a"})
        response = read_path(client, urls[0], "ab", path, {"query": "{}", "cursor": cursor, "wait": "1s"})
        recorder.expect_equal("TEN1", f"lines of a in {path} of ab, with a's cursor", b"mark1x" in response.body, False)
    recorder.expect_equal("TEN1", "statuses for invalid tenants", [
        read_path(client, urls[0], tenant, "/api/v1/query", {"query": "{}"}).status
        for tenant in ["a|ab", "z" * 151, "a/b", "a b"]], [400] * 4)
    secret = "the-secret-of-two-tenants"
    with (cluster.config_directory / "tokens.toml").open("a") as tokens:
        tokens.write(f'\n[[tokens]]\nname = "t"\nsecret = "{secret}"\nrights = ["insert", "query", "admin"]\n'
                     f'tenants = {json.dumps(["ab", "a"])}\n')
    cluster.run_cluster_command("refresh-credentials")
    cluster.send_signal(signal.SIGHUP, "node-0")
    time.sleep(2)
    client = Client(cluster.config_directory / "ca.pem", secret)
    for path, parameters in READS:
        recorder.expect_equal("TEN2", f"{path} without a header, and for other tenants", [
            b"mark3x" in read_path(client, urls[0], "", path, parameters).body,
            *(read_path(client, urls[0], tenant, path, parameters).status for tenant in ["a", "A", "default"])],
            [True, 200, 403, 403])
    for method, path, tenant in [
            ("GET", "/metrics", "a"), *(("GET", f"/api/v1/{path}", "a") for path in ["status", "shards/0/log"]),
            *(("POST", f"/api/v1/admin/{path}", "a") for path in ["rebalance", "restore-log", "set-retention"]),
            *(("POST", path, "A") for path in ["/api/v1/insert", "/v1/logs", "/loki/api/v1/push", "/_bulk"])]:
        recorder.expect_equal("TEN2", f"{method} {path} for {tenant}",
                              client.send(method, urls[0], path, None, {"X-Scope-OrgID": tenant}).status, 403)


@register_scenario
def isolate_tenants_before_all_nodes_start(environment: Environment) -> None:
    """A new cluster takes lines while one of its nodes has never run, so its settings are not final yet."""
    cluster = Deployment(environment.binary, environment.scratch_directory, environment.log_directory,
                         environment.recorder)
    cluster.configure(4, "", "--shards", 1)
    cluster.start(*cluster.get_names(0, 1, 2))
    cluster.run_cluster_command("bootstrap")
    time.sleep(5)
    response = cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"mark\n", {"X-Scope-OrgID": "a"})
    environment.recorder.add("measurement", text=f"the insert: {response.status} {response.body[:200]!r}")
    for stage in ["before", "after"]:
        environment.recorder.expect_equal("TEN1", f"tenants that see the line {stage} the last node starts", [
            tenant for tenant in ["a", "b", "default"]
            if b"mark" in read_path(cluster.client, cluster.urls[1], tenant, "/api/v1/query", {"query": "{}"}).body],
            ["a"] * (response.status == 200))
        cluster.start("node-3")
        environment.recorder.expect_at_most("OP30", "seconds until the newest format version", poll_until(
            lambda: cluster.get_status().get("format_version") == CLUSTER_FORMAT_VERSION, 30), 30)
        time.sleep(3)
