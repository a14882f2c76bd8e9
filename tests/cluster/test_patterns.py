"""Patterns and their comparison, through both APIs and the command."""

import json
import random
import re
import string
import time

import pytest
from local_cluster import LocalCluster

BASE_PORT = 19460
SECOND_NS = 10**9
END = int(time.time()) // 60 * 60 - 60
START = END - 900
WINDOW = {"start": START, "end": END}
NAMES = ["alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("patterns") / "cluster", BASE_PORT, ["--shards", "4"],
                      ["--part-interval", "20ms"]) as started_cluster:
        yield started_cluster


class Tenant:
    def __init__(self, cluster):
        self.cluster = cluster
        self.name = str(time.time_ns())
        self.headers = {"X-Scope-OrgID": self.name}

    def insert_lines(self, lines):
        for offset in range(0, len(lines), 20000):
            body = "\n".join(map(json.dumps, lines[offset:offset + 20000]))
            self.cluster.send_request("POST", "/api/v1/insert", body, self.headers).require_success()

    def send_request(self, path, **parameters):
        return self.cluster.send_request("GET", path, None, self.headers, **(WINDOW | parameters))

    def get_json(self, path="/api/v1/patterns", **parameters):
        return self.send_request(path, **parameters).require_success().parse_json()

    def count_lines(self, query, path="/api/v1/query"):
        answer = self.get_json(path, query=f"sum(count_over_time({query} [900s] offset 1ns))", time=END)
        if "data" in answer:
            return sum(int(series["value"][1]) for series in answer["data"]["result"])
        return sum(series["values"][0][1] for series in answer["series"])

    def run_patterns(self, *arguments, **options):
        return self.cluster.run_command("patterns", *arguments, "--start", START, "--end", END, "--tenant", self.name,
                                        **options)


@pytest.fixture
def tenant(cluster):
    return Tenant(cluster)


def make_traffic(seed, start, line_count=6000, length=900):
    draw = random.Random(seed)
    statements = [
        lambda: ("info", f"GET /orders/{draw.randrange(10**6)} took {draw.random() * 900:.2f} ms"),
        lambda: ("info", f"user {draw.choice(NAMES)} signed in from 10.0.{draw.randrange(9)}.{draw.randrange(255)}"),
        lambda: ("info", json.dumps({"ts": draw.random(), "msg": "cart saved", "user": draw.choice(NAMES),
                                     "status": draw.choice([200] * 99 + [500])})),
        lambda: ("warn", f'level=warn msg="slow query" table={draw.choice(NAMES)} ms={draw.randrange(5000)}'),
        lambda: ("info", f"用户{draw.randrange(999)}登录成功"),
        lambda: ("error", f"charge failed\njava.io.IOException: code {draw.randrange(99)}\n\tat Pay.run(Pay.java:7)"),
        lambda: ("debug", "heartbeat sent")]
    lines = []
    for _ in range(line_count):
        level, message = draw.choice(statements)()
        host = draw.randrange(8)
        lines.append({"timestamp": start * SECOND_NS + draw.randrange(length * SECOND_NS), "level": level,
                      "service": draw.choice(["api", "cart", "pay"]), "message": message, "host": f"web-{host}",
                      "version": "1.5" if host < 2 else "1.4", "trace_id": f"{draw.getrandbits(128):032x}"})
    return lines


def test_patterns_partition_the_lines_and_their_filters_return_them(tenant):
    tenant.insert_lines(make_traffic(1, START - 60, length=1020))
    answer = tenant.get_json(query="{} # a comment", step="70s")
    assert {pattern["pattern"] for pattern in answer["patterns"]} == {
        "GET <_> took <_> ms", "user <_> signed in from <_>", '<_> "msg": "cart saved",<_>', "heartbeat sent",
        'level=warn msg="slow query" <_>', "用户<_>登录成功", "charge failed<_>java.io.IOException<_>"}
    assert answer["count"] == sum(pattern["count"] for pattern in answer["patterns"]) == tenant.count_lines("{}")
    assert answer["positions"] and answer["first_step"] == START // 70 * 70 and answer["step"] == 70
    for pattern in answer["patterns"]:
        lines = tenant.get_json("/api/v1/query", query="{} " + pattern["filter"], limit=10000)["lines"]
        assert len(lines) == pattern["count"] == sum(pattern["counts"]) == sum(pattern["levels"].values())
        expression = ".+".join(map(re.escape, pattern["pattern"].split("<_>")))
        assert all(re.fullmatch(expression, line["message"], re.DOTALL) for line in lines)
    for name in ("node-1", "node-2"):
        assert tenant.get_json(query="{}", step="70s", name=name)["patterns"] == answer["patterns"]

    limited = tenant.get_json(query="{}", step="70s", limit=2)
    assert limited["patterns"] == answer["patterns"][:2]
    assert limited["remainder"]["count"] == sum(pattern["count"] for pattern in answer["patterns"][2:])
    report = tenant.run_patterns("--limit", 6, "--filters").stdout.decode()
    assert answer["patterns"][0]["filter"] in report and "(other lines)" in report
    assert json.loads(tenant.run_patterns("--json", "--step", "70s").stdout)["patterns"] == answer["patterns"]


