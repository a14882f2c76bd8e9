"""The default time of metric queries, and the endpoints for labels, fields and volumes on irregular data."""

import json
import subprocess
import time

import pytest
from local_cluster import LocalCluster
from tcp_proxy import run_tcp_proxy

BASE_PORT = 17100
SECOND_NS = 10**9
START_NS = (int(time.time()) - 120) * SECOND_NS


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("metadata") / "cluster", BASE_PORT, ["--shards", "2"],
                      ["--part-interval", "20ms", "--max-series", "1000"]) as started_cluster:
        yield started_cluster


def insert_events(cluster, service, events):
    body = "\n".join(json.dumps({"timestamp": START_NS, "message": "event"} | event) for event in events)
    cluster.send_request("POST", "/api/v1/insert", body, service=service).require_success()


def push_stream(cluster, app, values):
    body = json.dumps({"streams": [{"stream": {"app": app}, "values": values}]})
    cluster.send_request("POST", "/loki/api/v1/push", body, {"Content-Type": "application/json"}).require_success()


def get_json(cluster, path, **parameters):
    return cluster.send_request("GET", path, **parameters).require_success().parse_json()


@pytest.mark.parametrize("client", ["instant", "loki", "command"])
def test_default_time_covers_a_line_ahead_of_the_clock(cluster, client):
    query = f'sum(count_over_time({{service_name="ahead-{client}"}}[1h]))'

    def read_last_value():
        if client == "loki":
            return sum(float(series["value"][1])
                       for series in get_json(cluster, "/loki/api/v1/query", query=query)["data"]["result"])
        if client.startswith("command"):
            output = cluster.run_command("query", query).stdout
            all_series = map(json.loads, output.splitlines())
        else:
            all_series = get_json(cluster, "/api/v1/query", query=query)["series"]
        return sum(series["values"][-1][1] for series in all_series)

    insert_time_ns = time.time_ns()
    insert_events(cluster, f"ahead-{client}", [{"timestamp": insert_time_ns + offset_ms * 10**6}
                                               for offset_ms in (0, 4900, 1_000_000)])
    assert read_last_value() == 2


def test_range_query_counts_a_line_ahead_of_the_clock_only_in_its_window(cluster):
    query, now_ns = 'sum(count_over_time({service="ahead-range"}[1h]))', time.time_ns()
    ahead_ns = now_ns + 4900 * 10**6
    insert_events(cluster, "ahead-range", [{"timestamp": now_ns}, {"timestamp": ahead_ns}])
    for series in (get_json(cluster, "/api/v1/query", query=query, step="1m")["series"][0],
                   json.loads(cluster.run_command("query", query, "--step", "1m").stdout)):
        seconds, value = series["values"][-1]
        assert value == 1 + (ahead_ns <= seconds * SECOND_NS) or abs(ahead_ns / SECOND_NS - seconds) < 0.002
    [series] = get_json(cluster, "/api/v1/query", query=query, step="1m", end=ahead_ns)["series"]
    assert series["values"][-1][1] == 2


def test_log_query_of_the_command_ends_by_the_clock_of_the_node(cluster):
    def delay_query(chunk):
        """To the node, the client's clock then seems 2 s slow."""
        time.sleep(2 if chunk.startswith(b"GET /api/v1/query") else 0)
        return chunk

    insert_events(cluster, "slow-client", [{"timestamp": time.time_ns() + 6900 * 10**6}])
    with run_tcp_proxy(cluster.get_process("node-0")["url"], delay_query) as url:
        assert len(cluster.run_command("query", '{service="slow-client"}', "--url", url).stdout.splitlines()) == 1


