"""docs/ingest.md: how lines are read, and that they come back exactly."""

import decimal
import gzip
import json
import random
import subprocess
import time
import zlib
from typing import Any

from harness import poll_until

from .batches import encode_lines, format_timestamp
from .local_cluster import ALL_TIME, LocalCluster
from .scenario import Environment, register_scenario

_TIME = "2026-03-04T05:06:07.000000000Z"
_UNIX_TIME = 1772600767
_TIME_NAMES = ("timestamp @timestamp @t __REALTIME_TIMESTAMP timereported time ts _time time_stamp datetime asctime "
               "date TIMESTAMP Time").split()
_SERVICE_NAMES = "service service_name service.name serviceName service-name _SYSTEMD_UNIT SERVICE".split()
_KEPT_SERVICE_NAMES = "app application app_name appname app-name programname SYSLOG_IDENTIFIER container_name".split()
_LEVEL_NAMES = "level @l log.level loglevel log_level levelname lvl severity severity_text severityText Level".split()
_MESSAGE_NAMES = "message msg @m @message _msg short_message event log @mt MESSAGE".split()
_TIME_FORMS: list[Any] = [
    "2026-03-04T05:06:07Z", "2026-03-04t05:06:07z", "2026-03-04 05:06:07", "2026-03-04 05:06:07,000",
    "2026-03-04T10:36:07+05:30", "2026-03-03T21:06:07-0800", "2026-03-04T05:06:07.0000000000Z",
    "Wed, 04 Mar 2026 05:06:07 GMT", "Wed, 4 Mar 2026 06:06:07 +0100", "04/Mar/2026:05:06:07 +0000",
    "Wed Mar  4 05:06:07 UTC 2026", _UNIX_TIME, str(_UNIX_TIME), float(_UNIX_TIME), _UNIX_TIME * 10**3,
    _UNIX_TIME * 10**6, _UNIX_TIME * 10**9, str(_UNIX_TIME * 10**9)]
_BAD_TIMES = ["01/02/2027", "yesterday", "2026-02-30T00:00:00Z", "2026-13-01T00:00:00Z", "2026-03-04T25:00:00Z",
              "9999-12-31T23:59:59Z", "0001-01-01T00:00:00Z", "1e400"]
_LEVELS: list[tuple[Any, str]] = [("WARNING", "warn"), ("Err", "error"), ("CRITICAL", "fatal"), ("INFO", "info"),
                                  (3, "error"), (7, "debug"), (0, "fatal"), (10, "trace"), (30, "info"), (60, "fatal")]
_FRAGMENTS = ["0", "007", "-0", "1.50", "1e5", "18446744073709551616", "0" * 30, "deadbeef", "DEADBEEF01", "0x1f",
              "00000000-0000-4000-8000-00000000000a", "abcdef0123456789a", "#", "%", "\\", '"', "\0", "\x01", "\x11",
              "\n", "\r", "\t", " ", ".", "-", "_", "v2", "x86", "é", "日本", "\U0001f525", "\u2028", "\ufeff", "word"]
_NUMBERS = ("0 -0 1.0 1.50 1e5 1E+5 -1e-7 0.1 9223372036854775807 -9223372036854775808 18446744073709551615 "
            "18446744073709551616 123456789012345678901234567890 1e400 0.30000000000000004123").split()


def _store_line(cluster: LocalCluster, line: dict[str, Any], **parameters: str) -> tuple[dict[str, Any], list[Any]]:
    """Returns the line as it comes back, and the warnings."""
    marker = f"m{time.monotonic_ns()}"
    answer = cluster.insert(encode_lines([{**line, "marker": marker}]), None, 0, **parameters).parse_json()
    stored = cluster.read_lines(f'{{marker="{marker}"}}')
    return ({name: value for name, value in stored[0].items() if name != "marker"} if len(stored) == 1
            else {"lines": stored}), answer.get("warnings")