def test_logs_drilldown_gets_samples_by_level_and_can_filter_by_each_pattern(tenant):
    tenant.insert_lines(make_traffic(2, START))
    selector = '{service_name="api"}'
    times = {name: time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(value)) for name, value in WINDOW.items()}
    answer = tenant.get_json("/loki/api/v1/patterns", query=selector, step="500ms", **times)
    assert answer["status"] == "success" and len(answer["data"]) == 7
    for entry in answer["data"]:
        assert all(START <= seconds < END and isinstance(seconds, int) for seconds, _ in entry["samples"])
        query = f'{selector} |> {json.dumps(entry["pattern"])} | detected_level="{entry["level"]}"'
        assert tenant.count_lines(query, "/loki/api/v1/query") == sum(count for _, count in entry["samples"])
    limited = tenant.get_json("/loki/api/v1/patterns", query=selector, limit=5)["data"]
    assert len(limited) <= 5 and limited[-1]["pattern"] == "(other lines)"
    assert sum(count for entry in limited for _, count in entry["samples"]) == tenant.count_lines('{service="api"}')


def test_a_pattern_for_each_line_leaves_the_frequent_patterns_exact(tenant):
    draw = random.Random(3)
    draw_word = lambda: "".join(draw.choices(string.ascii_uppercase, k=9))  # noqa: E731
    messages = [f"{draw_word()} {draw_word()}" for _ in range(270_000)]
    messages += [f"no account for {draw_word()}" for _ in range(30_000)]
    tenant.insert_lines(make_traffic(3, START) + [
        {"timestamp": START * SECOND_NS + index, "service": "api", "message": message}
        for index, message in enumerate(messages)])
    answer = tenant.get_json(query="{}", limit=8)
    assert answer["sampled"] and answer["count"] == 306_000 and answer["remainder"]["count"] == 270_000
    assert (answer["patterns"][0]["pattern"], answer["patterns"][0]["count"]) == ("no account for <_>", 30_000)
    for pattern in answer["patterns"]:
        assert tenant.count_lines("{} " + pattern["filter"]) == pattern["count"]


def test_steady_traffic_has_no_change(tenant):
    tenant.insert_lines(make_traffic(4, START - 3600) + make_traffic(5, START))
    answer = tenant.get_json(query="{}", compare="1h")
    assert (answer["count"], answer["baseline_count"], answer["changes"], answer["fields"]) == (6000, 6000, [], [])
    assert b"No pattern is new" in tenant.run_patterns("--compare", "1h").stdout


def test_an_incident_is_ranked_with_the_values_that_explain_it(tenant):
    onset_ns = (END - 300) * SECOND_NS
    recent = [line for line in make_traffic(7, START)
              if (line["service"], line["message"]) != ("cart", "heartbeat sent") or line["timestamp"] < onset_ns]
    extra = make_traffic(8, END - 300, 30000, 300)
    recent += [line for line in extra if line["service"] == "api" and "slow query" in line["message"]]
    failures = [line | {"service": "pay", "level": "error", "message": f"pool exhausted after {index} ms"}
                for index, line in enumerate(extra[:400]) if line["version"] == "1.5"]
    tenant.insert_lines(make_traffic(6, START - 3600) + recent + failures)
    changes = tenant.get_json(query="{}", compare="1h")["changes"]
    assert [(change["change"], change["service"], change["pattern"]) for change in changes] == [
        ("new", "pay", "pool exhausted after <_> ms"), ("grown", "api", 'level=warn msg="slow query" <_>'),
        ("stopped", "cart", "heartbeat sent")]
    assert all(change["since"].startswith(time.strftime("%Y-%m-%dT%H:%M:00", time.gmtime(END - 300)))
               for change in changes)
    assert all(tenant.count_lines("{} " + change["filter"]) == change["count"] for change in changes)
    field = changes[0]["fields"][0]
    assert (field["name"], field["value"], field["share"]) == ("version", "1.5", 1)
    assert tenant.count_lines(f'{{}} {changes[0]["filter"]} {field["filter"]}') == len(failures)
    report = tenant.run_patterns("--compare", "1h").stdout.decode()
    assert "1. new     pool exhausted after <_> ms" in report and 'version="1.5": 100% of these lines' in report


