"""Queries in the styles of Grafana dashboards, Logs Drilldown and alert rules, with the answers of Loki's semantics."""

import json

import pytest
from local_cluster import LocalCluster

BASE_PORT = 7400
START = 1_700_000_040  # A multiple of the step.
END = START + 60


def make_request_line(path, status, seconds, byte_count, **members):
    return json.dumps({"request": {"method": "GET", "path": path}, "status": status, "request_time": seconds,
                       "bytes_sent": str(byte_count), **members})


# Each entry is the stream labels and its lines. A line may be a pair with structured metadata.
STREAMS = [
    ({"job": "ingress", "pod": "ingress-7f9c-a1"}, [
        make_request_line("/cart/17", 200, 0.25, 100, upstream_time="0.2", tags=["a", "b"]),
        make_request_line("/cart/23", 503, 1.5, 20, upstream_time="-"),
        make_request_line("/health", 200, 0.5, 4, upstream_time="")]),
    ({"job": "ingress", "pod": "ingress-7f9c-b2"}, [make_request_line("/pay", 404, 0.75, 50), "worker restarted"]),
    ({"job": "api", "env": "live"}, [
        ('level=info msg="query done" took=250ms size=1.5kB user=ann', {"trace_id": "t1"}),
        ('level=warn msg="query slow" took=1m2s size=2MiB user=bob', {"trace_id": "t2", "env": "trial"}),
        'level=error msg="query failed: \\"timeout\\"" took=3s size=0B user=ann retry']),
    ({"job": "proxy", "level": "INFO"}, [
        '10.1.2.3 - - [14/Nov/2023:22:13:21 +0000] "GET /a?x=1 HTTP/1.1" 200 512 "-" "curl/8.1"',
        '192.0.2.9 - eve [14/Nov/2023:22:13:22 +0000] "POST /login HTTP/2.0" 401 9 "-" "Mozilla/5.0 (X11)"']),
    ({"job": "sshd", "level": "ERROR"}, ["Invalid user root from 192.0.2.9 port 4242", "\x1b[31mFATAL\x1b[0m no key"]),
    ({"job": "docker", "service": "billing"}, [
        json.dumps({"stream": "stderr", "log": json.dumps({"stream": "orders", "msg": "paid", "service": "shop"})}),
        json.dumps({"_entry": "packed text", "container": "app"}),
        '{"example.org\\/tier":"gold","status":503,"stack":"at a.b(']),
]
INGRESS = '{job="ingress"} | json | __error__=""'
API = '{job="api"} | logfmt'
ACCESS = '{job="proxy"} | pattern `<ip> - <user> [<_>] "<method> <uri> <_>" <status> <size> "<_>" "<agent>"`'
LINES = {labels["job"]: [line if isinstance(line, str) else line[0] for line in lines] for labels, lines in STREAMS}

LOG_QUERIES = [
    ('{job=~"sshd|none", level=~"(?i)error", pod=~".*"} |= `` |~ "(?i)INVALID"', LINES["sshd"][:1]),
    ('{job=~"(sshd)", job!~"kube-.+"} |~ "" != "port"', LINES["sshd"][1:]),
    ('{level="ERROR"} | decolorize |= "FATAL no"', ["FATAL no key"]),
    ('{job="api"} |= "done" or "slow" != "ann" or "nobody"', LINES["api"][1:2]),
    ('{job="api"} | detected_level="warn" or detected_level="error"', LINES["api"][1:]),
    ('{job="api", env="live"} | trace_id="t2" | line_format "{{.env}} {{.env_extracted}}"', ["live trial"]),
    ('{job="api"} | trace_id != "" |> "<_> took=250ms <_>"', LINES["api"][:1]),
    (API + ' | took > 2s and size < 1KB or user="nobody" | line_format "{{.msg}}"', ['query failed: "timeout"']),
    (API + ' | took >= 1m, size == 2MiB | line_format `{{.user | upper | printf "%-5s"}}|`', ["BOB  |"]),
    (API + ' | line_format `{{ alignRight 4 .user }} {{ duration .took | mulf 1000 | int }}`',
     [" ann 250", " bob 62000", " ann 3000"]),
    (API + ' | line_format `{{if eq .level "error"}}E{{else if .trace_id}}{{.trace_id}}{{end}}`', ["t1", "t2", "E"]),
    (API + ' --keep-empty | keep user, retry | line_format `{{range $k, $v := .}}{{$k}}={{$v}};{{end}}` |= "retry"',
     ["retry=;user=ann;"]),
    ('{job="api"} | logfmt who="user" | who="bob" | line_format "{{.who}}/{{.took}}"', ["bob/"]),
    ('{job="sshd"} |= "root" | line_format `{{ __timestamp__ | date "15:04:05.000" }} {{ __line__ | trunc 7 }}`',
     ["22:14:01.000 Invalid"]),
    ('{job="sshd"} | regexp `user (?P<user>\\S+) from (?P<ip>[\\d.]+)` | ip = ip("192.0.2.0/24") | line_format '
     '"{{.user}}\\t{{.ip}}"', ["root\t192.0.2.9"]),
    (ACCESS + ' | status=~"4.." | line_format "{{.user}} {{.agent}}"', ["eve Mozilla/5.0 (X11)"]),
    ('{job="proxy"} != ip("10.0.0.0/8")', LINES["proxy"][1:]),
    ('{job="ingress"} | json first="tags[0]", path="request.path" | first!="" | line_format "{{.first}}{{.path}}"',
     ["a/cart/17"]),
    ('{job="ingress"} | json | __error__!="" | line_format "{{.__error__}}: {{__line__}}"',
     ["JSONParserErr: worker restarted"]),
    ('{job="ingress", pod=~".+b2"} | json status | drop __error__, __error_details__ '
     '| line_format "{{ or .status __line__ }}"', ["404", "worker restarted"]),
    (INGRESS + ' | status >= 500 | line_format `{{ (fromJson __line__).request.path }} {{ div .bytes_sent 3 }}`',
     ["/cart/23 6"]),
    ('{service="billing"} |= "orders" | json | line_format "{{.log}}" | json '
     '| line_format "{{.stream}} {{.service}} {{.service_extracted}} {{ .message | default .msg }}"',
     ["stderr billing shop paid"]),
    ('{job="docker"} | unpack | container="app"', ["packed text"]),
    ('{job="docker"} | json | status=503 | line_format "{{.example_org_tier}}"', ["gold"]),
    ('{job="docker"} | json tier=`["example.org/tier"]` | tier!="" | line_format "{{.tier}}"', ["gold"]),
    ('# Slow queries\n{job="api"}\r\n  | logfmt # parse\r\n  | took > 1m\n', LINES["api"][1:2]),
]

