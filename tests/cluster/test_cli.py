"""The client commands against a running cluster."""

import gzip
import json
import os
import pty
import re
import signal
import socket
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, make_lines, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cli"), 10100) as running_cluster:
        yield running_cluster


def list_indexes(lines):
    return sorted(line["index"] for line in lines)


def run_on_terminal(cluster, *arguments):
    controller, terminal = pty.openpty()
    process = cluster.start_command(*arguments, stdout=terminal)
    assert process.wait(TIMEOUT_SECONDS) == 0
    os.set_blocking(controller, False)
    output = os.read(controller, 65536)
    os.close(terminal)
    os.close(controller)
    return output


def test_inserts_plain_and_compressed_files_in_many_batches(cluster, tmp_path):
    (tmp_path / "a.ndjson").write_bytes(b"\xef\xbb\xbf" + make_lines("files", 20_000).replace(b"\n", b"\r\n"))
    (tmp_path / "b.gz").write_bytes(gzip.compress(make_lines("files", 25_000, 20_000)[:-1]))
    result = cluster.run_command("insert", "--batch-size", "200kB", tmp_path / "a.ndjson", tmp_path / "b.gz")
    assert result.stdout.startswith(b"Inserted 45,000 lines") and result.stderr == b""
    assert list_indexes(cluster.export_lines("files")) == list(range(45_000))


def test_repeated_insert_is_stored_again_unless_it_has_the_same_key(cluster):
    for _ in range(2):
        cluster.run_command("insert", stdin=make_lines("repeated", 3))
        result = cluster.run_command("insert", "--json", "--idempotency-key", "job 7", stdin=make_lines("keyed", 3))
    assert json.loads(result.stdout)["deduplicated"] == 3
    assert list_indexes(cluster.export_lines("repeated")) == [0, 0, 1, 1, 2, 2]
    assert list_indexes(cluster.export_lines("keyed")) == [0, 1, 2]


def test_warning_names_the_line_of_the_file(cluster, tmp_path):
    path = tmp_path / "broken.ndjson"
    path.write_bytes(make_lines("warned", 50) + b"\n\n" + b'{"service": broken\n' + make_lines("warned", 5))
    result = cluster.run_command("insert", "--batch-size", "1kB", "--service", "warned", path)
    assert f"{path}:53: warning".encode() in result.stderr
    assert len(cluster.export_lines("warned")) == 56


def test_plain_text_keeps_its_order_and_has_context(cluster):
    messages = [f"step {index}" for index in range(300)]
    text = "\n".join(messages).encode()
    result = cluster.run_command("insert", "--service", "text", "--batch-size", "1kB", stdin=text)
    assert result.stderr == b""
    assert [line["message"] for line in cluster.export_lines("text")] == messages
    output = cluster.run_command("query", '{service="text"} |~ "step (7|9|200)$"', "-C", 1, "-o", "raw").stdout
    assert output.decode().splitlines() == messages[6:11] + ["--"] + messages[199:202]
    assert cluster.run_command("query", '{service="text"}', "--word", "20", "-o", "raw").stdout == b"step 20\n"


def test_word_is_found_in_the_message_and_in_any_field(cluster):
    word = "4bf92f3577b34da6"
    lines = [{"message": f"trace {word}"}, {"message": "nested", "span": {"parent": f"00-{word}-01"}},
             {"trace_id": word}, {"message": "longer word", "trace_id": f"{word}0"}]
    cluster.run_command("insert", "--service", "words", stdin="\n".join(map(json.dumps, lines)).encode())
    output = cluster.run_command("query", "--word", word, "--forward", "-o", "raw").stdout
    assert output.decode().splitlines() == [f"trace {word}", "nested", f'{{"trace_id":"{word}"}}']