def test_a_value_in_the_message_is_reported_but_not_renamed_hosts(tenant):
    recent = make_traffic(10, START)
    for line in recent:
        if line["timestamp"] >= (END - 120) * SECOND_NS:
            line["message"] = line["message"].replace('"status": 200', '"status": 503')
            line["host"] += "-restarted"
    tenant.insert_lines(make_traffic(9, START - 3600) + recent)
    answer = tenant.get_json(query="{}", compare="1h")
    [field] = answer["fields"]
    assert (answer["changes"], field["name"], field["value"], field["reference_share"]) == ([], "status", "503", 0)
    assert tenant.count_lines("{} " + field["filter"]) == field["count"] and field["share"] > 0.9


def test_a_rare_error_is_new_only_if_it_was_absent_before_the_baseline_too(tenant):
    times = {"disk is slow": range(START - 10000, START - 4000, 500), "disk is full": []}
    tenant.insert_lines(make_traffic(11, START - 3600, 700) + make_traffic(12, START, 700) + [
        {"timestamp": seconds, "service": "db", "level": "error", "message": message}
        for message, earlier in times.items() for seconds in [*earlier, *range(START, START + 6)]])
    assert [change["pattern"] for change in tenant.get_json(query="{}", compare="1h")["changes"]] == ["disk is full"]


def test_the_status_of_access_lines_is_compared(tenant):
    tenant.insert_lines([
        {"timestamp": start + index, "service": "nginx",
         "message": f'10.0.0.1 - - "GET /a HTTP/1.1" {502 if start == START and index > 800 else 200} {index}'}
        for start in (START - 3600, START) for index in range(900)])
    [field] = tenant.get_json(query="{}", compare="1h")["fields"]
    assert (field["name"], field["value"], tenant.count_lines("{} " + field["filter"])) == ("access_status", "502", 99)


@pytest.mark.parametrize("parameters, problem", [
    ({"query": "rate({}[1m])"}, "log query"), ({"query": "{} | unwrap x"}, "cannot unwrap"),
    ({"query": "{}", "compare": "5m"}, "would overlap"), ({"query": "{}", "step": "1ms"}, "larger step"),
    ({"query": "{}", "step": "0"}, "must be positive"), ({}, "query is missing")])
def test_an_invalid_request_is_refused(tenant, parameters, problem):
    response = tenant.send_request("/api/v1/patterns", **parameters)
    assert response.status in (400, 422) and problem in response.body.decode()


def test_a_deletion_by_signature_is_refused(tenant):
    result = tenant.cluster.run_command("admin", "delete", '{} |> signature("a")', "--yes", "--tenant", tenant.name,
                                        expected_exit_code=None)
    assert result.returncode != 0 and b"cannot select lines by signature" in result.stderr


