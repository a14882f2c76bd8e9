"""A client's exit code or status tells the truth about its lines."""

import gzip
import json
import lzma
import os
import re
import select
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
from known_bugs import expect_known_bug, known_bug
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, wait_until
from tcp_proxy import run_tcp_proxy

CONFLICT_BODY = json.dumps({"error": {"code": "retry_too_old", "message": "late"}, "outcome": "unknown"}).encode()
CONFLICT = b"HTTP/1.1 409 Conflict\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s" % (len(CONFLICT_BODY),
                                                                                            CONFLICT_BODY)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("outcomes"), 16280) as running_cluster:
        yield running_cluster


def test_equal_batches_are_saved_apart_and_a_resumed_run_reports_them(cluster, tmp_path):
    (tmp_path / "old").write_bytes(lzma.compress(b"old\n"))
    arguments = ["insert", "--service", "saved", "--batch-size", "1", "--save-directory", tmp_path / "saved", "-",
                 tmp_path / "old"]
    with run_tcp_proxy(cluster.list_urls()[0], transform_response=lambda chunk: CONFLICT) as url:
        failure = cluster.run_command(*arguments, "--url", url, stdin=b"same\n" * 3, expected_exit_code=2)
    assert [path.read_text() for path in (tmp_path / "saved").iterdir()] == ["same\n"] * 3
    (tmp_path / "old").write_bytes(b"old\n")
    key = re.search(r"with --idempotency-key (.+)", failure.stderr.decode())[1]
    result = cluster.run_command(*arguments, "--idempotency-key", key, stdin=b"same\n" * 3, expected_exit_code=6)
    assert b"has saved 3 lines" in result.stderr and b"earlier run stored" not in result.stdout


def test_oversized_line_of_a_pipe_is_saved_and_later_lines_are_stored(cluster, tmp_path):
    long_line = b"x" * (65 << 20) + b"\n"
    cluster.run_command("insert", "--service", "oversized", "--save-directory", tmp_path,
                        stdin=b"first\n" + long_line + b"last\n", expected_exit_code=6)
    assert [line["message"] for line in cluster.export_lines("oversized")] == ["first", "last"]
    [path] = tmp_path.iterdir()
    assert path.read_bytes() == long_line
    path.unlink()


def test_put_of_an_index_accepts_only_its_definition(cluster):
    definition = b'{"settings":{"number_of_shards":1},"aliases":{"logs":{}}}'
    for body in (b"", b"{}", definition, gzip.compress(definition)):
        assert cluster.send_request("PUT", "/logs-1", body).status == 200
    for body in (b"a line\n", b'{"message":"a"}\n', b"{}\n{}\n", gzip.compress(b"a line\n")):
        response = cluster.send_request("PUT", "/app.log", body)
        assert response.status == 400 and b"/api/v1/insert" in response.body
    assert cluster.send_request("POST", "/logs-1/_refresh").status == 200


def test_insert_without_a_length_is_refused(cluster):
    address = urlsplit(cluster.list_urls()[0])
    with socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"POST /api/v1/insert HTTP/1.0\r\n\r\na line\n")
        assert connection.makefile("rb").readline().split()[1] == b"400"


def test_closed_standard_input_is_an_error(cluster):
    with cluster.start_command("insert", preexec_fn=lambda: os.close(0), stderr=subprocess.PIPE) as process:
        try:
            assert b"cannot read standard input" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
        finally:
            process.kill()
    assert process.returncode == 2


def test_export_waits_for_a_non_blocking_pipe(cluster):
    cluster.run_command("insert", stdin=make_lines("piped", 20_000))
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with (open(read_end, "rb") as output,
          cluster.start_command("query", '{service="piped"}', "--all", stdout=write_end) as process):
        wait_until(lambda: not select.select([], [write_end], [], 0)[1], "the pipe is full")
        os.close(write_end)
        assert len(output.readlines()) == 20_000
    assert process.returncode == 0


def test_pipeline_without_a_selector_gets_a_hint(cluster):
    assert b"'{} |= \"timeout\"'" in cluster.run_command("query", '|= "timeout"', expected_exit_code=2).stderr


@known_bug("each byte that is invalid in UTF-8 is stored as U+FFFD")
def test_lines_in_a_legacy_encoding_stay_distinct(cluster):
    cluster.run_command("insert", "--service", "latin", stdin="caf\xe9\ncaf\xe8\n".encode("latin-1"))
    first_line, second_line = (line | {"timestamp": None} for line in cluster.export_lines("latin"))
    with expect_known_bug():
        assert first_line != second_line