def test_slow_pipe_is_stored_before_it_ends_and_tail_follows_across_a_node_failure(cluster, tmp_path):
    output_path = tmp_path / "tail.ndjson"
    cluster.run_command("insert", stdin=make_lines("piped", 1))
    with open(output_path, "wb") as output:
        tail = cluster.start_command("tail", '{service="piped"}', stdout=output)
    insert = cluster.start_command("insert", "--quiet", stdin=subprocess.PIPE, bufsize=0)
    try:
        for index in range(1, 7):
            wait_until(lambda: output_path.read_bytes().count(b"\n") >= index, f"tail prints {index} lines")
            insert.stdin.write(make_lines("piped", 1, index))
            if index == 3:
                cluster.kill_processes("node-0")
        wait_until(lambda: output_path.read_bytes().count(b"\n") >= 7, "tail prints every line")
        insert.send_signal(signal.SIGINT)
        assert insert.wait(TIMEOUT_SECONDS) == 1  # The pipe is still open.
        assert [json.loads(line)["index"] for line in output_path.read_text().splitlines()] == list(range(7))
        assert list_indexes(cluster.export_lines("piped")) == list(range(7))

        status = cluster.run_command("status", expected_exit_code=5).stdout
        assert status.startswith(b"DEGRADED  2/3 nodes up") and b"Unreachable nodes: node-0" in status
    finally:
        for process in (tail, insert):
            process.kill()
            process.communicate()
        cluster.run_cluster_command("start", "node-0")
        cluster.wait_until_healthy()


def test_frozen_first_node_fails_over_without_duplicates(cluster):
    cluster.send_signal(signal.SIGSTOP, "node-0")
    try:
        cluster.run_command("insert", stdin=make_lines("frozen", 100))
    finally:
        cluster.send_signal(signal.SIGCONT, "node-0")
    cluster.wait_until_healthy()
    assert list_indexes(cluster.export_lines("frozen")) == list(range(100))


def test_query_prints_exact_json_in_a_pipe_and_inert_coloured_text_on_a_terminal(cluster):
    line = rb'{"service":"styled","level":"error","message":"\u001b]0;title\u0007","id":18446744073709551615,"f":1.50}'
    cluster.run_command("insert", stdin=line)
    assert b'"id":18446744073709551615,"f":1.50' in cluster.run_command("query", '{service="styled"}').stdout
    output = run_on_terminal(cluster, "query", '{service="styled"}')
    assert b"\x1b[31mERROR" in output and rb"\u001b]0;title\u0007" in output
    assert b"\x1b" not in re.sub(rb"\x1b\[\d+m", b"", output)


def test_since_limit_and_metric_queries(cluster):
    now = time.time()
    lines = [{"service": "aged", "timestamp": now - age, "message": str(age)} for age in (10, 1200, 7200)]
    cluster.run_command("insert", stdin="\n".join(map(json.dumps, lines)).encode())

    def query_messages(*flags):
        return cluster.run_command("query", '{service="aged"}', "-o", "raw", *flags).stdout.split()

    assert query_messages() == [b"10", b"1200"]
    assert query_messages("--since", "10m") == [b"10"]
    assert query_messages("--since", "1d", "--until", "10m", "--forward") == [b"7200", b"1200"]
    assert b"--all" in cluster.run_command("query", '{service="aged"}', "--limit", 1).stderr
    series = json.loads(cluster.run_command("query", 'sum by (service) (count_over_time({service="aged"}[3h]))').stdout)
    assert series["labels"] == {"service": "aged"} and series["values"][0][1] == 3


def test_a_search_without_an_end_shows_lines_from_a_clock_that_is_slightly_ahead(cluster):
    lines = [{"service": "ahead", "timestamp": time.time() + lead, "message": str(lead)} for lead in (4, 3600)]
    cluster.run_command("insert", stdin="\n".join(map(json.dumps, lines)).encode())
    assert cluster.run_command("query", '{service="ahead"}', "-o", "raw").stdout.split() == [b"4"]