def _check_names_and_formats(cluster: LocalCluster) -> None:
    clean = {"timestamp": _TIME, "service": "s", "level": "info", "message": "m"}
    for part, names in [("timestamp", _TIME_NAMES), ("service", _SERVICE_NAMES + _KEPT_SERVICE_NAMES),
                        ("level", _LEVEL_NAMES), ("message", _MESSAGE_NAMES)]:
        for name in names:
            line = {name if key == part else key: value for key, value in clean.items()}
            cluster.expect_equal("IN2", f"alias {name}", _store_line(cluster, line),
                                 [{**clean, **({name: "s"} if name in _KEPT_SERVICE_NAMES else {})}, []])
    renamed = {"a": {"t": _TIME}, "s": "s", "l": "info", "m": "m"}
    stored, _ = _store_line(cluster, renamed, timestamp_field="a.t", service_field="s", level_field="l",
                            message_field="m")
    cluster.expect_equal("IN2", "field overrides", {name: stored.get(name) for name in clean}, clean)
    cluster.expect_equal("IN2", "default service", _store_line(cluster, {})[0].get("service"), "unknown_service")
    for form in _TIME_FORMS:
        cluster.expect_equal("IN3", f"time {form!r}", _store_line(cluster, {**clean, "timestamp": form}), [clean, []])
    for form, expected in [(f"{_UNIX_TIME}.123456789", _UNIX_TIME * 10**9 + 123456789),
                           ("2100-01-01T00:00:00Z", 4102444800 * 10**9), ("1999-01-01T00:00:00Z", 915148800 * 10**9)]:
        cluster.expect_equal("IN3", f"time {form}", _store_line(cluster, {"timestamp": form})[0].get("timestamp"),
                             format_timestamp(expected))
    for nanoseconds in [2**63 - 1, 2**63 - 2, -2**63]:
        cluster.insert(encode_lines([{"timestamp": nanoseconds}]), service=str(nanoseconds))
        cluster.expect_equal("IN3", f"lines with the time {nanoseconds} in the widest ranges", sum(
            len(cluster.read_lines(f'{{service="{nanoseconds}"}}', start=start, end=end)) for start, end in [
                (-2**63, 0), (0, 2**63 - 1)]), 1)
    for form in _BAD_TIMES:
        before = format_timestamp(time.time_ns())
        stored, warnings = _store_line(cluster, {"timestamp": form})
        cluster.expect_equal("IN5", f"unreadable time {form}: {stored}", [
            form in stored.values(), before <= stored.get("timestamp", "") <= format_timestamp(time.time_ns()),
            [warning["line"] for warning in warnings]], [True, True, [1]])
    for original, level in _LEVELS:
        stored, _ = _store_line(cluster, {"level": original})
        cluster.expect_equal("IN4", f"level {original}", [stored.get("level"), str(stored.get("level_raw"))],
                             [level, str(original)])
    cluster.expect_equal("IN4", "unknown level", _store_line(cluster, {"level": "Odd"})[0].get("level"), "Odd")
    stored, _ = _store_line(cluster, {"service": {"name": "s", "version": "1"}, "message": {"a": 1}, "msg": "m"})
    cluster.expect_equal("IN5", f"unexpected types: {stored}", [stored.get("service"), stored.get("service.version")],
                         ["s", "1"])


