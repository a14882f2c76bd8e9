"""Irregular input is stored as it was sent, or refused with its cause."""

import base64
import bz2
import gzip
import itertools
import json
import lzma
import re
import signal
import struct
import subprocess
import threading
import time
import zlib

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, wait_until
from tcp_proxy import run_tcp_proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("inputs"), 16200) as running_cluster:
        yield running_cluster


def list_values(cluster, service, name="message"):
    return [line.get(name) for line in cluster.export_lines(service)]


def find_key(diagnostic):
    return re.search(r"with --idempotency-key (.+)", diagnostic.decode())[1]


def test_zstd_may_start_with_a_skippable_frame(cluster):
    raw_block = ((5 << 3) | 1).to_bytes(3, "little") + b"hello"
    content = struct.pack("<II", 0x184D2A5E, 0) + b"\x28\xb5\x2f\xfd\x20\x05" + raw_block
    cluster.run_command("insert", "--service", "skippable", stdin=content)
    cluster.send_request("POST", "/api/v1/insert", content, service="skippable")
    assert list_values(cluster, "skippable") == ["hello", "hello"]


@pytest.mark.parametrize(("name", "compress"), [
    (b"xz", lzma.compress), (b"bzip2", bz2.compress), (b"gzip", lambda text: gzip.compress(gzip.compress(text))),
    (b"UTF-16", lambda text: text.decode().encode("utf-16")), (b"MessagePack", lambda text: b"\x81\xa3log\xa5" + text),
    *((b"zlib", lambda text, level=level: zlib.compress(text, level)) for level in (0, 1, 3, 6, 9))])
def test_other_binary_formats_are_refused_by_name(cluster, name, compress):
    assert name in cluster.run_command("insert", stdin=compress(b"line\n"), expected_exit_code=2).stderr
    for path in ("/api/v1/insert", "/binary/_doc"):
        response = cluster.send_request("POST", path, compress(b"line\n"))
        assert response.status == 400 and name in response.body


@pytest.mark.parametrize(("service", "content"), [
    ("padded", gzip.compress(b"x^2") + bytes(600_000)), ("plain", b"x^2"),
    ("long", b"\x28\xb5\x2f\xfd\x00\x90" + ((3 << 3) | 1).to_bytes(3, "little") + b"x^2")], ids=lambda _: "")
def test_padded_gzip_and_long_zstd_windows_are_read(cluster, service, content):
    cluster.run_command("insert", "--service", service, stdin=content)
    cluster.send_request("POST", "/api/v1/insert", content, service=service)
    assert list_values(cluster, service) == ["x^2", "x^2"]


@pytest.mark.parametrize("module", [lzma, bz2])
def test_other_compressed_data_after_text_fails_the_command_and_the_request(cluster, module):
    content = b"first\n" + module.compress(b"rotated\n") + b"\nlast\n"
    response = cluster.send_request("POST", "/api/v1/insert", content, service=module.__name__)
    assert response.status == 400 and b"line 2 holds" in response.body
    result = cluster.run_command("insert", "--service", module.__name__, stdin=content, expected_exit_code=2)
    assert b"standard input:2: compressed data" in result.stderr and not list_values(cluster, module.__name__)
    cluster.run_command("insert", "--service", module.__name__, "--format", "text", stdin=content, expected_exit_code=2)
    assert {"first", "last"} < set(list_values(cluster, module.__name__))


@pytest.mark.parametrize("module", [lzma, bz2])
def test_run_that_refuses_compressed_data_resumes_with_its_text(cluster, module):
    service = f"resumed-{module.__name__}"
    arguments = ["insert", "--service", service, "--batch-size", "8"]
    refusal = cluster.run_command(*arguments, stdin=b"first\nsecond\n" + module.compress(b"rotated\n"),
                                  expected_exit_code=2)
    cluster.run_command(*arguments, "--idempotency-key", find_key(refusal.stderr), stdin=b"first\nsecond\nrotated\n")
    assert list_values(cluster, service) == ["first", "second", "rotated"]


def test_gzip_after_text_is_decompressed_by_the_command_and_refused_in_a_request(cluster):
    content = b"first\n" + gzip.compress(b"rotated\n") + gzip.compress(b"older") + b"last\n"
    response = cluster.send_request("POST", "/api/v1/insert", content, service="joined-files")
    assert response.status == 400 and b"gzip" in response.body
    cluster.run_command("insert", "--service", "joined-files", stdin=content)
    assert list_values(cluster, "joined-files") == ["first", "rotated", "older", "last"]


def test_gzip_file_after_an_unfinished_line_is_refused(cluster):
    content = b"first" + gzip.compress(b"rotated\n")
    assert cluster.send_request("POST", "/api/v1/insert", content, service="unfinished").status == 400
    result = cluster.run_command("insert", "--service", "unfinished", stdin=content, expected_exit_code=2)
    assert b"starts within a line" in result.stderr and not list_values(cluster, "unfinished")