# Each expected series is "name=value,..." with its value.
METRIC_QUERIES = [
    ('sum by (level, detected_level) (count_over_time({job=~"api|sshd"} | drop __error__[1m]))',
     {"detected_level=info": 1, "detected_level=warn": 1, "detected_level=error": 1,
      "detected_level=error,level=ERROR": 2}),
    ('sum(count_over_time({job="ingress" ,pod != ""} | json | logfmt | drop __error__, __error_details__ '
     '| status!="" [60000ms])) by (status)', {"status=200": 2, "status=404": 1, "status=503": 1}),
    ('count_over_time({job="ingress"}[1m])',
     {"job=ingress,pod=ingress-7f9c-a1,service_name=ingress": 3,
      "job=ingress,pod=ingress-7f9c-b2,service_name=ingress": 2}),
    ('count(sum by (pod) (count_over_time({job="ingress"}[1h30m])))', {"": 2}),
    ('avg(rate(({job="ingress"} |= "cart")[1m])) by (job)', {"job=ingress": 2 / 60}),
    ('sum(bytes_over_time({job="sshd"} | line_format "12345" [1m]))', {"": 10}),
    (f'100 * sum(rate({INGRESS} | status >= 500 [1m])) / sum(rate({INGRESS} [1m]))', {"": 25}),
    (f'sum by (status) (count_over_time({INGRESS} [1m])) / ignoring (status) group_left '
     f'sum(count_over_time({INGRESS} [1m])) > 0.3', {"status=200": 0.5}),
    (f'sum by (class) (count_over_time({INGRESS} | label_format class="{{{{ substr 0 1 .status }}}}xx" [1m]))',
     {"class=2xx": 2, "class=4xx": 1, "class=5xx": 1}),
    (f'topk(1, sum by (route) (count_over_time({INGRESS} '
     '| label_format route=`{{ regexReplaceAll "/\\\\d+" .request_path "/:id" }}` [1m])))', {"route=/cart/:id": 2}),
    (f'quantile_over_time(0.5,{INGRESS} | unwrap request_time |  __error__=""  [1m]) by (job)', {"job=ingress": 0.625}),
    (f'avg_over_time({INGRESS} | unwrap upstream_time | __error__="" [1m]) by ()', {"": 0.2}),
    (f'sum(rate({INGRESS} | unwrap bytes_sent [1m])) * 8', {"": 8 * 174 / 60}),
    (f'max by (pod) (max_over_time({INGRESS} | keep pod, request_time | unwrap request_time [1m]))',
     {"pod=ingress-7f9c-a1": 1.5, "pod=ingress-7f9c-b2": 0.75}),
    (f'max_over_time({API} | unwrap duration(took) | __error__="" [5m]) by (user)', {"user=ann": 3, "user=bob": 62}),
    (f'sum(sum_over_time({API} | unwrap bytes(size) [1m])) / 1e3', {"": (1500 + 2 * 2**20) / 1000}),
    (f'last_over_time({API} | unwrap duration_seconds(took) [1m]) by (job) - '
     f'first_over_time({API} | unwrap duration_seconds(took) [1m]) by (job)', {"job=api": 2.75}),
    (f'sum by (method) (sum_over_time({ACCESS} | unwrap size [1m]))', {"method=GET": 512, "method=POST": 9}),
    ('sum by (ip) (count_over_time({job="sshd"} | regexp "from (?P<ip>\\\\S+)" | ip != "" [10m])) >= 1',
     {"ip=192.0.2.9": 1}),
    ('sum(count_over_time({job="api"} |= "panic" [5m])) or vector(0) > 0', {}),
    ('(sum(count_over_time({job="api"} |= "panic" [5m])) OR on() vector(0)) < BOOL 1', {"": 1}),
    ('SUM BY (job) (COUNT_OVER_TIME({job="api"}[1d]))', {"job=api": 3}),
    ('absent_over_time({job="cron", env=~"live"} |= "finished" [1w]) == 1', {"job=cron": 1}),
    ('sum by (job) (bytes_rate({job=~"api|sshd"}[1h])) unless sum by (job) (bytes_rate({job="api"}[10m])) '
     'unless sum by (job) (rate({job="sshd"}[1m] offset 1m)) > bool 0',
     {"job=sshd": sum(map(len, LINES["sshd"])) / 3600}),
    ('sum(count_over_time({job="api"}[2s] offset 57s))', {"": 2}),
    ('sum(count_over_time({job="api"}[1m] |= "ann"))', {"": 2}),
    ('sum by (deployment) (label_replace(count_over_time({job="ingress"}[1m]), "deployment", "$1", "pod", '
     '"(.*)-[^-]+-[^-]+"))', {"deployment=ingress": 5}),
    ('sum without (pod, service_name) (count_over_time({job="ingress"}[1m]))', {"job=ingress": 5}),
    ('sum by (__error__) (count_over_time({job="ingress"} | json [1m]))', {"": 4, "__error__=JSONParserErr": 1}),
]