def make_steady_lines(make_fields, rate=4):
    """`make_fields(seconds, index)` returns the fields of a line of either period."""
    return [{"timestamp": start + index // rate, "service": "api", "level": "info", "message": "served",
             **make_fields(start + index // rate, index)}
            for start in (START - 3600, START) for index in range(900 * rate)]


def make_error(seconds, **fields):
    return {"timestamp": seconds, "service": "api", "level": "error", "message": "pool exhausted", **fields}


def count_period_lines(tenant, stages, since, until):
    return len(tenant.get_json("/api/v1/query", query="{} " + stages, start=since, end=until or END,
                               limit=10000)["lines"])


def test_the_share_of_a_value_covers_all_lines_of_a_change_that_starts_with_a_burst(tenant):
    errors = [make_error(START + 300 + index // 10, **{"host_µ": "a"}) for index in range(300)]
    errors += [make_error(START + 330 + 2 * index, **{"host_µ": "b"}) for index in range(200)]
    tenant.insert_lines(make_steady_lines(lambda _, index: {"host_µ": "abcd"[index % 4]}) + errors)
    [change] = tenant.get_json(query="{}", compare="1h")["changes"]
    [field] = change["fields"]
    assert (field["value"], field["share"], field["until"], field["on_all_lines"]) == ("a", 0.6, None, True)
    assert count_period_lines(tenant, f'{change["filter"]} {field["filter"]}', field["since"], None) == 300


def test_a_value_of_a_burst_states_its_periods_and_the_lines_without_the_field(tenant):
    errors = [make_error(start + 30 * index) for start in (START - 3600, START) for index in range(30)]
    errors += [make_error(START + 300 + index // 10, version="2") for index in range(300)]
    tenant.insert_lines(make_steady_lines(lambda seconds, _: {"version": "2" if seconds >= END - 60 else "1"}) + errors)
    answer = tenant.get_json(query="{}", compare="1h")
    [change] = answer["changes"]
    [field] = change["fields"]
    assert change["until"] and (field["since"], field["until"]) == (change["since"], change["until"])
    assert (field["count"], field["share"], field["on_all_lines"]) == (300, 1, False)
    for entry in answer["fields"]:
        assert count_period_lines(tenant, entry["filter"], entry["since"], entry["until"]) == entry["count"]
    assert b"(among the lines that have this field)" in tenant.run_patterns("--compare", "1h").stdout


def test_constant_fields_displace_no_other_and_omitted_fields_are_named(tenant):
    def make_fields(seconds, index):
        return {**{f"constant_{number}": "x" for number in range(40)}, "request_id": index, "version": "1",
                **{f"varying_{number}": index % 2 for number in range(18)},
                # The newest lines of both periods have only one value.
                "status": 500 if START + 300 <= seconds < START + 700 else 200}
    tenant.insert_lines(make_steady_lines(make_fields, 2)
                        + [make_error(END - 60 + index, **make_fields(0, index) | {"version": "2"})
                           for index in range(60)])
    answer = tenant.get_json(query="{}", compare="1h")
    assert [(field["name"], field["value"]) for field in answer["changes"][0]["fields"]] == [("version", "2")]
    assert ("status", "500") in [(field["name"], field["value"]) for field in answer["fields"]]
    assert {name.split("_")[0] for name in answer["omitted_fields"]} == {"request", "varying"}
    assert b"Fields that were not compared: request_id, varying_" in tenant.run_patterns("--compare", "1h").stdout


def test_a_time_or_a_counter_explains_nothing(tenant):
    def make_fields(seconds, _):
        return {"time_local": time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime(seconds)), "started": seconds,
                "batch": f"b{seconds}"}
    tenant.insert_lines(make_steady_lines(make_fields, 10)
                        + [make_error(END - 30, **make_fields(END - 30, 0) | {"batch": ""})] * 20)
    answer = tenant.get_json(query="{}", compare="1h", start=END - 120)
    assert (answer["changes"][0]["fields"], answer["fields"]) == ([], [])
    assert answer["omitted_fields"] == ["started", "time_local"]


def test_a_new_message_with_unicode_escapes_is_a_readable_change(tenant):
    messages = {START - 3600: ["用户登录成功"], START: ["用户登录成功", "数据连接失败"]}
    tenant.insert_lines([{"timestamp": start + index, "service": "api", "message": json.dumps({"msg": message})}
                         for start in messages for message in messages[start] for index in range(900)])
    [change] = tenant.get_json(query="{}", compare="1h")["changes"]
    assert change["change"] == "new" and tenant.count_lines("{} " + change["filter"]) == 900
    assert '{"msg": "数据连接失败"}' in tenant.run_patterns("--compare", "1h").stdout.decode()


def test_a_share_below_all_lines_is_not_rounded_to_100_percent(tenant):
    tenant.insert_lines([{"timestamp": START, "message": "rare" if index < 4 else "frequent"} for index in range(1000)])
    assert re.search(r"996 +>99%", tenant.run_patterns().stdout.decode())
