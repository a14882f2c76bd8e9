"""docs/shippers/rsyslog_insert.py without rsyslog, and mostly with a shell script in place of `wintrail insert`."""

import fcntl
import re
import subprocess
import sys
import threading
import time

import pytest
from failover_proxy import run_proxy
from local_cluster import TIMEOUT_SECONDS, WINTRAIL, LocalCluster, wait_until
from shipper_support import BASE_PORT, RSYSLOG_PROGRAM, is_line_queued


def start_rsyslog_program(directory, script):
    """In place of `wintrail insert`, it runs the shell `script`, whose $1 is the key."""
    command = [sys.executable, RSYSLOG_PROGRAM, directory / "spool", "sh", "-c", script]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)


def test_rsyslog_program_repeats_the_batch_of_a_killed_one_under_its_key(tmp_path):
    with start_rsyslog_program(tmp_path, "echo $1 $(cat) >&2; sleep 60 2>&- <&-; echo outlived >&2") as program:
        program.stdin.write(b"first\n")
        first_batch = program.stderr.readline()
        program.stdin.write(b"second\n")  # It keeps taking lines, so that rsyslog's queue does not fill.
        assert [program.stdout.readline() for _ in range(3)] == 3 * [b"OK\n"]
        program.kill()
        assert program.stderr.read() == b""
    for path in tmp_path.glob("spool/*.ndjson"):
        with path.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # The killed processes have released it.
    with max(tmp_path.glob("spool/*.ndjson")).open("ab") as file:
        file.write(b"partly writ")
    with start_rsyslog_program(tmp_path, "echo $1 $(cat) >&2") as program:
        batches = program.communicate(timeout=TIMEOUT_SECONDS)[1].splitlines(keepends=True)
    assert batches[0] == first_batch and [batch.split()[1:] for batch in batches] == [[b"first"], [b"second"]]
    assert len({batch.split()[0] for batch in batches}) == 2


def test_no_insert_outlives_rsyslog_by_more_than_the_stop_timeouts(tmp_path):
    with start_rsyslog_program(tmp_path, "echo started >&2; sleep 60 2>&- <&-; echo outlived >&2") as program:
        program.stdin.write(b"line\n")
        assert program.stderr.readline() == b"started\n"
        program.stdin.close()
        assert program.stderr.read() == b""