def _check_file_forms(cluster: LocalCluster) -> None:
    lines = [{"timestamp": _TIME, "level": "info", "message": f"é {index}", "a": {"b": [index]}} for index in range(3)]
    body = encode_lines(lines)
    zstd = subprocess.run(["zstd", "-c"], input=body, capture_output=True, check=True).stdout
    forms = {"crlf": (body.replace(b"\n", b"\r\n"), ""), "bom": (b"\xef\xbb\xbf" + body, ""),
             "bom on each line": (b"".join(b"\xef\xbb\xbf" + line for line in body.splitlines(True)), ""),
             "blank lines": (b"\n \n" + body.replace(b"\n", b"\n\r\n\t\n"), ""), "no final newline": (body[:-1], ""),
             "indented": ("\r\n".join(json.dumps(line, indent=2) for line in lines).encode(), ""),
             "array": (json.dumps(lines).encode(), ""), "indented array": (json.dumps(lines, indent=1).encode(), ""),
             "gzip": (gzip.compress(body), "gzip"), "GZIP": (gzip.compress(body), "GZIP"),
             "gzip members": (gzip.compress(body[:50]) + gzip.compress(body[50:]), "gzip"),
             "deflate": (zlib.compress(body), "deflate"), "zstd": (zstd, "zstd"), "identity": (body, "identity"),
             "unlabelled gzip": (gzip.compress(body), ""), "unlabelled zstd": (zstd, "")}
    for name, (content, encoding) in forms.items():
        cluster.insert(content, {"Content-Encoding": encoding} if encoding else {}, service=name)
        cluster.expect_equal("IN6", name, cluster.read_service(name), [{**line, "service": name} for line in lines])
    cluster.client.send("POST", cluster.urls[0], "/api/v1/insert?service=chunked", iter([body[:7], body[7:]]))
    cluster.expect_equal("IN6", "chunked", len(cluster.read_service("chunked")), 3)
    for name, content, encoding in [("cut gzip", gzip.compress(body)[:-5], "gzip"), ("cut zstd", zstd[:-3], "zstd"),
                                    ("cut unlabelled gzip", gzip.compress(body)[:-5], "identity"),
                                    ("utf-16", body.decode().encode("utf-16"), "identity"), ("br", body, "br")]:
        response = cluster.insert(content, {"Content-Encoding": encoding}, service=name)
        cluster.expect_equal("IN7", name, [response.status, response.get_error().get("outcome"),
                                           cluster.read_service(name)], [400, "refused", []])


def _check_malformed_lines(cluster: LocalCluster) -> None:
    texts = ["plain", '{"cut": "off', "{", '{"a": 1} tail', "[1, 2]", "42", '{"a": Nil}', "}", '{"a":' * 101 + "1"
             + "}" * 101, '{"a": [', '{"a": 01}', "[INFO] started"]
    for index, text in enumerate(texts):
        answer = cluster.insert(f'{{"message":"before"}}\n\n{text}\n{{"message":"after"}}\n'.encode(),
                                service=f"bad{index}").parse_json()
        cluster.expect_equal("IN5", f"malformed line {text[:20]}", [
            [line.get("message") for line in cluster.read_service(f"bad{index}")],
            [warning["line"] for warning in answer["warnings"]]], [["before", text, "after"], [3]])
    answer = cluster.insert(b'{"message":"a\xff\xc3b"}\n{"message":"\\ud800"}\n', service="utf8").parse_json()
    cluster.expect_equal("IN5", "invalid UTF-8", [[line["message"] for line in cluster.read_service("utf8")],
                                                  len(answer["warnings"])], [["a\ufffd\ufffdb", "\ufffd"], 1])
    answer = cluster.insert(b"text\n" * 150, service="many").parse_json()
    cluster.expect_equal("IN5", "2 KiB of warnings", [
        [warning["line"] for warning in answer["warnings"]], answer.get("omitted_warnings")], [list(range(1, 25)), 126])
    texts = [f"  line {index}" for index in range(3000)]
    answer = cluster.insert("\n".join(texts).encode(), {"Content-Type": "text/plain"}, service="text").parse_json()
    cluster.expect_equal("IN5", "plain text keeps its order", [answer["warnings"], [
        line["message"] for line in cluster.read_service("text")] == texts], [[], True])


def _create_text(generator: random.Random) -> str:
    return "".join(generator.choices(_FRAGMENTS, k=generator.choice([0, 1, 1, 2, 5, 12, 40, 200])))


def _create_json_text(generator: random.Random, depth: int) -> str:
    choice = generator.randrange(6 if depth else 4)
    if choice < 2:
        return json.dumps(_create_text(generator), ensure_ascii=generator.random() < 0.5)
    if choice < 4:
        return generator.choice([*_NUMBERS, "true", "false", "null"])
    if choice == 4:
        return "[" + ",".join(_create_json_text(generator, depth - 1) for _ in range(generator.randrange(3))) + "]"
    return "{" + _create_members_text(generator, depth - 1, generator.randrange(4)) + "}"


