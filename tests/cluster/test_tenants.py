"""No endpoint reveals another tenant's lines, labels or counts: what others insert changes none of its answers."""

import json
import random

import pytest
from local_cluster import LocalCluster, wait_until
from web_socket_client import WebSocketClient

BASE_PORT = 7300
START = 1_700_000_000
TIME_RANGE = {"start": START, "end": START + 60}
# Names that are prefixes of each other, or that equal a service, would expose a mistake in the sort key.
TENANTS = [None, "a", "ab", "api"]
SERVICES = ["api", "b", "bapi", "web"]
SHARED_ID = "4bf92f3577b34da6"
SELECTORS = ["{}", '{service="api"}', '{service=~".+"}', '{service_name=~"b.*"}', '{service!="web"}', '{level="error"}',
             '{pod="pod-1"}', '{service="billing"}', f'{{trace_id="{SHARED_ID}"}}', '{service=~"(?s).*api"}']
STAGES = ["", '|= "timeout"', '!= "timeout"', '|= "ms=1"', f'|~ `\\b{SHARED_ID}\\b`',
          '| logfmt | ms > 3 | __error__=""', '| detected_level="error"']
METRICS = ["sum(count_over_time(%s[1m]))", "sum by (level) (count_over_time(%s[10s]))", "rate(%s[20s])",
           "topk(9, sum by (service) (bytes_over_time(%s[1m])))", "sum by (pod, owner) (count_over_time(%s[1m]))",
           'max(max_over_time(%s | logfmt | unwrap ms | __error__="" [1m]))', "absent_over_time(%s[1s])"]
METADATA_PATHS = ["/api/v1/fields", "/api/v1/fields/owner/values", "/api/v1/fields/service/values",
                  *(f"/loki/api/v1/{path}" for path in (
                      "labels", "label/service_name/values", "label/pod/values", "index/stats", "index/volume",
                      "index/volume_range", "detected_fields", "detected_field/ms/values", "detected_labels"))]
# These describe the shards' logs and the work done, which all tenants share.
VARYING_MEMBERS = {"positions", "next_cursor", "statistics", "stats"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("tenants"), BASE_PORT, ["--shards", "2", "--shards-per-group", "1"],
                      ["--part-interval", "20ms"]) as running_cluster:
        yield running_cluster


def make_headers(tenant, **headers):
    return headers | ({"X-Scope-OrgID": tenant} if tenant else {})


def insert_random_batch(cluster, generator, tenant):
    """Returns the number of lines. Each holds the text owned_by_TENANT_ as a name and as a value."""
    mark = f"owned_by_{tenant}_"
    service = generator.choice([*SERVICES, mark])
    labels = {"pod": f"pod-{generator.randrange(3)}", "owner": mark, mark: "1",
              "level": generator.choice(["info", "error", mark])}
    entries = [((START + generator.randrange(60)) * 10**9,
                f"{generator.choice(['timeout', 'done', SHARED_ID])} ms={generator.randrange(20)} by={mark}")
               for _ in range(generator.randint(1, 12))]
    events = [json.dumps({"timestamp": time, "service": service, "message": message, "trace_id": SHARED_ID} | labels)
              for time, message in entries]
    stream = labels | {"service_name": service} | generator.choice([{}, {"service": "billing"}])
    attributes = [{"key": key, "value": {"stringValue": value}}
                  for key, value in (labels | {"service.name": service}).items()]
    records = [{"timeUnixNano": str(time), "body": {"stringValue": message}} for time, message in entries]
    path, body = generator.choice([
        ("/api/v1/insert", "\n".join(events)),
        ("/_bulk", "".join(f'{{"index":{{}}}}\n{event}\n' for event in events)),
        ("/loki/api/v1/push",
         json.dumps({"streams": [{"stream": stream, "values": [[str(time), text] for time, text in entries]}]})),
        ("/v1/logs", json.dumps({"resourceLogs": [{"resource": {"attributes": attributes},
                                                   "scopeLogs": [{"logRecords": records}]}]}))])
    headers = make_headers(tenant) | {"Content-Type": "application/json", "Idempotency-Key": str(generator.random())}
    response = cluster.send_request("POST", path, body, headers)
    assert response.status in (200, 204), response.body
    return len(entries)


def make_random_requests(generator):
    def make_query():
        return f"{generator.choice(SELECTORS)} {generator.choice(STAGES)}"

    requests = []
    for selector in SELECTORS:
        requests += [(path, {"query": selector}) for path in METADATA_PATHS]
        requests.append(("/loki/api/v1/series", {"match[]": selector}))
        requests.append(("/loki/api/v1/index/volume", {"query": selector, "aggregateBy": "labels"}))
        requests.append(("/api/v1/tail", {"query": selector, "history": 1000}))
    for query in SELECTORS + [make_query() for _ in range(30)]:
        path = generator.choice(["/api/v1/query", "/loki/api/v1/query_range"])
        requests.append((path, {"query": query, "limit": generator.choice([3, 1000])}))
        requests += [(path, {"query": metric % query, "step": "10s"}) for metric in generator.sample(METRICS, 3)]
        requests.append(("/loki/api/v1/query", {"query": generator.choice(METRICS) % query, "time": START + 60}))
    return requests