@pytest.mark.parametrize("module", [gzip, lzma, bz2])
@pytest.mark.parametrize("later_text", [b"last\n", b"\tat Main.run\n" * 300], ids=["line", "frames"])
def test_text_after_a_file_within_a_line_does_not_hide_it(cluster, module, later_text):
    content = b"first" + module.compress(b"rotated\n") + module.compress(b"older") + later_text
    assert cluster.send_request("POST", "/api/v1/insert", content, service="hidden").status == 400
    assert not list_values(cluster, "hidden")
    result = cluster.run_command("insert", "--service", "reported", stdin=content, expected_exit_code=2)
    assert b"standard input:1: compressed data" in result.stderr


def test_quoted_header_does_not_stop_a_live_pipe(cluster):
    with cluster.start_command("insert", "--service", "header", stdin=subprocess.PIPE) as process:
        for index, line in enumerate([b"first", lzma.compress(b"")[:8], b"last"]):
            process.stdin.write(line + b"\n")
            process.stdin.flush()
            wait_until(lambda: len(list_values(cluster, "header")) == index + 1, "the line is stored")
        process.stdin.close()
        assert process.wait(TIMEOUT_SECONDS) == 2


def test_gzip_file_between_an_unfinished_line_and_more_text_fails_the_run_at_its_end(cluster):
    content = b"first" + gzip.compress(b"rotated\n", mtime=0) + b"\n" + b"a later line\n" * 3
    result = cluster.run_command("insert", "--service", "between", stdin=content, expected_exit_code=2)
    assert b"starts within a line" in result.stderr and b"was stored as text" in result.stderr
    assert list_values(cluster, "between").count("a later line") == 3


def test_framing_by_lines_disables_detection(cluster):
    lines = ['[{"msg":"a"}]', "{", '"msg":"b"', "}", '{"msg":"c"}']
    response = cluster.send_request("POST", "/api/v1/insert", "\n".join(lines), service="lines", framing="lines")
    assert len(response.parse_json()["warnings"]) == 4
    cluster.run_command("insert", "--service", "lines", "--format", "text", stdin="\n".join(lines).encode())
    assert list_values(cluster, "lines") == 2 * [*lines[:4], "c"]
    assert cluster.send_request("POST", "/api/v1/insert", "a", framing="words").status == 400


def test_container_named_app_has_the_service_of_its_pod_and_the_level_of_its_text(cluster):
    event = {"log": "2027-01-10 01:00:00 ERROR db down",
             "kubernetes": {"container_name": "app", "labels": {"app": "loan"}}}
    cluster.send_request("POST", "/api/v1/insert", json.dumps(event))
    output = cluster.run_command("query", '{service="loan", level="error"}').stdout
    assert json.loads(output)["message"] == event["log"]


def test_detected_level_of_a_wrapped_line_does_not_hide_a_parsed_one(cluster):
    event = {"service": "wrapped", "log": '{"level":"WARNING"}', "stream": "stdout", "pod": "p"}
    cluster.send_request("POST", "/api/v1/insert", json.dumps(event))
    [line] = cluster.export_lines("wrapped")
    assert (line["level"], set(line)) == ("warn", {"timestamp", "service", "level", "message", "stream", "pod"})
    for query in ('{service="wrapped", pod="p"} | json | level="WARNING"',
                  '{service="wrapped"} | detected_level="warn"',
                  '{service_name="wrapped"} | pattern `<_>:"<level>"<_>` | level="WARNING"'):
        assert cluster.run_command("query", query).stdout, query
        response = cluster.send_request("GET", "/loki/api/v1/query_range", query=query)
        assert response.parse_json()["data"]["result"], query


def test_wrapped_line_with_a_detected_level_stays_an_event(cluster):
    events = [{"service": "envelope", "log": text, "stream": "stderr", "line_id": str(index), "service_name": "other"}
              for index, text in enumerate(["ERROR first", "ERROR second", "third"])]
    cluster.send_request("POST", "/api/v1/insert", "\n".join(map(json.dumps, events))).require_success()

    def count_by_series(query):
        response = cluster.send_request("GET", "/loki/api/v1/query", query=query).require_success()
        return sorted(int(series["value"][1]) for series in response.parse_json()["data"]["result"])

    assert count_by_series('count_over_time({service_name="envelope"}[1h])') == [1, 2]
    assert count_by_series('sum by (level) (count_over_time({service_name="envelope"}[1h]))') == [1, 2]
    for stages in ['json | __error__=""', 'json | log=~".+"', 'json output="stream" | output="stderr"']:
        assert count_by_series(f'sum(count_over_time({{service_name="envelope"}} | {stages} [1h]))') == [3], stages
    assert len(cluster.run_command("query", '{service="envelope", service_name="other"}').stdout.splitlines()) == 3


def test_warning_names_the_line_of_the_input(cluster):
    result = cluster.run_command("insert", "--service", "warned", stdin=b'{\n "msg": "a"\n}\n{"msg":}\n')
    assert b"standard input:4: warning" in result.stderr


def test_short_lines_under_a_long_service_are_divided_by_count(cluster):
    result = cluster.run_command("insert", "--json", "--service", "s" * 200, stdin=b"x\n" * 1_000_000)
    assert json.loads(result.stdout)["accepted"] == 1_000_000