def test_large_spool_leaves_a_reserve_until_rsyslog_stops(tmp_path):
    (tmp_path / "spool").mkdir()
    with (tmp_path / "spool/0.ndjson").open("wb") as backlog:
        backlog.truncate(100 << 20)
        fcntl.flock(backlog, fcntl.LOCK_EX)
        code = ("import runpy, shutil; shutil.disk_usage = lambda path: shutil._ntuple_diskusage(0, 0, 300 << 20);"
                f"runpy.run_path('{RSYSLOG_PROGRAM}', {{}}, '__main__')")
        with subprocess.Popen([sys.executable, "-c", code, tmp_path / "spool", "sh", "-c", "cat >&2"], bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as program:
            program.stdin.write(b"line\n")
            assert b"reserve" in program.stderr.readline()
            program.terminate()
            assert program.communicate(timeout=TIMEOUT_SECONDS)[1].endswith(b"line\n")


def test_small_spool_uses_all_free_space_and_continues_on_a_full_disk(tmp_path):
    """A limit of 16 bytes for each file stands for the disk, of which little is reported free."""
    code = (f"import resource, runpy, shutil; shutil.disk_usage = lambda path: shutil._ntuple_diskusage(16, 0, 16);"
            f"resource.setrlimit(resource.RLIMIT_FSIZE, (16, 16));"
            f"runpy.run_path('{RSYSLOG_PROGRAM}', {{}}, '__main__')")
    script = f"echo sending >&2; until [ -e {tmp_path}/healthy ]; do sleep 0.1; done; cat >&2"
    with subprocess.Popen([sys.executable, "-c", code, tmp_path / "spool", "sh", "-c", script], stdin=subprocess.PIPE,
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, bufsize=0) as program:
        try:
            program.stdin.write(b"line 0\n")
            assert program.stderr.readline() == b"sending\n"
            program.stdin.write(b"line 1\nline 2\nline 3\n")
            assert b"is full" in program.stderr.readline() and is_line_queued(tmp_path, 2)
        finally:
            (tmp_path / "healthy").touch()
        output = program.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert sorted(re.findall(rb"(?m)^li.*", output)) == [b"line %d" % index for index in range(4)]


def make_identified_line(number):
    return b'{"uuid":"%032X", "message":"event"}\n' % number


def test_rsyslog_program_stores_a_line_once_if_its_confirmation_is_lost(tmp_path):
    with start_rsyslog_program(tmp_path, "false") as program:
        assert program.stdout.readline() == b"OK\n"
        program.stdout.close()
        program.stdin.write(make_identified_line(1))
        assert program.wait(TIMEOUT_SECONDS) != 0
    with start_rsyslog_program(tmp_path, "cat >&2") as program:
        confirmations, lines = program.communicate(make_identified_line(1) + make_identified_line(2), TIMEOUT_SECONDS)
    assert (confirmations, lines) == (3 * b"OK\n", 2 * b'{"message":"event"}\n')


@pytest.mark.parametrize(("first_line", "second_line", "expected_count"), [
    (make_identified_line(1), make_identified_line(1), 1), (make_identified_line(1), make_identified_line(2), 2),
    (b'{"message":"event"}\n', b'{"message":"event"}\n', 2)], ids=["same_id", "other_id", "no_id"])
def test_rsyslog_program_recognises_a_line_whose_file_is_sent(tmp_path, first_line, second_line, expected_count):
    output = b""
    for line in (first_line, second_line):
        with start_rsyslog_program(tmp_path, "cat >&2") as program:
            output += program.communicate(line, TIMEOUT_SECONDS)[1]
    assert output == expected_count * b'{"message":"event"}\n'
    assert [path.stat().st_size for path in (tmp_path / "spool").iterdir()] in ([], [0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_retry_after_the_deduplication_window_is_saved_instead_of_stored_twice(tmp_path, is_restarted):
    def start_program():
        return subprocess.Popen([sys.executable, RSYSLOG_PROGRAM, tmp_path / "spool", WINTRAIL, "insert", "--service",
                                 "late", "--url", f"127.0.0.1:{proxy.server_port}"], stdin=subprocess.PIPE, bufsize=0)

    def drop_first_response(status):
        if status < 300 and not is_stored.is_set():
            is_stored.set()
            is_forgotten.wait(TIMEOUT_SECONDS)
            raise ConnectionResetError

    is_stored, is_forgotten = threading.Event(), threading.Event()
    flags = ["--deduplication-time", "1s", "--deduplication-blocks", "1", "--part-interval", "10ms"]
    with (LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], flags) as cluster,
          run_proxy(cluster.list_urls()[0], drop_first_response) as proxy, start_program() as program):
        program.stdin.write(b"first\n")
        assert is_stored.wait(TIMEOUT_SECONDS)
        if is_restarted:
            program.kill()
        for _ in range(3):
            cluster.run_command("insert", stdin=b"filler\n")
            time.sleep(1.5)  # Each filler's commit drops the keys that are over a second old.
        is_forgotten.set()
        with start_program() if is_restarted else program as last_program:
            last_program.stdin.write(b"second\n")
            wait_until(lambda: any(line["message"] == "second" for line in cluster.export_lines("late")),
                       "the next line is stored")
        assert [line["message"] for line in cluster.export_lines("late")] == ["first", "second"]
    assert [path.read_bytes() for path in tmp_path.glob("spool/unconfirmed/*")] == [b"first\n"]


@pytest.mark.parametrize(("first_run", "expected_flags"), [
    ("exit 3", r"[-\w]+ --retry-timeout"), ("kill -9 $$", r"[-\w]+ --retry-age"),
    ("echo repeat the command with --idempotency-key a__resume2_00 >&2; exit 3", "a__resume2_00 --retry-timeout")])
def test_only_a_run_with_an_unknown_result_makes_the_next_one_a_late_retry(tmp_path, first_run, expected_flags):
    with start_rsyslog_program(tmp_path, f"mkdir {tmp_path}/ran && {{ {first_run}; }}; echo $1 $2 >&2") as program:
        output = program.communicate(b"line\n", TIMEOUT_SECONDS)[1]
    assert re.fullmatch(expected_flags, output.decode().splitlines()[-1])
    assert not any((tmp_path / "spool").iterdir())


def test_steady_lines_share_a_run(tmp_path):
    with start_rsyslog_program(tmp_path, "echo run >&2") as program:
        start_time = time.monotonic()
        for _ in range(30):
            program.stdin.write(b"line\n")
            time.sleep(0.05)
        run_count = program.communicate(timeout=TIMEOUT_SECONDS)[1].count(b"run")
    assert 1 <= run_count <= time.monotonic() - start_time + 2