def _create_members_text(generator: random.Random, depth: int, count: int) -> str:
    names = generator.sample(["a", "b", "a.b", "a_b", "A", "", ".", "\0", "\x01", "é", "k" * 300, '"', "0"], count)
    return ",".join(f"{json.dumps(name)}:{_create_json_text(generator, depth)}" for name in names)


def _parse_exactly(text: str | bytes) -> Any:
    return json.loads(text, parse_float=decimal.Decimal)


def _check_random_lines(cluster: LocalCluster, generator: random.Random) -> None:
    """Values that tempt a columnar encoder, compared before and after merges."""
    texts = [f'{{"timestamp":"{format_timestamp(_UNIX_TIME * 10**9 + index)}","service":"exact","level":"info",'
             f'"message":{json.dumps(_create_text(generator) * (9000 if index == 77 else 1))},'
             f'{_create_members_text(generator, 3, generator.randrange(1, 5))}}}' for index in range(12000)]
    cluster.post("/api/v1/admin/merges/pause", b"")
    for first in range(60):
        cluster.insert("\n".join(texts[first::60]).encode())
    for stage in ["inserted", "merged"]:
        stored = _parse_exactly(cluster.query('{service="exact"}', limit=100000, direction="forward",
                                              **ALL_TIME).body)["lines"]
        different = sorted(([text, repr(line)] for text, line in zip(texts, stored)
                            if repr(_sort_members(_parse_exactly(text))) != repr(_sort_members(line))),
                           key=lambda pair: len(pair[0]))
        cluster.expect_equal("IN1", f"{stage} random lines", [len(stored), len(different), different[:1]],
                             [len(texts), 0, []])
        cluster.post("/api/v1/admin/merges/resume", b"")
        cluster.expect_at_most("IN1", "seconds until a merge", poll_until(lambda: any(
            part["level"] for part in cluster.client.get(cluster.urls[0], "/api/v1/shards/0").parse_json()["parts"]),
            30), 30)
        time.sleep(3)


def _sort_members(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _sort_members(value[name]) for name in sorted(value)}
    return [_sort_members(item) for item in value] if isinstance(value, list) else value


def _check_retries(cluster: LocalCluster) -> None:
    def create_body(*fractions: str) -> bytes:
        return encode_lines([{"timestamp": f"2026-03-04T05:06:07{fraction}Z"} for fraction in fractions])

    line, precise = b'{"message":"m"}\n', create_body(".123456")
    nine_times, ten_times = (create_body(*(f".12{digit}" for digit in range(count))) for count in (9, 10))
    cases = {"same key": (line, "k", line, "k", 1), "two keys": (line, "k1", line, "k2", 2),
             "key case": (line, "k", line, "K", 2), "same key, other body": (line, "k", line + line, "k", 3),
             "long keys": (line, "k" * 2000 + "1", line, "k" * 2000 + "2", 2), "no key": (line, None, line, None, 2),
             "empty key": (line, "", line, "", 2), "microseconds": (precise, None, precise, None, 2),
             "two keys, microseconds": (precise, "k1", precise, "k2", 2),
             "key shifted into the body": (b"bc\n", "a", b"c\n", "ab", 2),
             "seconds": (create_body(""), None, create_body(""), None, 2),
             "one millisecond": (create_body(".123", ".123"), None, create_body(".123", ".123"), None, 4),
             "nine milliseconds": (nine_times, None, nine_times, None, 18),
             "ten milliseconds": (ten_times, None, ten_times, None, 10),
             "few timestamps": (precise + line * 3, None, precise + line * 3, None, 8)}
    for name, (first, first_key, second, second_key, expected) in cases.items():
        for node, (body, key) in enumerate([(first, first_key), (second, second_key)]):
            cluster.insert(body, {} if key is None else {"Idempotency-Key": key}, node, service=name)
        cluster.expect_equal("P6", name, len(cluster.read_service(name)), expected)


@register_scenario
def read_input_forms(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--merge-fan-in 4 --part-interval 20ms", "--shards 1")
    _check_random_lines(cluster, random.Random(environment.seed))
    for check in [_check_names_and_formats, _check_file_forms, _check_malformed_lines, _check_retries]:
        check(cluster)