def test_document_keeps_its_own_id_beside_that_of_its_action(cluster):
    body = "".join(f'{{"create":{{"_id":"action"}}}}\n{{"_id":{value}}}\n'
                   for value in ('"own"', '"action"', '{"a":1}'))
    cluster.send_request("POST", "/own-id/_bulk", body)
    assert list_values(cluster, "own-id", "_id") == ["own", "action", {"a": 1}]
    assert list_values(cluster, "own-id", "_id_raw") == ["action", None, "action"]


def test_filters_see_each_otlp_value_of_one_name(cluster):
    def make_attributes(value):
        return {"attributes": [{"key": "host.name", "value": {"stringValue": value}}]}

    scope_logs = {"scope": make_attributes("scope"), "logRecords": [make_attributes("record")]}
    body = json.dumps({"resourceLogs": [{"resource": make_attributes("resource"), "scopeLogs": [scope_logs]}]})
    cluster.send_request("POST", "/v1/logs", body, {"Content-Type": "application/json"}, service="shadowed")
    for name, value in (("host.name", "record"), ("host.name_raw", "scope"), ("host.name_raw_2", "resource")):
        output = cluster.run_command("query", f'{{service="shadowed"}} | {name}="{value}"').stdout
        assert [json.loads(line)[name] for line in output.splitlines()] == [value]


def test_otlp_attribute_named_level_is_returned_beside_the_severity_text(cluster):
    record = {"severityText": "INFO", "attributes": [{"key": "level", "value": {"stringValue": "gold"}}]}
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]})
    cluster.send_request("POST", "/v1/logs", body, {"Content-Type": "application/json"}, service="two-levels")
    [line] = cluster.export_lines("two-levels")
    assert (line["level"], line["level_raw"], line.get("level_raw_raw")) == ("info", "INFO", "gold")


def test_document_keeps_its_line_breaks(cluster):
    for body in ('{\r\n "message": "a\r\nb \\"c\\"\n"\n}\n', "a\r\nb\n"):
        cluster.send_request("POST", "/breaks/_doc", body)
    assert list_values(cluster, "breaks") == ['a\r\nb "c"\n', "a\r\nb"]


def test_empty_alias_field_does_not_repeat_a_key(cluster):
    stream = {"stream": {"service_name": "aliased", "detected_level": "error"},
              "values": [[str(time.time_ns()), "text", {"detected_level": ""}]]}
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": [stream]}),
                         {"Content-Type": "application/json"})
    [line] = cluster.export_lines("aliased")
    assert (line["detected_level"], line["detected_level_extracted"]) == ("error", "")


@pytest.mark.parametrize(("stage", "expected"), [
    ("drop service_name", {"detected_level", "host"}), ("keep host", {"host"}),
    ("keep detected_level", {"detected_level"}), ("drop host", {"service_name", "detected_level"})])
def test_drop_and_keep_apply_to_an_empty_alias_field(cluster, stage, expected):
    event = {"service": stage, "level": "info", "message": "m", "service_name": "", "detected_level": "", "host": "h"}
    cluster.run_command("insert", stdin=json.dumps(event).encode())
    line = json.loads(cluster.run_command("query", f'{{service="{stage}"}} | {stage}').stdout)
    assert set(line) - {"timestamp", "service", "level", "message"} == expected


def test_bulk_request_to_an_index_with_a_slash_is_no_retry_of_its_prefix(cluster):
    for index in ("regional", "regional%2Feu"):
        cluster.send_request("POST", f"/{index}/_bulk", '{"create":{"_id":"1"}}\n{"message":"event"}\n')
    assert list_values(cluster, "regional") == list_values(cluster, "regional/eu") == ["event"]


@pytest.mark.parametrize(("service", "body"), [("array", b'[{"msg":"a"},{"msg":"\xe9"}]'),
                                               ("indented", b'{\n "msg":"a"\n}\n{\n "msg":"\xe9"\n}\n')])
def test_invalid_utf8_changes_only_its_own_byte(cluster, service, body):
    cluster.send_request("POST", "/api/v1/insert", body, service=service)
    assert list_values(cluster, service) == ["a", "\ufffd"]


def test_truncated_array_is_refused(cluster):
    body = b'[{"msg":"a"},{"msg":"b'
    assert b"truncated" in cluster.run_command("insert", stdin=body, expected_exit_code=2).stderr
    assert cluster.send_request("POST", "/api/v1/insert", body).status == 400


@pytest.mark.parametrize(("service", "first_line"), [("cut", '[{"a":1},{"a":2} (cut)'), ("open", '[{"a":1},'),
                                                     ("prefix", '[{"a":1}] done'), ("whole", '[{"a":1}]')])
def test_text_that_starts_like_an_array_is_unchanged(cluster, service, first_line):
    lines = [first_line, "second line, with a comma", "third line"]
    cluster.run_command("insert", "--service", service, stdin="\n".join(lines).encode())
    assert list_values(cluster, service) == lines