def test_pausing_merges_reaches_every_node_before_it_returns(cluster):
    for operation, expected_value in (("pause", 1), ("resume", 0)):
        cluster.run_command("admin", "merges", operation)
        for index in range(3):
            assert cluster.read_metric("wintrail_merges_paused", f"node-{index}") == expected_value


@pytest.mark.parametrize("arguments, expected_message", [
    (["query", "{service="], b"line 1, column 10"),
    (["query", "--since", "15"], b"such as 15m"),
    (["insert", "missing.ndjson"], b"cannot open missing.ndjson"),
    (["admin", "drain", "node-9"], b"node-9"),
    (["admin", "drain", "node-1"], b"add a node first"),
    (["qeury"], b'unexpected argument "qeury"'),
])
def test_usage_error_exits_with_2_and_names_the_cause(cluster, arguments, expected_message):
    assert expected_message in cluster.run_command(*arguments, expected_exit_code=2).stderr


def test_unreachable_cluster_exits_with_3(cluster):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        url = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        result = cluster.run_command("insert", "--url", url, stdin=b"text\n", expected_exit_code=3)
    assert b"was not stored" in result.stderr and b"WINTRAIL_URL" in result.stderr


def test_refusal_of_a_node_is_reported_although_a_later_url_is_unreachable(cluster):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        urls = f"{cluster.list_urls()[0]},127.0.0.1:{unused_socket.getsockname()[1]}"
        result = cluster.run_command("query", "--url", urls, "--min-positions", "0:999999", expected_exit_code=3)
    assert b"requested position 999999" in result.stderr.splitlines()[-1]


def test_signal_stores_the_lines_of_an_open_pipe_before_the_flush_interval(cluster):
    with cluster.start_command("insert", "--flush-interval", "1h", stdin=subprocess.PIPE) as process:
        try:
            # More than a pipe holds, so the write ends only once the command is reading.
            process.stdin.write(make_lines("signalled", 5000) + b"\n" * 2_000_000)
            process.stdin.flush()
            process.send_signal(signal.SIGTERM)
            assert process.wait(TIMEOUT_SECONDS) == 1  # The pipe is still open.
        finally:
            process.kill()
    assert list_indexes(cluster.export_lines("signalled")) == list(range(5000))


def test_flag_with_an_empty_value_is_refused(cluster, tmp_path):
    (tmp_path / "a.ndjson").write_bytes(make_lines("empty-flag", 3))
    for arguments in (["insert", "--service=", tmp_path / "a.ndjson"],
                      ["insert", "--idempotency-key", "", tmp_path / "a.ndjson"],
                      ["admin", "delete", '{service="empty-flag"}', "--tenant=", "--dry-run", "--yes"],
                      ["admin", "verify-backup", tmp_path, "--backup", ""],
                      ["cluster", "init", "--config-dir", tmp_path / "config", "--hosts", "a,b,c",
                       "--restore-from", tmp_path, "--restore-backup", ""],
                      ["node", "--token-file="], ["node", "--token-file", ""]):
        assert b"has an empty value" in cluster.run_command(*arguments, expected_exit_code=2).stderr
    assert cluster.export_lines("empty-flag") == []
    cluster.run_command("query", "{}", "--word", "--password=")


def test_commands_for_all_tenants_refuse_a_tenant(cluster, tmp_path):
    for arguments in (["admin", "set-tiering", "file:///objects", "--tenant", "staging"],
                      ["--tenant", "staging", "admin", "backup", tmp_path]):
        assert b"all tenants" in cluster.run_command(*arguments, expected_exit_code=2).stderr
    result = cluster.run_command("admin", "set-retention", "7d", "--yes", expected_exit_code=2,
                                 WINTRAIL_TENANT="staging")
    assert b"all tenants" in result.stderr


@pytest.mark.parametrize("command", ["query", "tail"])
def test_bare_text_suggests_the_word_flag(cluster, command):
    assert b"--word 'db down'" in cluster.run_command(command, "db down", expected_exit_code=2).stderr
