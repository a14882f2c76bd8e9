"""docs/query.md: random queries compared with a plain evaluation in Python, before and after merges."""

import collections
import json
import random
import re
import time
from typing import Any, Callable

from .batches import Line, encode_lines, format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_SECOND = 10**9
_BASE = 1772600400 * _SECOND
_SERVICES = ["api"] * 8 + ["api2", "API", "db", "é", "a b"]
_WORDS = ["timeout", "Timeout", "took", "007", "7", "1742", "595.04", "v2", "x86", "deadbeef01", "deadbeef012",
          "00000000", "123e4567-e89b-12d3-a456-426614174000", "user_12345678", "#", "%", "É", "é", "\n", "a=1", "K"]
_VALUES: list[Any] = [None, None, "", "a", "ab", "A", 7, "7", "007", 500, 404.5, True, "deadbeef01", "x deadbeef01 y"]
_LABELS = ["service", "level", "host", "http_status"]
Filter = tuple[str, Callable[[Line], bool]]


def _get_label(line: Line, name: str) -> str:
    value = line.get("http", {}).get("status", "") if name == "http_status" else line.get(name, "")
    return value if isinstance(value, str) else json.dumps(value)


def _create_line(generator: random.Random, index: int) -> Line:
    nanoseconds = _BASE + generator.randrange(600) * _SECOND + generator.choice([0, 0, 1, _SECOND - 1, 5 * 10**8])
    line = {"timestamp": format_timestamp(nanoseconds), "service": generator.choice(_SERVICES), "index": index,
            "level": generator.choice(["info", "info", "error", "warn", None]), "at": nanoseconds,
            "message": generator.choice([" ", " ", "", "/"]).join(generator.choices(_WORDS, k=generator.choice(
                [0, 1, 3, 3, 6, 6, 6, 70 if index % 20 == 0 else 2]))), "host": generator.choice(_VALUES)}
    if (status := generator.choice(_VALUES)) is not None:
        line["http"] = {"status": status}
    return {name: value for name, value in line.items() if value is not None}


def _quote(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)


def _create_matcher(generator: random.Random, lines: list[Line]) -> Filter:
    name = generator.choice(_LABELS)
    value, operator = _get_label(generator.choice(lines), name), generator.choice(["=", "=", "!=", "=~", "!~"])
    is_negated = operator[0] == "!"
    if "~" not in operator:
        return f"{name}{operator}{_quote(value)}", lambda line: (_get_label(line, name) == value) != is_negated
    pattern = generator.choice([value, f"{value}|db", f"{value}.*", ".+", ".*", f"(?i){value}", f"{value}|"])
    return (f"{name}{operator}{_quote(pattern)}",
            lambda line: bool(re.fullmatch(pattern, _get_label(line, name))) != is_negated)


def _create_stage(generator: random.Random, lines: list[Line]) -> Filter:
    message, choice, is_negated = generator.choice(lines)["message"], generator.randrange(6), generator.random() < 0.25
    offset = generator.randrange(len(message) + 1)
    text, other = message[offset:offset + generator.choice([1, 2, 4, 9, 20, 50])], generator.choice(_WORDS)
    if choice == 0:
        matcher, predicate = _create_matcher(generator, lines)
        return f"| {matcher}", predicate
    if choice == 1:
        return "| http_status >= 404.5", lambda line: _get_label(line, "http_status") in ("500", "404.5")
    if choice == 2:
        return f"|= {_quote(text)} or {_quote(other)}", lambda line: text in line["message"] or other in line["message"]
    if choice == 3:
        return (f"{'!=' if is_negated else '|='} {_quote(text)}", lambda line: (text in line["message"]) != is_negated)
    pattern = generator.choice([r"\bdeadbeef01\b", r"\b426614174000\b", r"\b00000000\b", r"\buser_12345678\b", "^took",
                                r"(?i)\bDEADBEEF01\b", r"7\z", r"\d{4}\.\d", "(?i)TIMEOUT 0+7", "v2|x86.*#", "(took)?7",
                                r"\b123e4567-e89b-12d3-a456-426614174000\b", r"\bdeadbeef012?\b"])
    expression = re.compile(pattern.replace(r"\z", r"\Z"), re.ASCII)
    return (f"{'!~' if is_negated else '|~'} {_quote(pattern)}",
            lambda line: bool(expression.search(line["message"])) != is_negated)