@pytest.mark.parametrize(("service", "element", "separator"), [
    ("quoted", '{"msg":"no file "a.txt" here"}', ","), ("inches", '{"msg":"a 5" disk","tags":[{"a":1},{"a":2}]}', ","),
    ("multiline", '{"msg":"a" "b"}', ",\n"), ("closing", '{"msg":"token "x" has a stray ]"}', ","),
    ("opening", '{"msg":"value "x" is not in [0, 5)"}', ",\n"), ("brace", '{"msg":"token "x" lacks {, or }}"}', ","),
    ("odd", '{"msg":"a 5" disk is \\u001b[31mfull"}', ","), ("embedded", '{"msg":"got [{"a":1},{"a":2}], twice"}', ","),
    ("unquoted", '{"msg":"got {"a":"b"}, twice"}', ","), ("bare", "oops bad", ","), ("bare-line", "oops bad", ",\n")])
def test_malformed_element_changes_only_its_own_row(cluster, service, element, separator):
    body = ("[" + separator.join(['{"msg":"a"}', '{"msg":"b"}', element, '{"msg":"c"}']) + "]\n").encode()
    summary = cluster.run_command("insert", "--json", "--service", service, stdin=body).stdout
    assert json.loads(summary)["warning_count"] == 1
    cluster.send_request("POST", "/api/v1/insert", body, service=service)
    assert [message.strip() for message in list_values(cluster, service)] == 2 * ["a", "b", element, "c"]


@pytest.mark.parametrize("element", ['{"msg":"a 5" disk {"}', '{"msg":"a\nb"}', '{"msg":"a"}{"msg":"b"}'])
@pytest.mark.parametrize(("following_count", "suffix"), [(1, ""), (1, "\r\n"), (100_000, "\n")])
def test_array_with_an_element_without_a_recognisable_end_is_refused(cluster, element, following_count, suffix):
    body = ('[{"msg":"a"},' + element + ',{"msg":"b"}' * following_count + "]" + suffix).encode()
    diagnostic = cluster.run_command("insert", "--service", "endless", stdin=body, expected_exit_code=2).stderr
    response = cluster.send_request("POST", "/api/v1/insert", body, service="endless")
    assert response.status == 400
    assert all(b"array has a syntax error on line 1" in message for message in (diagnostic, response.body))
    assert set(list_values(cluster, "endless")) <= {"a"}  # The command sends the elements before a distant fault.


@pytest.mark.parametrize("element", ["{}", "null", '{msg:"a"}'])
@pytest.mark.parametrize("separator", [",", ",\n"])
def test_first_element_need_not_be_an_event(cluster, element, separator):
    service = f"first-{len(element)}-{len(separator)}"
    body = ("[" + separator.join([element, '{"index":1}', '{"index":2}']) + "]").encode()
    cluster.run_command("insert", "--service", service, stdin=body)
    cluster.send_request("POST", "/api/v1/insert", body, service=service)
    assert list_values(cluster, service, "index") == 2 * [None, 1, 2]


@pytest.mark.parametrize("line", ['["app.access",1799000000,{"path":"/a"}]', '[request: {"id":1}]',
                                  '[12:00:01, INFO, {"id":1} done {"id":2}]'])
def test_lines_in_brackets_that_contain_an_object_are_unchanged(cluster, line):
    service, body = f"bracketed-{len(line)}", 2 * f"{line}\n".encode()
    cluster.run_command("insert", "--service", service, stdin=body)
    cluster.send_request("POST", "/api/v1/insert", body, service=service)
    assert list_values(cluster, service) == 4 * [line]


def test_empty_array_is_skipped_among_arrays_and_kept_in_text(cluster):
    for service, body, expected in (("pages", b'[]\n[{"msg":"a"},{"msg":"b"}]\n[ ]\n[{"msg":"c"}]\n[]\n', list("abc")),
                                    ("last-page", b'[{"msg":"a"}][{"msg":"b"}][]', list("ab")),
                                    ("empty-page", b"[]", []), ("empty-pages", b"[]\r\n[\n]\n", []),
                                    ("no-pages", b"[]\n[] text\n", ["[]", "[] text"])):
        cluster.run_command("insert", "--service", service, stdin=body)
        cluster.send_request("POST", "/api/v1/insert", body, service=service)
        assert list_values(cluster, service) == 2 * expected


def test_malformed_first_element_of_an_indented_array(cluster):
    text = json.dumps([{"msg": "a X b", "code": 1}, {"msg": "c"}], indent=1).replace("X", '"x"')
    cluster.run_command("insert", "--service", "indented-first", stdin=text.encode())
    assert [" ".join(message.split()) for message in list_values(cluster, "indented-first")] == [
        '{"msg": "a "x" b", "code": 1 }', "c"]


