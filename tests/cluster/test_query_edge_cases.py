"""Query results for tied timestamps, built-in labels and irregular values."""

import json
import time
import uuid

import pytest

from local_cluster import LocalCluster

SECOND_NS = 10**9
START_NS = (int(time.time()) // 10 * 10 - 120) * SECOND_NS
JSON_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("edge-cases") / "cluster", 18000) as cluster:
        yield cluster


def insert_events(cluster, service, events):
    body = "\n".join(json.dumps({"service": service, "timestamp": START_NS, "message": "event"} | event)
                     for event in events)
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    cluster.send_request("POST", "/api/v1/insert", body.encode(), headers).require_success()


def push_stream(cluster, app, entries, tenant="default"):
    values = [[str(START_NS + offset_ns), line] for offset_ns, line in entries]
    body = json.dumps({"streams": [{"stream": {"app": app}, "values": values}]}).encode()
    cluster.send_request("POST", "/loki/api/v1/push", body, JSON_HEADERS | {"X-Scope-OrgID": tenant}).require_success()


def get_json(cluster, path, **parameters):
    return cluster.send_request("GET", path, **parameters).require_success().parse_json()


def query_values(cluster, query, offset_seconds=1):
    body = get_json(cluster, "/loki/api/v1/query", query=query, time=START_NS + offset_seconds * SECOND_NS)
    return [float(series["value"][1]) for series in body["data"]["result"]]


def query_context(cluster, query):
    return cluster.run_text_command("query", query, "-C", "1", "--output", "raw", check=False)


def test_ungrouped_distinct_count_has_one_series(cluster):
    insert_events(cluster, "distinct", [{"user": index % 3, "request": index} for index in range(12)])
    assert query_values(cluster, 'count_over_time({service_name="distinct"} [1m])') == [12]
    assert query_values(cluster, 'approx_count_distinct(user, {service_name="distinct"} [1m])') == [3]


def test_last_over_time_keeps_input_order(cluster):
    push_stream(cluster, "gauge", [(0, "size=1 path=/a"), (0, "size=2 path=/a"), (0, "size=3 path=/a?b=c")])
    [value] = query_values(cluster, 'last_over_time({app="gauge"} | logfmt | unwrap size [1m]) by (app)')
    assert value == 3


def test_rate_counter_keeps_order_of_tied_samples(cluster):
    rates = {}
    for app, delay_ns in (("tied", 0), ("untied", 1)):
        push_stream(cluster, app, [(SECOND_NS, "n=500"), (2 * SECOND_NS, "n=505"), (2 * SECOND_NS + delay_ns, "n=0"),
                                   (3 * SECOND_NS, "n=5")])
        [rates[app]] = query_values(cluster, f'rate_counter({{app="{app}"}} | logfmt | unwrap n [3s])', 3)
    assert rates["tied"] == pytest.approx(rates["untied"])


def test_rate_counter_ignores_samples_before_window(cluster):
    readings = [1, 2**64 - 1, *range(2, 25), *range(6)]
    push_stream(cluster, "window", [(index * SECOND_NS, f"n={value}") for index, value in enumerate(readings)])
    query = 'rate_counter({app="window"} | logfmt | unwrap n [10s])'
    [expected] = query_values(cluster, query, 30)
    [series] = get_json(cluster, "/loki/api/v1/query_range", query=query, start=START_NS + 10 * SECOND_NS,
                        end=START_NS + 30 * SECOND_NS, step=10)["data"]["result"]
    assert float(series["values"][-1][1]) == pytest.approx(expected)


def test_without_service_is_equal_at_shard_and_gateway(cluster):
    for service in ("group-a", "group-b"):
        insert_events(cluster, service, [{}])
    counts = 'count_over_time({service_name=~"group-.*"} [1m])'
    shard_values = query_values(cluster, f"sum without (service) ({counts})")
    gateway_values = query_values(cluster, f"sum without (service) (1 * {counts})")
    assert shard_values == gateway_values == [2]


def test_listed_labels_have_values(cluster):
    push_stream(cluster, "labels", [(0, "level=warn msg=slow")], tenant="labels")
    headers = {"X-Scope-OrgID": "labels"}
    values = {name: get_json(cluster, f"/loki/api/v1/label/{name}/values", headers=headers)["data"]
              for name in get_json(cluster, "/loki/api/v1/labels", headers=headers)["data"]}
    assert values["app"] == ["labels"]
    assert [name for name in values if not values[name]] == []


@pytest.mark.parametrize("service, value", [("integer", str(2**64)), ("surrogate", r'"\ud800"')])
def test_from_json_accepts_valid_json(cluster, service, value):
    insert_events(cluster, service, [{"message": f'{{"value":{text},"name":"a"}}'} for text in ("1", value)])
    query = f'{{service="{service}"}}' + " | line_format `{{ (fromJson __line__).name }}`"
    ordinary, irregular = get_json(cluster, "/api/v1/query", query=query, direction="forward")["lines"]
    assert ordinary["message"] == "a"
    assert irregular.get("message") == "a"


@pytest.mark.parametrize("service, value", [("equal", "equal"), ("empty", "")])
def test_service_name_field_is_returned(cluster, service, value):
    insert_events(cluster, service, [{"service_name": value}])
    [line] = cluster.export_lines(service)
    assert line.get("service_name") == value


def test_context_keeps_equal_lines(cluster):
    messages = ["hit 1", "same", "same", "hit 2"]
    insert_events(cluster, "repeated", [{"timestamp": START_NS + offset, "message": message}
                                        for offset, message in zip((0, 1, 1, 2), messages)])
    result = query_context(cluster, '{service="repeated"} |= "hit"')
    assert result.stdout.count("hit") == 2, result.stderr
    assert result.stdout.count("same") == 2


def test_context_reports_limit(cluster):
    insert_events(cluster, "limited", [{"timestamp": START_NS + index, "message": "miss" if index % 2 else "hit"}
                                       for index in range(220)])
    result = query_context(cluster, '{service="limited"} |= "hit"')
    assert result.returncode == 0 and "hit" in result.stdout, result.stderr
    assert result.stdout.count("hit") == 100 and "stopped at the newest 100 lines" in result.stderr


def test_context_accepts_parser_stage(cluster):
    messages = ["code=1", "code=2", "code=3"]
    insert_events(cluster, "parsed", [{"message": message} for message in messages])
    assert query_context(cluster, '{service="parsed"} |= "code=2"').stdout.splitlines() == messages
    result = query_context(cluster, '{service="parsed"} | logfmt | code = 2')
    assert result.stdout.splitlines() == messages, result.stderr


def test_document_id_keeps_slash(cluster):
    for document_id in ("a_b", "a%2Fb"):
        cluster.send_request("PUT", f"/documents/_doc/{document_id}", b'{"message":"event"}', JSON_HEADERS)
    document_ids = [line["_id"] for line in cluster.export_lines("documents")]
    assert "a_b" in document_ids
    assert "a/b" in document_ids