REFUSED_QUERIES = [
    ('sum(count_over_time({job="ingress"} | pod!="" | json [1m]))', "pipeline error"),
    ('sum(count_over_time({job="ingress"} | json | status="" [1m]))', "pipeline error"),
    (f'avg_over_time({INGRESS} | unwrap upstream_time [1m]) by ()', "SampleExtractionErr"),
    ('variants(rate({job="api"}[1m])) of ({job="api"}[1m])', "variants"),
    ('{job="api"} | line_format `{{define "x"}}y{{end}}`', "define"),
    ('{job="api"} | line_format `{{template "x"}}`', "template"),
    ('{job="api"} | line_format `{{block "x" .}}y{{end}}`', "block"),
    ('{job="api"} | line_format `{{call .x}}`', "call"),
    ('{job="api"} | line_format `{{js .x}}`', "js"),
    ("{job=`api`} | line_format `{{printf \"%c\" 'x'}}`", "character constant"),
    ('{job="api"} | line_format `{{__timestamp__.YearDay}}`', "YearDay"),
    ('{job="api"} | line_format `{{(now).AddDate 0 0 1}}`', "AddDate"),
    ('rate({job="api"} | label_format day=`{{now}}` [1m])', "now"),
    ('{job="api"} | line_format `{{toJson .}}`', "toJson"),
    ('increase({job="api"}[1m])', "increase"),
    ('rate({job="api"}[$__auto])', "$"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    streams = [{"stream": labels,
                "values": [[f"{START + 1 + index}000000000", *([line] if isinstance(line, str) else line)]
                           for index, line in enumerate(lines)]} for labels, lines in STREAMS]
    with LocalCluster(tmp_path_factory.mktemp("dashboards"), BASE_PORT) as running_cluster:
        response = running_cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": streams}),
                                                {"Content-Type": "application/json"})
        assert response.status == 204
        yield running_cluster


def send_query(cluster, query):
    return cluster.send_request("GET", "/loki/api/v1/query_range", query=query, start=START, end=END, step=60)


def get_result(response):
    assert response.status == 200, response.body
    return response.parse_json()["data"]["result"]


def test_log_queries(cluster):
    def get_lines(query):
        entries = [entry for stream in get_result(send_query(cluster, query)) for entry in stream["values"]]
        return [entry[1] for entry in sorted(entries)]

    assert {query: get_lines(query) for query, _ in LOG_QUERIES} == dict(LOG_QUERIES)


def test_metric_queries(cluster):
    for query, expected in METRIC_QUERIES:
        actual = {",".join(map("=".join, sorted(series["metric"].items()))): float(value)
                  for series in get_result(send_query(cluster, query))
                  for time, value in series["values"] if time == END}
        assert actual == pytest.approx(expected), query


def test_formatting_changes_no_answer(cluster):
    for query, _ in [*LOG_QUERIES, *METRIC_QUERIES]:
        response = cluster.send_request("GET", "/loki/api/v1/format_query", query=query).require_success()
        formatted_query = response.parse_json()["data"]
        assert get_result(send_query(cluster, formatted_query)) == get_result(send_query(cluster, query)), query


def test_refusals_name_their_cause(cluster):
    for query, cause in REFUSED_QUERIES:
        response = send_query(cluster, query)
        assert response.status == 400 and cause in response.body.decode(), (query, response.body)