def test_explicit_retry_timeout_waits_for_a_node_that_has_never_answered(cluster):
    cluster.kill_processes("node-0")
    with cluster.start_command("insert", "--service", "early", "--retry-timeout", "24h", "--url",
                               cluster.list_urls()[0], stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            process.stdin.write(b"first\n")
            process.stdin.close()
            first_diagnostic = process.stderr.readline()  # It warns after 3 s of retries.
        finally:
            cluster.run_cluster_command("start", "node-0")
            cluster.wait_until_healthy()
        assert process.wait(TIMEOUT_SECONDS) == 0 and b"retrying" in first_diagnostic
    assert list_values(cluster, "early") == ["first"]


def test_line_that_starts_a_later_batch_is_text_whatever_it_resembles(cluster):
    lines = [b"first line of text", b"x^2 took 5 \xb5s", b"BZh91AY&SY upload", b"PK\x03\x04 upload", b"\xff\xfe text",
             b"\x1f\x8b\x08 dump", b'[{"id":1},{"id":2}]', b"last"]
    for service, batch_size in (("resembling", "1"), ("undivided", "1MiB")):
        cluster.run_command("insert", "--service", service, "--batch-size", batch_size, stdin=b"\n".join(lines))
    messages = list_values(cluster, "resembling")
    assert len(messages) == len(lines) and messages == list_values(cluster, "undivided")


def test_read_error_prints_a_key_if_an_earlier_batch_may_be_stored(cluster, tmp_path):
    (tmp_path / "old.xz").write_bytes(lzma.compress(b"old\n"))
    with run_tcp_proxy(cluster.list_urls()[0], transform_response=lambda chunk: b"") as url:
        result = cluster.run_command("insert", "--url", url, "--service", "unknown-outcome", "--retry-timeout", "1s",
                                     "-", tmp_path / "old.xz", stdin=b"event\n", expected_exit_code=None)
    key = find_key(result.stderr)
    cluster.run_command("insert", "--service", "unknown-outcome", "--idempotency-key", key, stdin=b"event\n")
    assert list_values(cluster, "unknown-outcome") == ["event"]


def test_response_that_a_proxy_truncates_is_retried(cluster):
    responses = [b'HTTP/1.1 200 OK\r\nContent-Length: 5\r\nConnection: close\r\n\r\n{"acc']

    def replace_first_response(chunk):
        return responses.pop() if responses else chunk

    with run_tcp_proxy(cluster.list_urls()[0], transform_response=replace_first_response) as url:
        cluster.run_command("insert", "--url", url, "--service", "truncated-response", stdin=b"event\n")
    assert not responses and list_values(cluster, "truncated-response") == ["event"]


def test_retry_after_the_deduplication_window_is_saved_instead_of_stored_again(tmp_path):
    flags = ["--deduplication-time", "1s", "--deduplication-blocks", "1", "--part-interval", "10ms"]
    with LocalCluster(tmp_path / "cluster", 16220, ["--shards", "1"], flags) as short_cluster:
        dropped_chunks = []

        def advance_window():
            end_time = time.monotonic() + 4
            while time.monotonic() < end_time:
                short_cluster.send_request("POST", "/api/v1/insert", b"filler").require_success()
                time.sleep(0.2)

        def drop_first_response(chunk):
            if dropped_chunks or not chunk.startswith(b"HTTP/1.1 200"):
                return chunk
            dropped_chunks.append(chunk)
            advance_window()
            return b""

        def insert_event(service, *arguments, expected_exit_code=6):
            return short_cluster.run_command("insert", "--service", service, "--save-directory", tmp_path / service,
                                             *arguments, stdin=b"event\n", expected_exit_code=expected_exit_code)

        url = short_cluster.list_urls()[0]
        insert_event("repeated", "--idempotency-key", "job", expected_exit_code=0)
        with run_tcp_proxy(url, transform_response=lambda chunk: b"") as proxy_url:
            failure = insert_event("resumed", "--url", proxy_url, "--retry-timeout", "1ms", expected_exit_code=3)
        with run_tcp_proxy(url, transform_response=drop_first_response) as proxy_url:
            insert_event("retried", "--url", proxy_url, "--retry-timeout", "24h")
        insert_event("resumed", "--idempotency-key", find_key(failure.stderr))
        insert_event("repeated", "--idempotency-key", "job", "--retry-age", "1m")
        for service in ("retried", "resumed", "repeated"):
            assert list_values(short_cluster, service) == ["event"]
            assert [path.read_text() for path in (tmp_path / service).iterdir()] == ["event\n"]


def test_batch_of_a_text_file_may_start_like_an_array(cluster):
    lines = ["job started, results:", "[", '{"id":1},', '{"id":2},', '{"id":3},', "job cancelled"]
    cluster.run_command("insert", "--service", "dump", "--batch-size", "22", stdin="\n".join(lines).encode())
    assert list_values(cluster, "dump") == lines


@pytest.mark.parametrize(("service", "separator"), [("concatenated", ""), ("comma-separated", ",\n")])
def test_indented_objects_need_no_newline_between_them(cluster, service, separator):
    text = separator.join(json.dumps({"message": message}, indent=2) for message in "ab")
    cluster.run_command("insert", "--service", service, stdin=text.encode())
    cluster.run_command("insert", "--service", service, "--batch-size", "10", stdin=text.encode())
    cluster.send_request("POST", "/api/v1/insert", text, service=service)
    assert list_values(cluster, service) == 3 * ["a", "b"]


def test_indented_object_after_text_stays_text_in_a_later_batch(cluster):
    lines = ["results: [", "  {", '    "id": 1', "  },", "  {", '    "id": 2', "  }", "]"]
    cluster.run_command("insert", "--service", "later-dump", "--batch-size", "11", stdin="\n".join(lines).encode())
    assert list_values(cluster, "later-dump") == lines


def test_indented_object_may_exceed_the_batch_size(cluster):
    text = json.dumps({"service": "wide", "message": "whole", "items": list(range(50))}, indent=2) + "\n"
    cluster.run_command("insert", "--batch-size", "100", stdin=2 * text.encode())
    assert list_values(cluster, "wide") == ["whole", "whole"]


def test_otlp_json_value_may_nest_32_maps(cluster):
    value = {"intValue": 1}
    for _ in range(32):
        value = {"kvlistValue": {"values": [{"key": "k", "value": value}]}}
    record = {"body": {"stringValue": "deep"}, "attributes": [{"key": "k", "value": value}]}
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]})
    cluster.send_request("POST", "/v1/logs", body, {"Content-Type": "application/json"}, service="nested")
    assert list_values(cluster, "nested") == ["deep"]


