"""Runs of `insert` under the user's own key store no line twice, even if their inputs end at different bytes."""

import re
import subprocess

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until

BASE_PORT = 16260
LINES = ["one", "two", "three", "four", "five"]
TEXT = "".join(f"{line}\n" for line in LINES).encode()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("repeated"), BASE_PORT) as running_cluster:
        yield running_cluster


def list_messages(cluster, service):
    return [line["message"] for line in cluster.export_lines(service)]


def insert_under_key(cluster, service, content, *flags, key=None, **options):
    return cluster.run_command("insert", "--service", service, "--idempotency-key", key or service, *flags,
                               stdin=content, **options)


def find_key(result):
    return re.search(r"with --idempotency-key (.+)", result.stderr.decode())[1]


@pytest.mark.parametrize(("size", "batch_size", "expected"), [
    (8, 100, LINES), (7, 100, LINES), (14, 12, LINES), (10, 100, ["one", "two", "th", *LINES[2:]])])
def test_run_after_a_shorter_pipe_is_refused_with_a_key_that_stores_the_rest(cluster, size, batch_size, expected):
    service, flags = f"early-{size}", ["--batch-size", batch_size]
    insert_under_key(cluster, service, TEXT[:size], *flags)
    stored_messages = list_messages(cluster, service)
    for _ in range(5):  # Each resumed run adds a claim, and the directory lists them in any order.
        refusal = insert_under_key(cluster, service, TEXT, *flags, expected_exit_code=2)
        assert list_messages(cluster, service) == stored_messages
        insert_under_key(cluster, service, TEXT, *flags, key=find_key(refusal))
        assert list_messages(cluster, service) == (stored_messages := expected)


def test_shorter_run_and_another_batch_size_are_refused(cluster):
    insert_under_key(cluster, "shorter", TEXT)
    assert b"shorter or longer" in insert_under_key(cluster, "shorter", TEXT[:8], expected_exit_code=2).stderr
    insert_under_key(cluster, "shorter", TEXT, "--batch-size", "9", expected_exit_code=2)
    insert_under_key(cluster, "shorter", TEXT)
    insert_under_key(cluster, "shorter", b"another input\n")
    assert list_messages(cluster, "shorter") == [*LINES, "another input"]


def test_file_that_has_grown_is_stored_once(cluster, tmp_path):
    path = tmp_path / "app.log"
    path.write_bytes(TEXT[:8])
    insert_under_key(cluster, "grown", b"", path)
    path.write_bytes(TEXT)
    refusal = insert_under_key(cluster, "grown", b"", path, expected_exit_code=2)
    insert_under_key(cluster, "grown", b"", path, key=find_key(refusal))
    assert list_messages(cluster, "grown") == LINES


def test_overlapping_run_with_a_shorter_input_stops_the_first(cluster):
    flags = ["--service", "overlapping", "--idempotency-key", "overlapping", "--batch-size", "12"]
    with cluster.start_command("insert", *flags, stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(TEXT[:14])
        wait_until(lambda: cluster.export_lines("overlapping"), "the first batch is stored")
        cluster.run_command("insert", *flags, stdin=TEXT[:14])
        process.communicate(TEXT[14:], TIMEOUT_SECONDS)
    assert (process.returncode, list_messages(cluster, "overlapping")) == (2, LINES[:3])


def test_refusal_does_not_release_the_batch_of_a_run_that_stored_it(cluster):
    insert_under_key(cluster, "unreleased", TEXT[:8])
    insert_under_key(cluster, "unreleased", TEXT[:8], "--retry-timeout", "1ms", expected_exit_code=3,
                     WINTRAIL_URL=f"http://127.0.0.1:{BASE_PORT + 19}")
    insert_under_key(cluster, "unreleased", TEXT, expected_exit_code=2)
    assert list_messages(cluster, "unreleased") == LINES[:2]


def test_claims_expire_and_an_unwritable_directory_gives_a_warning(cluster, tmp_path):
    insert_under_key(cluster, "expired", TEXT, XDG_STATE_HOME=str(tmp_path))
    [claim] = tmp_path.glob("wintrail/batches/*/*")
    subprocess.run(["touch", "--date", "3 hours ago", claim], check=True)
    insert_under_key(cluster, "expired", b"soon\n", XDG_STATE_HOME=str(tmp_path))
    assert claim.exists()  # Not every run lists the directory.
    subprocess.run(["touch", "--date", "11 minutes ago", tmp_path / "wintrail/batches/last-expiry"], check=True)
    insert_under_key(cluster, "expired", b"later\n", XDG_STATE_HOME=str(tmp_path))
    assert not claim.parent.exists()
    assert b"cannot write" in insert_under_key(cluster, "expired", b"last\n", XDG_STATE_HOME="/dev/null").stderr
    assert list_messages(cluster, "expired") == [*LINES, "soon", "later", "last"]


def test_run_for_another_tenant_is_no_repetition(cluster):
    insert_under_key(cluster, "tenants", TEXT[:8], "--tenant", "other")
    insert_under_key(cluster, "tenants", TEXT[:14], WINTRAIL_TENANT="third")
    insert_under_key(cluster, "tenants", TEXT)
    insert_under_key(cluster, "tenants", TEXT[:8], "--tenant", "default", expected_exit_code=2)
    insert_under_key(cluster, "tenants", TEXT, WINTRAIL_TENANT="other", expected_exit_code=2)
    assert list_messages(cluster, "tenants") == LINES


def test_blank_lines_before_a_claimed_line_do_not_hide_its_claim(cluster):
    content = b"first\n\n\nsecond\nthird\n"
    insert_under_key(cluster, "blank", content, "--batch-size", "6")  # The blank lines are a batch of their own.
    refusal = insert_under_key(cluster, "blank", content, expected_exit_code=2)
    insert_under_key(cluster, "blank", content, key=find_key(refusal), expected_exit_code=2)
    assert list_messages(cluster, "blank") == ["first", "second", "third"]
