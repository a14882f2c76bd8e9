"""The answers under /loki on which Grafana's Explore, its context dialog and Logs Drilldown rely."""

import json
import time

import pytest
from local_cluster import LocalCluster

BASE_PORT = 17340
SECOND_NS = 10**9
MINUTE = int(time.time()) // 60 * 60 - 600
LINE_NS = MINUTE * SECOND_NS + 5_123_456


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("loki") / "cluster", BASE_PORT, ["--shards", "2"],
                      ["--part-interval", "20ms"]) as started_cluster:
        yield started_cluster


class Tenant:
    """Each test has its own, so that it sees only its labels."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.headers = {"X-Scope-OrgID": str(time.time_ns()), "Content-Type": "application/json"}

    def push_stream(self, labels, values):
        stream = {"stream": labels, "values": [[str(time_ns), *rest] for time_ns, *rest in values]}
        body = json.dumps({"streams": [stream]})
        self.cluster.send_request("POST", "/loki/api/v1/push", body, self.headers).require_success()

    def insert_events(self, events):
        body = "\n".join(json.dumps({"timestamp": LINE_NS, "service": "api", **event}) for event in events)
        self.cluster.send_request("POST", "/api/v1/insert", body, self.headers).require_success()

    def send_request(self, endpoint, **parameters):
        return self.cluster.send_request("GET", f"/loki/api/v1/{endpoint}", None, self.headers, **parameters)

    def get_json(self, endpoint, **parameters):
        return self.send_request(endpoint, **parameters).require_success().parse_json()

    def get_points(self, endpoint, **parameters):
        [series] = self.get_json(endpoint, **parameters)["data"]["result"]
        return [(seconds - MINUTE, int(value)) for seconds, value in series["values"]]

    def get_vector(self, query):
        result = self.get_json("query", query=query)["data"]["result"]
        return sorted((*series["metric"].values(), series["value"][1]) for series in result)


@pytest.fixture
def tenant(cluster):
    return Tenant(cluster)


@pytest.mark.parametrize("time_ns", [LINE_NS // 10**6 * 10**6, LINE_NS])
def test_the_labels_of_a_line_are_listed_for_its_millisecond(tenant, time_ns):
    tenant.push_stream({"app": "cart"}, [(LINE_NS, "line")])
    tenant.push_stream({"app": "other", "pod": "p"}, [(LINE_NS - 10**6, "before"), (LINE_NS + 10**6, "after")])
    instant = {"start": time_ns, "end": time_ns}
    assert tenant.get_json("labels", **instant)["data"] == ["app", "service_name"]
    assert tenant.get_json("label/app/values", **instant)["data"] == ["cart"]
    assert tenant.get_json("series", **instant)["data"] == [{"app": "cart", "service_name": "cart"}]
    assert len(tenant.get_json("detected_labels", **instant)["detectedLabels"]) == 2
    assert tenant.get_json("query_range", query="{}", **instant)["data"]["result"] == []


@pytest.mark.parametrize("query", ["", '{service_name=~".+"}', "{} | logfmt"])
def test_labels_are_only_stream_labels(tenant, query):
    tenant.push_stream({"app": "cart"}, [(LINE_NS, "key=value", {"request_id": "r1", "app": "x", "level": "info"})])
    assert tenant.get_json("labels", query=query)["data"] == ["app", "service_name"]
    tenant.insert_events([{"message": "event", "level": "ERROR", "host": "web"}])
    assert tenant.get_json("labels", query=query)["data"] == ["app", "level", "service", "service_name"]
    assert tenant.get_json("label/host/values", query=query)["data"] == ["web"]


@pytest.mark.parametrize("endpoint", ["query_range", "labels", "label/app/values", "series", "index/stats",
                                      "index/volume", "index/volume_range", "detected_fields", "detected_labels"])
def test_a_reversed_range_is_refused(tenant, endpoint):
    assert tenant.send_request(endpoint, query="{}", start=MINUTE + 2, end=MINUTE + 1).status == 400


def test_a_range_without_a_start_reaches_back_from_now_if_its_end_is_later(tenant):
    tenant.push_stream({"app": "cart"}, [(LINE_NS, "line")])
    assert tenant.get_json("label/app/values", end=MINUTE + 86_400)["data"] == ["cart"]


@pytest.mark.parametrize("start, end, expected", [
    (-600, 45, [(0, 5), (60, 40)]), (-593, 45, [(0, 5), (60, 40)]), (-600, 0, [(0, 5)]), (0, 0, [(0, 5)]),
    (7, 7, [(0, 5), (60, 40)]), (60, 120, [(60, 40)])])
def test_a_metric_range_grows_to_multiples_of_its_step(tenant, start, end, expected):
    tenant.push_stream({"app": "cart"}, [((MINUTE + offset) * SECOND_NS + 1, "line") for offset in range(-5, 40)])
    assert tenant.get_points("query_range", query="sum(count_over_time({}[1m]))", step=60, start=MINUTE + start,
                             end=MINUTE + end) == expected


def test_the_limit_on_steps_applies_before_their_alignment(tenant):
    parameters = {"query": "vector(1)", "step": 60, "start": MINUTE + 1}
    assert len(tenant.get_points("query_range", end=MINUTE + 1 + 60 * 11_000, **parameters)) == 11_002
    assert tenant.send_request("query_range", end=MINUTE + 1 + 60 * 11_001, **parameters).status == 400
    assert tenant.send_request("query_range", end=MINUTE, **parameters).status == 400


@pytest.mark.parametrize("start, end, expected", [
    (-10, 130, [(0, 10), (60, 60), (120, 60), (130, 10)]), (-10, 10, [(0, 10), (10, 10)]), (5, 15, [(15, 10)]),
    (0, 120, [(60, 60), (120, 60)]), (50, 60, [(60, 10)])])
def test_volume_steps_end_at_multiples_of_the_step_and_count_only_the_range(tenant, start, end, expected):
    tenant.push_stream({"app": "cart"}, [((MINUTE + offset) * SECOND_NS, "x") for offset in range(-100, 200)])
    assert tenant.get_points("index/volume_range", query='{app="cart"}', step=60, start=MINUTE + start,
                             end=MINUTE + end) == expected


@pytest.mark.parametrize("pipeline", ["", "| json | logfmt | drop __error__, __error_details__"])
def test_detected_fields_name_the_parser_and_the_path_that_extract_them(tenant, pipeline):
    lines = ['{"msg": "login of user=7", "http": {"status code": 200}, "app": "inner", "a.b": 1, "größe": 2}',
             "{main} started port=80", ' {"indented": 1}', '{"whole": 1, "cut": "of', "msg=text"]
    tenant.push_stream({"app": "cart"}, [(LINE_NS + index, line, {"pod": "p"}) for index, line in enumerate(lines)])
    fields = tenant.get_json("detected_fields", query=f'{{app="cart"}} {pipeline}')["fields"]
    assert {field["label"]: (field["parsers"], field.get("jsonPath")) for field in fields} == {
        "msg": (["json", "logfmt"], ["msg"]), "http_status_code": (["json"], ["http", "status code"]),
        "app_extracted": (["json"], ["app"]), "a_b": (["json"], ["a.b"]), "gr__e": (["json"], ["größe"]),
        "indented": (["json"], ["indented"]), "whole": (["json"], ["whole"]), "port": (["logfmt"], None),
        "pod": (None, None)}
    assert tenant.get_json("detected_field/user/values", query=f'{{app="cart"}} {pipeline}')["values"] == []


def test_the_fields_of_an_event_are_detected_without_a_parser(tenant):
    tenant.insert_events([{"message": "done", "level": "ERR", "status": 503}])
    fields = tenant.get_json("detected_fields", query="{}")["fields"]
    assert {field["label"]: field["parsers"] for field in fields} == {
        "detected_level": None, "status": None, "message": ["json"], "service": ["json"], "timestamp": ["json"]}


@pytest.mark.parametrize("query, expected", [
    ("sum(count_over_time(LOG | json | status>=500 [1h]))", [("2",)]),
    ('sum(count_over_time(LOG | json | __error__="" | status>=500 [1h]))', [("2",)]),
    ('sum by (code) (count_over_time(LOG | json code="status" [1h]))', [("200", "1"), ("503", "2")]),
    ("sum by (level) (count_over_time(LOG | json [1h]))", [("ERROR", "2"), ("info", "1")]),
    ('sum by (msg) (count_over_time(LOG | json | level="ERROR" [1h]))', [("{retry} failed", "2")]),
    ("max(max_over_time(LOG | json | unwrap http_took [1h]))", [("9",)]),
    ("count(count_over_time(LOG | json | drop http_took [1h]))", [("2",)])])
def test_json_gives_the_same_answers_for_events_as_for_their_pushed_text(tenant, query, expected):
    events = [{"msg": "request done", "level": "info", "status": 200, "http": {"took": 1}},
              *({"msg": "{retry} failed", "level": "ERROR", "status": 503, "http": {"took": took}} for took in (2, 9))]
    tenant.insert_events(events)
    tenant.push_stream({"service_name": "pushed"}, [(LINE_NS, json.dumps(event)) for event in events])
    tenant.insert_events({"service": "wrapped", "level": event["level"].lower(), "log": json.dumps(event),
                          "line_id": index} for index, event in enumerate(events))
    for service in ("pushed", "api", "wrapped"):
        assert tenant.get_vector(query.replace("LOG", f'{{service_name="{service}"}}')) == expected, service


@pytest.mark.parametrize("query", ['sum by (level) (count_over_time(LOG | json [1h]))',
                                   'sum(count_over_time(LOG | json | __error__="" | level="error" [1h]))',
                                   'sum by (msg) (count_over_time(LOG | json | level="info" [1h]))',
                                   'sum by (text) (count_over_time(LOG | json text="msg", level | level="info" [1h]))'])
def test_json_reads_an_event_without_fields(tenant, query):
    events = [{"msg": "request done", "level": level} for level in ("info", "error", "error", "ERROR")]
    tenant.insert_events(events)
    tenant.push_stream({"service_name": "pushed"}, [(LINE_NS + index, json.dumps(event))
                                                    for index, event in enumerate(events)])
    pushed, inserted = (tenant.get_vector(query.replace("LOG", f'{{service_name="{service}"}}'))
                        for service in ("pushed", "api"))
    assert pushed and inserted == pushed


@pytest.mark.parametrize("query, expected", [
    ('{ a = "b",c!~`d` }|="x"!="y"|json!="z" # note', '{a="b", c!~`d`} |= "x" != "y" | json != "z"'),
    ("sum by(a)(rate( {a=`b`}[ 5m ] offset -1h ))>-1", "sum by (a) (rate({a=`b`}[5m] offset -1h)) > -1"),
    ("{}|logfmt --strict|(a > -1 or b=ip(`::1`))", "{} | logfmt --strict | (a>-1 or b=ip(`::1`))"),
    (f'{{a!="b"}} |= "{"x" * 90}" != "y" | c!="d"', f'{{a!="b"}}\n  |= "{"x" * 90}"\n  != "y"\n  | c!="d"')])
def test_a_query_is_formatted(tenant, query, expected):
    for text in (query, expected):
        assert tenant.get_json("format_query", query=text) == {"status": "success", "data": expected}


def test_an_invalid_query_is_not_formatted(tenant):
    response = tenant.send_request("format_query", query="{a=")
    assert (response.status, response.parse_json()["status"]) == (400, "invalid-query")
    assert "column 4" in response.parse_json()["error"]


def test_clients_are_told_the_version_and_that_there_are_patterns(tenant):
    assert tenant.get_json("status/buildinfo")["revision"].startswith("wintrail-")
    assert tenant.get_json("drilldown-limits")["pattern_ingester_enabled"] is True