def encode_protobuf_field(number, content):
    size, header = len(content), [number << 3 | 2]
    while size > 127:
        header.append(size & 127 | 128)
        size >>= 7
    return bytes([*header, size]) + content


@pytest.mark.parametrize("encoding", ["json", "x-protobuf"])
@pytest.mark.parametrize("depth", [33, 5000])
def test_deeper_otlp_value_is_kept_as_a_string(cluster, encoding, depth):
    def nest_arrays(count):
        if encoding == "json":
            return '{"arrayValue":{"values":[' * count + '{"stringValue":"a}\\n"}' + "]}}" * count
        value = encode_protobuf_field(1, b"leaf")
        for _ in range(count):
            value = encode_protobuf_field(5, encode_protobuf_field(1, value))
        return value

    if encoding == "json":
        body = '{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":%s},{"body":{"stringValue":"b\\tc"}}]}]}]}'
        body %= nest_arrays(depth)
        expected_text = nest_arrays(depth - 32).removeprefix('{"arrayValue":')[:-1]
    else:
        records = b"".join(encode_protobuf_field(2, encode_protobuf_field(5, value))
                           for value in (nest_arrays(depth), encode_protobuf_field(1, b"b\tc")))
        body = encode_protobuf_field(1, encode_protobuf_field(2, records))
        expected_text = base64.b64encode(nest_arrays(depth - 32)).decode()
    service = f"nested-{encoding}-{depth}"
    cluster.send_request("POST", "/v1/logs", body, {"Content-Type": f"application/{encoding}"}, service=service)
    assert list_values(cluster, service) == ["[" * 32 + json.dumps(expected_text) + "]" * 32, "b\tc"]


def test_response_with_many_warnings_is_small(cluster):
    body = cluster.send_request("POST", "/api/v1/insert", '{"timestamp":"soon"}\n' * 200).body
    result = json.loads(body)
    assert len(body) < 3000 and len(result["warnings"]) + result["omitted_warnings"] == 200


def test_large_bulk_response_is_streamed(cluster):
    indexes = [f"index-{number // 3}" for number in range(5000)]
    connection = cluster.open_connection()
    connection.request("POST", "/_bulk", "".join(json.dumps({"delete": {"_index": name}}) + "\n" for name in indexes))
    response = connection.getresponse()
    assert response.getheader("Transfer-Encoding") == "chunked"
    assert [item["delete"]["_index"] for item in json.load(response)["items"]] == indexes
    connection.close()


def test_field_that_equals_the_service_is_returned(cluster):
    cluster.run_command("insert", stdin=b'{"service":"same","service_name":"same","message":"a"}')
    cluster.run_command("insert", stdin=b'{"service":"same","service_name":"","message":"a"}')
    assert list_values(cluster, "same", "service_name") == ["same", ""]


def test_document_id_may_contain_slashes(cluster):
    assert cluster.send_request("PUT", "/slashed/_doc/a%2Fb%2f", "{}").status == 201
    assert list_values(cluster, "slashed", "_id") == ["a/b/"]


@pytest.mark.parametrize(("service", "suffix"), [("unread", b""), ("partial", b"sec")])
def test_signal_fails_the_command_if_input_remains(cluster, tmp_path, service, suffix):
    (tmp_path / "next.log").write_text("next\n")
    with cluster.start_command("insert", "--service", service, "-", tmp_path / "next.log", stdin=subprocess.PIPE,
                               bufsize=0) as process:
        process.stdin.write(b"first\n" + suffix)
        wait_until(lambda: cluster.export_lines(service), "the first line is stored")
        process.send_signal(signal.SIGTERM)
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert list_values(cluster, service) == ["first"]


def test_signal_fails_the_command_if_its_pipe_stays_open(cluster):
    with cluster.start_command("insert", "--service", "open-pipe", "--stop-timeout", "10ms", stdin=subprocess.PIPE,
                               stderr=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"first\n")
        wait_until(lambda: cluster.export_lines("open-pipe"), "the first line is stored")
        process.send_signal(signal.SIGTERM)
        assert process.wait(TIMEOUT_SECONDS) == 1
        key = find_key(process.stderr.read())
    cluster.run_command("insert", "--service", "open-pipe", "--idempotency-key", key, stdin=b"first\nsecond\n")
    assert list_values(cluster, "open-pipe") == ["first", "second"]