def test_absolute_since_may_be_ahead_of_the_clock_of_the_command(cluster):
    def delay_query(chunk):
        """To the node, the client's clock then seems 2 s slow."""
        time.sleep(2 if chunk.startswith(b"GET /api/v1/query") else 0)
        return chunk

    with run_tcp_proxy(cluster.get_process("node-0")["url"], delay_query) as url:
        start_ns = time.time_ns() + 6 * SECOND_NS
        insert_events(cluster, "ahead-of-client", [{"timestamp": start_ns - 1}, {"timestamp": start_ns}])
        arguments = ["query", '{service="ahead-of-client"}', "--url", url, "--since"]
        assert len(cluster.run_command(*arguments, start_ns).stdout.splitlines()) == 1
    assert b"before" in cluster.run_command("query", "{}", "--since", "2100-01-01", expected_exit_code=2).stderr


def test_history_of_a_tail_starts_by_the_clock_of_the_node(cluster):
    def record_request(chunk):
        request_lines.append(chunk.split(b"\r\n")[0])
        return chunk

    request_lines = []
    now_ns = time.time_ns()
    insert_events(cluster, "history", [{"timestamp": now_ns - age * 60 * SECOND_NS, "age": age} for age in (70, 50)])
    with run_tcp_proxy(cluster.get_process("node-0")["url"], record_request) as url:
        for flags, first_age, has_start in [([], 50, False), (["--since", "2h"], 70, True)]:
            request_lines.clear()
            with cluster.start_command("tail", '{service="history"}', "--url", url, *flags,
                                       stdout=subprocess.PIPE) as tail:
                first_line = tail.stdout.readline()
                tail.kill()
            assert json.loads(first_line)["age"] == first_age
            assert any(b"start=" in line for line in request_lines) == has_start


def test_start_of_a_log_query_is_absolute_so_that_a_failover_does_not_move_it(cluster):
    def record_request(chunk):
        request_lines.append(chunk.split(b"\r\n")[0])
        return chunk

    request_lines = []
    with run_tcp_proxy(cluster.get_process("node-0")["url"], record_request) as url:
        cluster.run_command("query", '{service="delayed"}', "--since", "1m", "--url", url)
    assert any(b"start=" in line for line in request_lines) and not any(b"since=" in line for line in request_lines)