def _create_query(generator: random.Random, lines: list[Line]) -> tuple[str, list[Line]]:
    matchers = [_create_matcher(generator, lines) for _ in range(generator.choice([0, 1, 1, 2]))]
    stages = [_create_stage(generator, lines) for _ in range(generator.choice([0, 0, 1, 1, 2]))]
    matches = lines
    for _, predicate in matchers + stages:
        matches = list(filter(predicate, matches))
    return "{" + ",".join(text for text, _ in matchers) + "} " + " ".join(text for text, _ in stages), matches


def _choose_time(generator: random.Random) -> int:
    return _BASE + generator.randrange(-20, 620) * _SECOND + generator.choice([0, 0, 0, 1, -1, 5 * 10**8])


def _check_log_query(cluster: LocalCluster, generator: random.Random, query: str, matches: list[Line]) -> None:
    start = _choose_time(generator)
    end, direction = start + generator.choice([1, _SECOND, 30 * _SECOND]), generator.choice(["forward", "backward"])
    expected = [line for line in matches if start <= line["at"] < end]
    cursor, found = None, []
    for _ in range(20):
        page = cluster.query(query, start=start, end=end, direction=direction, cursor=cursor,
                             limit=len(expected) // generator.choice([1, 3, 7]) + 1).parse_json()
        found += page.get("lines", [])
        if not (cursor := page.get("next_cursor")):
            break
    difference = {line["index"] for line in found} ^ {line["index"] for line in expected}
    cluster.expect_equal("Q4", f"{query} in [{start}, {end}) {page.get('error')}",
                         [len(found), sorted(difference)[:3]], [len(expected), []])
    cluster.expect_equal("Q1", query, [line["at"] for line in found] == sorted(
        (line["at"] for line in found), reverse=direction == "backward"), True)


def _check_metric_query(cluster: LocalCluster, generator: random.Random, query: str, matches: list[Line]) -> None:
    labels, function = generator.sample(_LABELS, generator.randrange(3)), generator.choice(["count", "count", "bytes"])
    window, step = (generator.choice([500, 1000, 7000, 60000, 600000]) * 10**6 for _ in range(2))
    start, offset = _choose_time(generator), generator.choice([0, 0, 11])
    text = (f"sum by ({','.join(labels)}) ({function}_over_time({query} [{window // 10**6}ms]"
            f"{f' offset {offset}s' if offset else ''}))")
    for first in [start, start + step]:  # The second query slides over what the first has cached.
        expected: collections.Counter[str] = collections.Counter()
        for index in range(4):
            instant = first + index * step - offset * _SECOND
            for line in [line for line in matches if instant - window < line["at"] <= instant]:
                expected[str([index, *(_get_label(line, name) for name in labels)])] += (
                    1 if function == "count" else len(line["message"].encode()))
        answer = cluster.query(text, start=first, end=first + 3 * step, step=f"{step // 10**6}ms").parse_json()
        actual = {str([round((seconds * _SECOND - first) / step),
                       *(series["labels"].get(name, "") for name in labels)]): value
                  for series in answer.get("series", []) for seconds, value in series["values"]}
        cluster.expect_equal("Q5", f"{text} from {first} by {step}", [answer.get("error"), [
            [key, actual.get(key), expected.get(key)] for key in {*actual, *expected}
            if actual.get(key) != expected.get(key)][:3]], [None, []])


def _check_fields(cluster: LocalCluster, lines: list[Line]) -> None:
    span = {"start": _BASE, "end": _BASE + 300 * _SECOND}
    fields = cluster.client.get(cluster.urls[0], "/api/v1/fields", 8, **span).parse_json()["fields"]
    cluster.expect_equal("Q7", "missing fields", sorted(set(_LABELS) - set(fields)), [])
    for name in _LABELS:
        values = cluster.client.get(cluster.urls[0], f"/api/v1/fields/{name}/values", 8, **span).parse_json()["values"]
        cluster.expect_equal("Q7", f"values of {name}", {item["value"]: item["count"] for item in values},
                             collections.Counter(value for line in lines if line["at"] < span["end"]
                                                 and (value := _get_label(line, name))))


def _check_stages_and_operators(cluster: LocalCluster) -> None:
    cluster.insert(encode_lines([
        {"service": "p", "message": '{"user": {"id": 7}, "host": "inner"}', "host": "outer", "9x": "d", "a-b": "c"},
        {"service": "p", "message": "took=1.5s size=2MB", "level": "error"}, {"service": "p", "message": "took=20ms"},
        {"service": "q", "message": "GET /a 200"}, {"service": "r", "message": "from 192.0.2.7"},
        {"service": "r", "message": '{"_entry": "from 192.0.3.7", "pod": "a"}'}]))
    for query, expected in [
            ('{service_name="p"} | json | user_id = 7 | line_format "{{.host}} {{.host_extracted}}"', ["outer inner"]),
            ('{service="p"} | logfmt | took > 250ms and size > 1MB', ["took=1.5s size=2MB"]),
            ('{_9x="d", a_b="c"} | line_format "{{ upper .a_b }}"', ["C"]),
            ('{service="p", detected_level="unknown"} | line_format "{{__line__}}" | json | __error__ != ""',
             ["took=20ms"]),
            ('{service="q"} | pattern "<verb> <_> <code>" | code < 300 | line_format "{{.verb}}"', ["GET"]),
            ('{service="q"} | regexp "(?P<path>/\\\\w)" | label_format p=path | line_format "{{.p}}"', ["/a"]),
            ('{service="r"} |= ip("192.0.2.0/24")', ["from 192.0.2.7"]),
            ('{service="r"} | unpack | pod="a"', ["from 192.0.3.7"]),
            ('{service="q"} |> "GET <_> 200"', ["GET /a 200"])]:
        cluster.expect_equal("Q6", query, [line.get("message") for line in cluster.read_lines(query)], expected)
    counts = 'sum by (service) (count_over_time({service=~"p|q"}[1h]))'
    for query, values in [(f"topk(1, {counts})", [3]), (f"bottomk(1, {counts})", [1]), (f"avg({counts})", [2]),
                          (f"count({counts} > 1)", [1]), (f"sort_desc({counts} * 2 ^ 3 ^ 0 - 1)", [5, 1]),
                          (f"{counts} unless on (service) ({counts} == bool 1) > 0", [3]), ("vector(1) + 1", [2]),
                          ('sum(sum_over_time({service="p"} | logfmt | unwrap duration(took) [1h])) * 100', [152]),
                          ('sum(rate({service="p"}[10m])) * 600', [3]), (f"max({counts}) / min({counts})", [3])]:
        cluster.expect_equal("Q6", query, [round(series["values"][0][1], 6) * 1.0 for series in cluster.query(
            query).parse_json().get("series", [])], [float(value) for value in values])
    for query in ['variants(count_over_time({a="b"}[1m])) of ({a="b"}[1m])', '{} | line_format "{{ js .a }}"',
                  '{} | line_format `{{ define "a" }}{{ end }}`']:
        cluster.expect_equal("Q6", query, cluster.query(query).get_status_and_code(), [400, "unsupported"])


@register_scenario
def compare_random_queries(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--merge-fan-in 3 --part-interval 20ms", "--shards 4 --shards-per-group 2")
    generator = random.Random(environment.seed)
    lines = [_create_line(generator, index) for index in range(60000)]
    cluster.post("/api/v1/admin/merges/pause", b"")
    for stored_count in [20000, 40000, 60000]:
        for first in range(stored_count - 20000, stored_count, 1000):
            cluster.insert(encode_lines(lines[first:first + 1000]))
        for _ in range(120):
            query, matches = _create_query(generator, lines[:stored_count])
            _check_log_query(cluster, generator, query, matches)
            _check_metric_query(cluster, generator, query, matches)
        _check_fields(cluster, lines[:stored_count])
        cluster.post("/api/v1/admin/merges/resume", b"")
        time.sleep(1)
    _check_stages_and_operators(cluster)
