"""JSON and logfmt messages come back byte for byte, and queries on them give the same answers, after every merge."""

import collections
import json
import random
import time

from harness import poll_until

from .batches import encode_lines, format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_NUMBERS = ["0", "-0", "7", "007", "-7", "+7", "1.0", "1.50", "1e3", "1E+03", ".5", "5.", "0.000", "-0.0", "0x1f",
            "9223372036854775807", "9223372036854775808", "-9223372036854775809", "18446744073709551616", "1" * 40,
            "4294967296", "00000000000000000001", "NaN", "true", "null"]
_STRINGS = ["", " ", "a b", r"\u00e9", r"\u00E9", "é", r"\/", r"\"", r"\\", r"\ud83d\udd25", r"\u0000", "\0", "\x01",
            "\x1f", "\x7f", "\t", "\r", "\n", "#", "%", "=", "a=b", "{}", "5f1ab9285005f270", "5F1AB9285005F270",
            "05f1ab9285005f270", "123e4567-e89b-12d3-a456-426614174000", "2027-01-08T02:37:36.120Z", "10.0.0.01",
            "2027-01-08T02:37:36.12+00:00", "2027-02-30T25:61:61Z", "x" * 400, "long line\n" * 80, "\ufeff", "\u2028"]
_CONTAINERS = ["{}", "[]", "[1, 2]", '{"a":{"b":1}}', '{"a.b":1,"a":{"b":2}}', '{"":""}', "[" * 120 + "]" * 120]


def _create_message(generator: random.Random, is_json: bool, nanoseconds: int, irregular_rate: float) -> str:
    """Returns a message of a common layout. With `irregular_rate`, each choice departs from that layout."""
    def choose(regular: str, irregular: list[str]) -> str:
        return generator.choice(irregular) if generator.random() < irregular_rate else regular

    irregular_values = _NUMBERS + _CONTAINERS + [f'"{text}"' for text in _STRINGS]
    members = [(choose(name, ["id", "", "a b", "é", r"\u0069d", f"k{generator.randrange(5000)}"]),
                choose(value, irregular_values)) for name, value in [
        ("ts", f'"{format_timestamp(nanoseconds)[:23]}Z"'), ("id", str(generator.randrange(10**9))),
        ("status", generator.choice(["200", "503"])), ("took", f"{generator.random() * 99:.2f}"),
        ("trace", f'"{generator.getrandbits(128):032x}"'), ("msg", f'"user {generator.randrange(99)} signed in"')]]
    text = choose("," if is_json else " ", [", ", "  ", "\t", ""]).join(
        f'"{name}"{choose(":", [": ", " :"])}{value}' if is_json else f'{name}{choose("=", ["", "= ", "=="])}{value}'
        for name, value in members)
    text = choose("", [" ", "\ufeff", "INFO "]) + (f"{{{text}}}" if is_json else text) + choose("", [*" \r\n}"])
    return choose(text, [text[:generator.randrange(1, len(text))]])


def _count_by_label(cluster: LocalCluster, selection: str, label: str) -> collections.Counter[str]:
    answer = cluster.query(f"sum by ({label}) (count_over_time({selection} [1h]))").parse_json()
    return collections.Counter({series["labels"].get(label): series["values"][0][1] for series in answer["series"]})


def _check_messages(cluster: LocalCluster, generator: random.Random, messages: dict[str, list[str]],
                    stage: str) -> None:
    for service, expected in messages.items():
        selector = f'{{service="{service}"}}'
        actual = [line.get("message") for line in cluster.read_lines(selector)]
        cluster.expect_equal("IN8", f"messages of {service} {stage}", [len(actual), [
            pair for pair in zip(actual, expected) if pair[0] != pair[1]][:1]], [len(expected), []])
        series = cluster.query(f"sum(bytes_over_time({selector}[1h]))").parse_json()["series"]
        cluster.expect_equal("IN8", f"bytes of {service} {stage}", series[0]["values"][0][1],
                             len("".join(expected).encode()))
        for message in generator.sample(expected, 25):
            offset = generator.randrange(len(message))
            text = message[offset:offset + generator.choice([2, 5, 12, 40])]
            cluster.expect_equal("IN8", f"lines of {service} with {text!r} {stage}",
                                 cluster.count_lines(f"{selector} |= {json.dumps(text, ensure_ascii=False)}"),
                                 sum(text in other for other in expected))
        # `line_format` rebuilds the same text, so the second query cannot use whatever storage knows of the layout.
        for label in ["status", "took", "msg"]:
            counts = [_count_by_label(cluster, f"{selector} {stages} | {service.split('-')[0]}", label)
                      for stages in ["", '| line_format "{{ __line__ | b64enc | b64dec }}"']]
            cluster.expect_equal("IN8", f"counts of {service} by {label} {stage}", [
                counts[0].total(), [*(counts[0] - counts[1]).items(), *(counts[1] - counts[0]).items()][:4]],
                [len(expected), []])


@register_scenario
def read_structured_messages(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--merge-fan-in 3 --part-interval 20ms", "--shards 1")
    generator, nanoseconds = random.Random(environment.seed), time.time_ns() - 600 * 10**9
    messages = collections.defaultdict(list)
    cluster.post("/api/v1/admin/merges/pause", b"")
    for block in range(40):
        lines = []
        for _ in range(generator.choice([3, 100, 3000, 12000])):
            nanoseconds += generator.randrange(1, 10**6)
            parser, rate = generator.choice(["json", "logfmt"]), generator.choice([0, 0.001, 0.02, 0.3])
            service, message = f"{parser}-{rate}", _create_message(generator, parser == "json", nanoseconds, rate)
            messages[service].append(message)
            lines.append({"timestamp": nanoseconds, "service": service, "message": message})
        response = cluster.insert(encode_lines(lines)) if block % 2 else cluster.post(
            "/loki/api/v1/push", json.dumps({"streams": [
                {"stream": {"service": service}, "values": [[str(line["timestamp"]), line["message"]] for line in lines
                                                            if line["service"] == service]}
                for service in messages]}).encode(), {"Content-Type": "application/json"})
        cluster.expect_equal("IN8", f"an insert: {response.body[:200]!r}", response.status in (200, 204), True)
    _check_messages(cluster, generator, messages, "before merges")
    cluster.post("/api/v1/admin/merges/resume", b"")
    cluster.expect_at_most("CHECKER", "seconds until the parts are merged", poll_until(
        lambda: (cluster.get_status()["shards"][0]["part_count"] or 99) < 9, 60), 60)
    _check_messages(cluster, generator, messages, "after merges")