def test_steps_of_the_command_begin_at_an_absolute_since(cluster):
    insert_events(cluster, "stepped", [{"timestamp": START_NS + 1}])
    output = cluster.run_command("query", 'count_over_time({service="stepped"}[10s])', "--since", START_NS,
                                 "--step", "10s").stdout
    assert json.loads(output)["values"] == [[START_NS // SECOND_NS + 10, 1]]


def test_line_ahead_of_the_clock_leaves_other_series_unchanged(cluster):
    now_ns = time.time_ns()
    insert_events(cluster, "steady", [{"timestamp": now_ns - 298 * SECOND_NS + index * SECOND_NS}
                                      for index in range(0, 298, 2)])
    insert_events(cluster, "fast", [{"timestamp": time.time_ns() + 4900 * 10**6}])
    for function, factor in (("rate", 300), ("count_over_time", 1)):
        query = f'sum by (service) ({function}({{service=~"steady|fast"}}[300s]))'
        all_series = get_json(cluster, "/api/v1/query", query=query)["series"]
        [[seconds, value]] = next(series["values"] for series in all_series if series["labels"]["service"] == "steady")
        assert seconds <= time.time() + 0.001
        expected_count = sum(now_ns / SECOND_NS - 298 + index > seconds - 300 for index in range(0, 298, 2))
        assert abs(value * factor - expected_count) < 1.01


def test_default_time_is_the_present_without_a_line_ahead(cluster):
    insert_events(cluster, "present", [{"timestamp": time.time_ns()}])
    [series] = get_json(cluster, "/api/v1/query", query='rate({service="present"}[1000s])')["series"]
    [[seconds, rate]] = series["values"]
    assert seconds <= time.time() + 0.001 and rate == 0.001


def test_empty_range_has_no_statistics_or_volume(cluster):
    insert_events(cluster, "epoch", [{"timestamp": "1970-01-01T00:00:00Z"}])
    query = '{service_name="epoch"}'
    assert get_json(cluster, "/loki/api/v1/index/stats", query=query, start=0, end=1)["bytes"] == len("event")
    empty = {"query": query, "start": START_NS, "end": START_NS}
    assert set(get_json(cluster, "/loki/api/v1/index/stats", **empty).values()) == {0}
    for path in ("volume", "volume_range"):
        assert get_json(cluster, f"/loki/api/v1/index/{path}", **empty)["data"]["result"] == []


@pytest.mark.parametrize("pipeline", ["", "| decolorize | logfmt"])
def test_listed_names_do_not_depend_on_the_pipeline(cluster, pipeline):
    insert_events(cluster, "names", [{"message": "", "host": "a"}])
    push_stream(cluster, "pushed", [[str(START_NS), "[ERROR] timeout"]])
    assert get_json(cluster, "/api/v1/fields", query='{service="names"}' + pipeline)["fields"] == ["host", "service"]
    query = '{app="pushed"}' + pipeline
    assert get_json(cluster, "/api/v1/fields", query=query)["fields"] == ["app", "level", "service"]
    assert get_json(cluster, "/loki/api/v1/labels", query=query)["data"] == ["app", "service_name"]


def test_volume_by_labels_ignores_structured_metadata(cluster):
    push_stream(cluster, "traced", [[str(START_NS + index), "line", {"trace_id": str(index)}] for index in range(2000)])
    result = get_json(cluster, "/loki/api/v1/index/volume", query='{app="traced"}', aggregateBy="labels")["data"]
    assert [series["value"][1] for series in result["result"] if "app" in series["metric"]] == ["8000"]


def test_detected_fields_keep_only_the_first_names(cluster):
    cluster.run_command("admin", "merges", "pause")  # A merge would raise the peak too.
    for first_index in range(0, 200, 50):
        insert_events(cluster, "keys", ({f"k{line:03}_{key:05}": 1 for key in range(10_000)} | {"common": line}
                                        for line in range(first_index, first_index + 50)))
    status_path = f"/proc/{cluster.get_process('node-0')['pid']}/status"

    def read_peak_mebibytes():
        with open(status_path) as status:
            return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024

    query = '{service_name="keys"}'
    get_json(cluster, "/loki/api/v1/query_range", query=query + " | json | logfmt", limit=500)
    previous_peak = read_peak_mebibytes()
    fields = get_json(cluster, "/loki/api/v1/detected_fields", query=query, limit=3)["fields"]
    assert [(field["label"], field["cardinality"]) for field in fields] == [
        ("common", 200), ("k000_00000", 1), ("k000_00001", 1)]
    assert len(get_json(cluster, "/loki/api/v1/detected_field/common/values", query=query)["values"]) == 200
    assert read_peak_mebibytes() < previous_peak + 256


@pytest.mark.parametrize(("app", "query"), [("stage", '{app="stage"} # comment'), ("nested", '({app="nested"})')])
def test_volume_takes_a_label_named_like_a_stage(cluster, app, query):
    body = json.dumps({"streams": [{"stream": {"app": app, "json": "true"},
                                    "values": [[str(START_NS), '{"région":"north"}']]}]})
    cluster.send_request("POST", "/loki/api/v1/push", body, {"Content-Type": "application/json"}).require_success()
    volumes = get_json(cluster, "/loki/api/v1/index/volume", query=query, targetLabels="json")["data"]["result"]
    assert [(series["metric"], series["value"][1]) for series in volumes] == [({"json": "true"}, "19")]
    assert get_json(cluster, "/loki/api/v1/detected_field/r%C3%A9gion/values", query=query)["values"] == ["north"]


def test_totals_of_more_streams_than_an_answer_may_have(cluster):
    streams = [{"stream": {"app": "many", "pod": str(index)}, "values": [[str(START_NS - 7200 * SECOND_NS), "x"]]}
               for index in range(1200)]
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": streams}),
                         {"Content-Type": "application/json"}).require_success()
    parameters = {"query": '{app="many"}', "since": "3h"}
    assert get_json(cluster, "/loki/api/v1/index/stats", **parameters)["streams"] == 1200
    labels = get_json(cluster, "/loki/api/v1/detected_labels", **parameters)["detectedLabels"]
    assert {"label": "pod", "cardinality": 1200} in labels
    volumes = get_json(cluster, "/loki/api/v1/index/volume", aggregateBy="labels", **parameters)["data"]["result"]
    assert {series["value"][1] for series in volumes} == {"1200"}


def export_records(cluster, resource, records):
    """`records` maps the body of each OTLP record to its attributes."""
    def make_attributes(values):
        return [{"key": key, "value": {"stringValue": value}} for key, value in values.items()]

    log_records = [{"timeUnixNano": str(START_NS + index), "body": {"stringValue": body},
                    "attributes": make_attributes(attributes)}
                   for index, (body, attributes) in enumerate(records.items())]
    body = {"resourceLogs": [{"resource": {"attributes": make_attributes(resource)},
                              "scopeLogs": [{"logRecords": log_records}]}]}
    cluster.send_request("POST", "/v1/logs", json.dumps(body), {"Content-Type": "application/json"}).require_success()


@pytest.mark.parametrize("protocol", ["otlp", "loki"])
def test_metadata_does_not_replace_the_service_name_of_a_stream(cluster, protocol):
    service, other = f"{protocol}-checkout", f"{protocol}-payments"
    records = {"plain": {}, "dotted": {"service.name": other}, "other": {"service_name": other},
               "same": {"service_name": service}}
    if protocol == "otlp":
        export_records(cluster, {"service.name": service, "k8s.pod.name": "pod"}, records)
    else:
        values = [[str(START_NS + index), *record] for index, record in enumerate(records.items())]
        push_stream(cluster, service, values)
    insert_events(cluster, service, [{"message": "native", "service": service, "service_name": other}])

    def list_messages(query):
        """Returns the native answer and Loki's."""
        native = sorted(line["message"] for line in get_json(cluster, "/api/v1/query", query=query)["lines"])
        streams = get_json(cluster, "/loki/api/v1/query_range", query=query)["data"]["result"]
        return native, sorted(value[1] for stream in streams for value in stream["values"])

    selector = f'{{service_name="{service}"}}'
    assert list_messages(selector) == (sorted(records), sorted([*records, "native"]))
    assert list_messages(f'{{service_name="{other}"}}') == (["native"], [])
    assert list_messages(f'{selector} | service_name_extracted="{other}"') == (
        ["dotted", "other"], ["dotted", "native", "other"])
    query = f'sum by (service_name) (count_over_time({{service_name=~"{protocol}-.+"}}[1h]))'
    all_series = get_json(cluster, "/loki/api/v1/query", query=query)["data"]["result"]
    assert {series["metric"]["service_name"]: series["value"][1] for series in all_series} == {service: "5"}
    fields = get_json(cluster, "/loki/api/v1/detected_fields", query=selector)["fields"]
    assert "service_name_extracted" in [field["label"] for field in fields]
    cluster.run_command("admin", "delete", f'{{service_name="{other}"}}', "--yes")
    assert [line["message"] for line in cluster.export_lines(service)] == list(records)


def test_level_metadata_is_no_part_of_a_stream(cluster):
    push_stream(cluster, "levels", [[str(START_NS), "line", {"level": level}] for level in ("info", "warn", "error")])
    selector = '{app="levels"}'
    assert get_json(cluster, "/loki/api/v1/series", match=selector)["data"] == [
        {"app": "levels", "service_name": "levels"}]
    assert get_json(cluster, "/loki/api/v1/index/stats", query=selector)["streams"] == 1
    all_series = get_json(cluster, "/loki/api/v1/query", query=f"count_over_time({selector}[1h])")["data"]["result"]
    assert sorted(series["metric"]["level"] for series in all_series) == ["error", "info", "warn"]
    volumes = get_json(cluster, "/loki/api/v1/index/volume", query=selector, targetLabels="level")["data"]["result"]
    assert sorted(series["metric"]["level"] for series in volumes) == ["error", "info", "warn"]


@pytest.mark.parametrize(("service", "message", "stages", "expected"), [
    ("parsed-key", '{"user":"a"}', "| json", {"user_extracted": "a"}),
    ("filtered-key", "user=a", '| logfmt | user="a" | user_extracted="a"', {"user_extracted": "a"}),
    ("formatted-key", "text", '| label_format user="a"', {"user_extracted": "a"}),
    ("suffixed-key", "user=a user_extracted=b", "| logfmt", {"user_extracted_extracted": "a", "user_extracted": "b"}),
])
def test_label_of_a_stage_does_not_repeat_the_key_of_an_object(cluster, service, message, stages, expected):
    insert_events(cluster, service, [{"message": message, "user": {"id": 7}}])
    [line] = get_json(cluster, "/api/v1/query", query=f'{{service="{service}"}} {stages}')["lines"]
    assert {key: value for key, value in line.items() if key.startswith("user")} == {"user": {"id": 7}} | expected


def test_empty_attribute_with_a_built_in_name_is_returned(cluster):
    names = ["message", "level", "service", "timestamp"]
    export_records(cluster, {"service.name": "empty-attributes"},
                   {"empty": dict.fromkeys(names, ""), "taken": {"level": "", "level_raw": "text"}})
    empty, taken = cluster.export_lines("empty-attributes")
    assert [empty.get(f"{name}_raw") for name in names] == ["", "", "", ""]
    assert (empty["message"], empty["service"]) == ("empty", "empty-attributes")
    assert (taken["level_raw"], taken["level_raw_raw"]) == ("text", "")


def test_attribute_is_the_service_name_of_a_stream_without_a_service_only_natively(cluster):
    pod = {"k8s.pod.name": "unnamed-pod"}
    export_records(cluster, pod | {"service_name": "unnamed-shop"}, {"attribute": {}})
    export_records(cluster, pod, {"none": {}})
    export_records(cluster, pod | {"service.name": "unnamed-api", "service_name": "unnamed-shop"}, {"own": {}})
    selector = '{k8s_pod_name="unnamed-pod"}'
    expected = {"unnamed-shop": "attribute", "unknown_service": "none", "unnamed-api": "own"}
    for service, message in expected.items():
        for query in (f'{{service_name="{service}", k8s_pod_name="unnamed-pod"}}',
                      f'{selector} | decolorize | drop absent | service_name="{service}"'):
            assert [line["message"] for line in get_json(cluster, "/api/v1/query", query=query)["lines"]] == [message]
    query = f"sum by (service_name) (count_over_time({selector}[1h]))"
    all_series = get_json(cluster, "/loki/api/v1/query", query=query)["data"]["result"]
    counts = {series["metric"]["service_name"]: series["value"][1] for series in all_series}
    assert counts == {"unknown_service": "2", "unnamed-api": "1"}
    assert get_json(cluster, "/loki/api/v1/label/service_name/values", query=selector)["data"] == sorted(counts)
    query = f'{selector} | service_name_extracted="unnamed-shop"'
    streams = get_json(cluster, "/loki/api/v1/query_range", query=query)["data"]["result"]
    assert sorted(value[1] for stream in streams for value in stream["values"]) == ["attribute", "own"]
    cluster.run_command("admin", "delete", '{service_name="unknown_service", k8s_pod_name="unnamed-pod"}', "--yes")
    lines = get_json(cluster, "/api/v1/query", query=selector)["lines"]
    assert sorted(line["message"] for line in lines) == ["attribute", "own"]