def test_lines_that_a_producer_logs_after_the_signal_are_stored(cluster):
    with cluster.start_command("insert", "--service", "draining", "--stop-timeout", "1h", stdin=subprocess.PIPE,
                               bufsize=0) as process:
        process.stdin.write(b"started\n")
        wait_until(lambda: cluster.export_lines("draining"), "the first line is stored")
        process.send_signal(signal.SIGTERM)
        time.sleep(0.5)
        process.communicate(b"stopped\n", TIMEOUT_SECONDS)
    assert (process.returncode, list_values(cluster, "draining")) == (0, ["started", "stopped"])


def test_signal_just_after_the_end_of_a_pipe_withholds_half_a_line(cluster):
    with cluster.start_command("insert", "--service", "halved", stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"first\nsec")
        wait_until(lambda: cluster.export_lines("halved"), "the first line is stored")
        # Both events are pending when the process continues, as after Ctrl-C on a pipeline.
        process.send_signal(signal.SIGSTOP)
        process.stdin.close()
        process.send_signal(signal.SIGINT)
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert list_values(cluster, "halved") == ["first"]


def test_printed_key_resumes_inputs_that_have_grown(cluster, tmp_path):
    paths = [tmp_path / "live.log", tmp_path / "copied.gz"]
    archive = gzip.compress(make_lines("grown", 5000, 20))
    paths[0].write_bytes(make_lines("grown", 10))
    paths[1].write_bytes(archive[:len(archive) // 2])
    diagnostic = cluster.run_command("insert", *paths, expected_exit_code=2).stderr.decode()
    key = re.search(r"--idempotency-key (\S+)", diagnostic)
    paths[0].write_bytes(paths[0].read_bytes() + make_lines("grown", 10, 10))
    paths[1].write_bytes(archive)
    cluster.run_command("insert", *paths, "--idempotency-key", key[1])
    assert sorted(list_values(cluster, "grown", "index")) == list(range(5020))


def test_printed_key_resumes_a_pipe_after_many_flushes(cluster, tmp_path):
    lines = [b'{"service":"often","ts":%d,"index":%d}\n' % (time.time(), index) for index in range(230)]
    requests = threading.Semaphore(0)

    def count_request(chunk):
        if chunk.endswith(b"}\n"):
            requests.release()
        return chunk

    (tmp_path / "broken.gz").write_bytes(gzip.compress(b"line\n")[:12])
    with (run_tcp_proxy(cluster.list_urls()[0], transform_request=count_request) as url,
          cluster.start_command("insert", "--url", url, "--flush-interval", "10ms", "--concurrency", "64", "-",
                                tmp_path / "broken.gz", stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                                bufsize=0) as process):
        for line in lines[:220]:
            process.stdin.write(line)
            assert requests.acquire(timeout=TIMEOUT_SECONDS)
        key = find_key(process.communicate(timeout=TIMEOUT_SECONDS)[1])
    refusal = cluster.run_command("insert", "--idempotency-key", key, stdin=b"".join(lines[:40]), expected_exit_code=2)
    assert b"is shorter" in refusal.stderr
    cluster.run_command("insert", "--idempotency-key", key, stdin=b"".join(lines),
                        XDG_STATE_HOME=str(tmp_path))
    assert sorted(list_values(cluster, "often", "index")) == list(range(230))


def test_key_for_many_files_is_kept_in_a_file(cluster, tmp_path):
    paths = [tmp_path / f"{index}.log" for index in range(101)]
    for index, path in enumerate(paths):
        path.write_text(json.dumps({"service": "many-files", "ts": time.time(), "index": index}))
    content = paths[-1].read_bytes()
    paths[-1].write_bytes(lzma.compress(content))
    key = find_key(cluster.run_command("insert", "--concurrency", "64", *paths, expected_exit_code=2).stderr)
    paths[-1].write_bytes(content)
    refusal = cluster.run_command("insert", "--idempotency-key", key, *paths, expected_exit_code=2,
                                  XDG_STATE_HOME=str(tmp_path))
    assert b"cannot read" in refusal.stderr
    cluster.run_command("insert", "--idempotency-key", key, *paths)
    assert sorted(list_values(cluster, "many-files", "index")) == list(range(101))


def test_runs_for_two_services_under_one_key_are_independent(cluster):
    for service, content in (("longer-run", b"a\nb\n"), ("shorter-run", b"a\n")):
        cluster.run_command("insert", "--idempotency-key", "two services", "--service", service, "--flush-interval",
                            "1h", stdin=content)
    assert list_values(cluster, "shorter-run") == ["a"]


def test_resumed_run_stores_a_flushed_block_of_text_once(cluster, tmp_path):
    arguments = ("insert", "--service", "braces", "--batch-size", "20")
    lines = ["first line", "{", "  a: 1", "  b: 2", "}"]
    text = "\n".join(lines).encode()
    (tmp_path / "broken.gz").write_bytes(gzip.compress(b"line\n")[:12])
    with cluster.start_command(*arguments, "-", tmp_path / "broken.gz", stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                               bufsize=0) as process:
        process.stdin.write(text[:-2])
        try:
            wait_until(lambda: len(cluster.export_lines("braces")) == 3, "the complete lines are stored")
        finally:
            diagnostic = process.communicate(text[-2:], TIMEOUT_SECONDS)[1]
    key = find_key(diagnostic)
    cluster.run_command(*arguments, "--idempotency-key", key, stdin=text)
    assert list_values(cluster, "braces") == lines


def test_runs_on_two_machines_with_one_key_store_a_paused_pipe_once(cluster, tmp_path):
    chunks = [make_lines("moved", 3, first_index) for first_index in (0, 3)]
    with cluster.start_command("insert", "--idempotency-key", "moved", stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                               bufsize=0) as process:
        process.stdin.write(chunks[0])
        assert b"omit the key for a live pipe" in process.stderr.readline()
        process.communicate(chunks[1], TIMEOUT_SECONDS)
    assert process.returncode == 0
    cluster.run_command("insert", "--idempotency-key", "moved", stdin=b"".join(chunks), XDG_STATE_HOME=str(tmp_path))
    assert list_values(cluster, "moved", "index") == list(range(6))


def test_interrupted_run_under_a_key_saves_its_last_lines_and_can_be_repeated(cluster, tmp_path):
    arguments = ["insert", "--service", "repeated", "--idempotency-key", "repeated", "--batch-size", "9",
                 "--save-directory", tmp_path]
    with cluster.start_command(*arguments, stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"one\ntwo\nthree\n")
        wait_until(lambda: cluster.export_lines("repeated"), "the first batch is stored")
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=TIMEOUT_SECONDS)
    assert (process.returncode, [path.read_text() for path in tmp_path.iterdir()]) == (1, ["three\n"])
    cluster.run_command(*arguments, stdin=b"one\ntwo\nthree\n4\n")
    assert list_values(cluster, "repeated") == ["one", "two", "three", "4"]


def test_pause_after_an_array_gives_the_rows_of_a_file(cluster):
    lines = ['[{"msg":"a"},{"msg":"b"}]', "text"]
    with cluster.start_command("insert", "--service", "undecided", stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                               bufsize=0) as process:
        process.stdin.write(f"{lines[0]}\n".encode())
        assert b"--format json" in process.stderr.readline()
        process.communicate(b"text\n", TIMEOUT_SECONDS)
    assert (process.returncode, list_values(cluster, "undecided")) == (0, lines)


def test_second_run_stores_no_fragment_of_a_refused_pipe(cluster):
    arguments = ["insert", "--service", "fragment", "--idempotency-key", "fragment"]
    refusal = cluster.run_command(*arguments, "--retry-timeout", "1ms", stdin=b"first\npaid 1", expected_exit_code=3,
                                  WINTRAIL_URL="http://127.0.0.1:16219")
    assert b"was not stored" in refusal.stderr
    cluster.run_command(*arguments, stdin=b"first\npaid 1000\n")
    assert list_values(cluster, "fragment") == ["first", "paid 1000"]


@pytest.mark.parametrize("code", ["retry_too_old", "retry_incomplete"])
def test_batch_that_gets_409_is_saved_and_the_next_is_sent(cluster, tmp_path, code):
    body = json.dumps({"error": {"code": code, "message": "late"}, "outcome": "unknown"}).encode()
    responses = [b"HTTP/1.1 409 Conflict\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s" % (len(body), body)]
    with run_tcp_proxy(cluster.list_urls()[0],
                       transform_response=lambda chunk: responses.pop() if responses else chunk) as url:
        result = cluster.run_command("insert", "--url", url, "--service", code, "--batch-size", "1", "--save-directory",
                                     tmp_path / "saved", stdin=b"first\nsecond\n", expected_exit_code=6)
    [path] = (tmp_path / "saved").iterdir()
    assert path.read_text() == "first\n" and str(path) in result.stderr.decode()
    assert list_values(cluster, code) == ["first", "second"]


def test_lines_without_a_timestamp_keep_their_order(cluster):
    messages = [f"{index} {'x' * 500}" for index in range(40_000)]
    lines = [json.dumps({"message": message}) if index % 10 == 0 else message for index, message in enumerate(messages)]
    cluster.run_command("insert", "--service", "ordered", "--batch-size", "1MB", stdin="\n".join(lines).encode())
    assert list_values(cluster, "ordered") == messages


def test_irregular_array_needs_only_the_shards_of_its_events(tmp_path):
    def find_shard(service):
        response = cluster.send_request("POST", "/api/v1/insert", "probe", service=service)
        return int(*response.parse_json()["positions"])

    def insert_array(message):
        body = b'[{"service":"%s","msg":"%s"}]' % (service.encode(), message)
        return cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": "1"},
                                    name=min(event_nodes - set(killed_nodes))).status

    with LocalCluster(tmp_path, 16240, ["--nodes", "6", "--shards", "2", "--shards-per-group", "1"]) as cluster:
        text_shard = find_shard("unknown_service")
        service = next(name for index in range(50) if find_shard(name := f"service-{index}") != text_shard)
        placements = [set(shard["placement"]) for shard in cluster.get_status()["shards"]]
        event_nodes = placements[1 - text_shard]
        killed_nodes = next(pair for pair in itertools.combinations(placements[text_shard], 2)
                            if len(event_nodes - set(pair)) >= 2)
        cluster.kill_processes(*killed_nodes)
        wait_until(lambda: insert_array(b"regular") == 200, "the shard of the events takes inserts")
        assert insert_array(b"\xe9") == 200