def get_answer(cluster, tenant, line_count, path, parameters):
    response = cluster.send_request("GET", path, headers=make_headers(tenant), **parameters, **TIME_RANGE)
    assert response.status == 200, (path, parameters, response.body)
    for other in set(TENANTS) - {tenant}:
        assert f"owned_by_{other}_".encode() not in response.body, (tenant, path, parameters)
    statistics = response.parse_json().get("statistics", {})
    assert max(statistics.get("scanned_lines", 0), statistics.get("matched_lines", 0)) <= line_count, parameters
    return json.loads(response.body,
                      object_hook=lambda members: {name: members[name] for name in members.keys() - VARYING_MEMBERS})


def get_merge_level(cluster):
    shards = [cluster.send_request("GET", f"/api/v1/shards/{shard}").parse_json() for shard in range(2)]
    return min(max((part["level"] for part in shard["parts"]), default=0) for shard in shards)


def test_inserts_of_other_tenants_change_no_answer(cluster):
    generator = random.Random(1)
    line_counts = dict.fromkeys(TENANTS, 0)
    for tenant in [*TENANTS, "absent", None]:
        if tenant in TENANTS:
            line_counts[tenant] += sum(insert_random_batch(cluster, generator, tenant) for _ in range(8))
        line_count = line_counts.get(tenant, 0)
        requests = make_random_requests(generator)
        answers = [get_answer(cluster, tenant, line_count, *request) for request in requests]
        for other in generator.choices([other for other in TENANTS if other != tenant], k=40):
            line_counts[other] += insert_random_batch(cluster, generator, other)
        if tenant == "absent":
            wait_until(lambda: get_merge_level(cluster) > 0, "each shard has a part with the lines of all tenants")
        for request, answer in zip(requests, answers):
            assert get_answer(cluster, tenant, line_count, *request) == answer, (tenant, request)
        everything = get_answer(cluster, tenant, line_count, "/api/v1/query", {"query": "{}", "limit": 10_000})
        assert len(everything["lines"]) == line_count


def test_tails_deliver_only_their_tenants_lines(cluster):
    query = '{service="tailed"}'
    # Another tenant's cursor gives no access to that tenant.
    cursor = cluster.send_request("GET", "/api/v1/tail", headers=make_headers("ab"), query="{}").parse_json()[
        "next_cursor"]
    with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", make_headers("a"), query=query) as tail:
        for tenant in ["ab", None, "a"]:
            cluster.run_command("insert", "--service", "tailed", "--tenant", tenant or "default",
                                stdin=f"from {tenant}".encode())
        streams = json.loads(tail.read_non_ping_message()[1])["streams"]
    assert [value[1] for stream in streams for value in stream["values"]] == ["from a"]
    answer = cluster.send_request("GET", "/api/v1/tail", headers=make_headers("a"), query=query, cursor=cursor)
    assert [line["message"] for line in answer.parse_json()["lines"]] == ["from a"]
    assert cluster.run_command("query", query, "-o", "raw", WINTRAIL_TENANT="ab").stdout == b"from ab\n"
    assert cluster.run_command("query", query, "-o", "raw").stdout == b"from None\n"


def test_equal_batches_of_two_tenants_are_both_stored(cluster):
    def count_deduplicated(tenant):
        headers = make_headers(tenant) | {"Idempotency-Key": "key"}
        return cluster.send_request("POST", "/api/v1/insert", '{"service": "equal"}', headers).parse_json()[
            "deduplicated"]

    assert [count_deduplicated(tenant) for tenant in TENANTS * 2] == [0] * len(TENANTS) + [1] * len(TENANTS)


def test_no_service_name_reaches_another_tenant(cluster):
    key = b"\xffvictim\xffapi"
    cluster.send_request("POST", "/api/v1/insert", "secret", make_headers("victim"), service="api")
    cluster.send_request("POST", "/api/v1/insert", "forged", service=key)
    cluster.send_request("POST", "/api/v1/insert", b'{"message": "forged", "service": "' + key + b'"}')
    assert cluster.run_command("query", "--tenant", "victim", "-o", "raw").stdout == b"secret\n"
    for query in (b'{service="' + key + b'"}', r'{service="\xffvictim\xffapi"}', r'{service=~"\\xffvictim\\xffapi"}'):
        assert b"secret" not in cluster.send_request("GET", "/api/v1/query", query=query).body


@pytest.mark.parametrize("tenant, code", [("a|b", "unsupported"), ("a/b", "bad_request"), ("a" * 151, "bad_request")])
def test_invalid_tenant_is_refused(cluster, tenant, code):
    for method, path in [("GET", "/api/v1/fields"), ("POST", "/api/v1/insert")]:
        response = cluster.send_request(method, path, headers=make_headers(tenant))
        assert (response.status, response.get_error_code()) == (400, code)
