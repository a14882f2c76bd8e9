"""rsyslog with omprog and with omelasticsearch, through refusals, restarts and kills."""

import itertools
import os
import re
import signal
import subprocess
import time
from collections import Counter
from contextlib import contextmanager, suppress

import pytest
from documented_setups import is_port_open
from failover_proxy import run_proxy
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from shipper_support import (CLIENTS_DIRECTORY, CLOSED_PORT, LINE_COUNT, RSYSLOG_TOKEN, SECOND_CLUSTER_BASE_PORT,
                             SYSLOG_PORT, check_delivery, count_refused_bulk_requests, count_stored_lines,
                             get_node_port, is_line_queued, refuse_inserts, run_cluster, run_rsyslog, send_syslog_burst,
                             send_syslog_lines, wait_until_all_stored)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory) as started_cluster:
        yield started_cluster


def wait_until_spool_is_sent(work_directory):
    """The batches of one file are inserted concurrently, so its last line may be stored before earlier ones."""
    wait_until(lambda: not any(work_directory.glob("spool/*.ndjson")), "the spool is empty")


@pytest.mark.parametrize("uses_omprog", [True, False])
def test_lost_response_duplicates_lines_only_with_omelasticsearch(cluster, tmp_path, uses_omprog):
    opening, regrouped, last = (f"{name}-{uses_omprog}" for name in ("opening", "regrouped", "closing"))
    response_counter = itertools.count(1)

    # The lines that arrive during the request with the opening line form a batch of several.
    def drop_second_response(status):
        if not count_stored_lines(cluster, opening):
            return
        if next(response_counter) == 1:
            wait_until(lambda: is_line_queued(tmp_path, 4), "rsyslog has read every line")
        elif next(drop_counter) == 1:
            raise ConnectionResetError

    drop_counter = itertools.count(1)
    with (run_proxy(cluster.get_process("node-0")["url"], drop_second_response) as proxy,
          run_rsyslog(proxy.server_port, tmp_path, uses_omprog=uses_omprog)):
        send_syslog_lines(opening, 1)
        wait_until_all_stored(cluster, opening, 1)
        send_syslog_lines(regrouped, 5)
        wait_until_all_stored(cluster, regrouped, 5)
        send_syslog_lines(last, 1)
        wait_until_all_stored(cluster, last, 1)
    check_delivery(count_stored_lines(cluster, regrouped), 5, is_exactly_once=uses_omprog)


def test_rsyslog_loses_nothing_while_inserts_are_refused(cluster, tmp_path):
    # rsyslog's default action queue holds 1,000 lines, and discards a line after it has been full for 2 s.
    line_count = 5000
    with run_rsyslog(get_node_port(cluster), tmp_path):
        with refuse_inserts(cluster):
            send_syslog_lines("refused", line_count, interval_seconds=0.0001)
            time.sleep(2.5)
        wait_until_all_stored(cluster, "refused", line_count)
    assert count_stored_lines(cluster, "refused") == Counter(range(line_count))


@pytest.mark.parametrize("uses_omprog", [False, True])
def test_rsyslog_loses_nothing_if_it_restarts_while_inserts_are_refused(cluster, tmp_path, uses_omprog):
    service = f"restarted-{uses_omprog}"
    with refuse_inserts(cluster), run_rsyslog(get_node_port(cluster), tmp_path, uses_omprog=uses_omprog) as process:
        route = "insert" if uses_omprog else "_bulk"
        old_count = count_refused_bulk_requests(cluster, route)
        send_syslog_lines(service)
        wait_until(lambda: count_refused_bulk_requests(cluster, route) > old_count, "a batch is being retried")
        wait_until(lambda: is_line_queued(tmp_path, LINE_COUNT - 1), "rsyslog has read every line")
        os.killpg(process.pid, signal.SIGTERM)
        # A service manager then kills it, as run_rsyslog does.
        with suppress(subprocess.TimeoutExpired):
            process.wait(5)
    with run_rsyslog(get_node_port(cluster), tmp_path, uses_omprog=uses_omprog):
        wait_until_all_stored(cluster, service)
    assert count_stored_lines(cluster, service) == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("uses_omprog", [True, False])
def test_kill_during_a_saved_backlog_duplicates_lines_only_with_omelasticsearch(cluster, tmp_path, uses_omprog):
    line_count, service = 30_000, f"drained-{uses_omprog}"

    def kill_before_confirmation(status):
        if status < 300 and count_stored_lines(cluster, service):
            os.killpg(process.pid, signal.SIGKILL)
            raise ConnectionResetError

    def has_duplicate_or_every_line():
        counts = count_stored_lines(cluster, service)
        return len(counts) == line_count or counts.total() > len(counts)

    with run_rsyslog(CLOSED_PORT, tmp_path, uses_omprog=uses_omprog) as process:
        send_syslog_burst(service, line_count)
        process.terminate()
        wait_until(lambda: (tmp_path / "main.qi").exists() or is_line_queued(tmp_path, line_count - 1),
                   "the backlog is on disk")
    with (run_proxy(cluster.get_process("node-0")["url"], kill_before_confirmation) as proxy,
          run_rsyslog(proxy.server_port, tmp_path, uses_omprog=uses_omprog) as process):
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGKILL
    with run_rsyslog(get_node_port(cluster), tmp_path, uses_omprog=uses_omprog):
        if uses_omprog:
            send_syslog_lines("after-drain", 1)
            wait_until_all_stored(cluster, "after-drain", 1)
        wait_until(has_duplicate_or_every_line, "the backlog is drained")
    counts = count_stored_lines(cluster, service)
    if uses_omprog:
        assert counts == Counter(range(line_count))
    else:
        assert max(counts.values()) > 1  # In about half of the runs, one line is stored three times.


@contextmanager
def run_rsyslog_with_full_queue(cluster, work_directory, service):
    """Sends LINE_COUNT lines while the spool is unwritable, to the documented queue scaled down to 500 lines.

    Yields the file of a second output, once it has the lines that fit into that queue.
    """
    settings = (CLIENTS_DIRECTORY / "rsyslog_omprog.conf").read_text()
    assert 'queue.size="1000000"' in settings
    configuration_path, output_path = work_directory / "rsyslog.conf", work_directory / "other.log"
    configuration_path.write_text(settings.replace('queue.size="1000000"', 'queue.size="500"') +
                                  f'action(type="omfile" file="{output_path}" flushOnTXEnd="on")\n')
    output_path.touch()
    (work_directory / "spool").touch()
    with run_rsyslog(get_node_port(cluster), work_directory, configuration_path=configuration_path):
        send_syslog_burst(f"before-{service}", 400)
        wait_until(lambda: output_path.read_text().count(f"before-{service}") == 400, "the other output has the lines")
        send_syslog_burst(service, LINE_COUNT)
        yield output_path


def test_full_rsyslog_queue_stalls_other_outputs_and_loses_no_line(cluster, tmp_path):
    with run_rsyslog_with_full_queue(cluster, tmp_path, "overflow") as output_path:
        time.sleep(6)  # By default, rsyslog discards a line that a full queue has not taken within 2 s.
        assert f"line {LINE_COUNT - 1}\n" not in output_path.read_text()
        (tmp_path / "spool").unlink()
        wait_until(lambda: LINE_COUNT - 1 in count_stored_lines(cluster, "overflow"), "the last line is stored")
        wait_until(lambda: f"line {LINE_COUNT - 1}\n" in output_path.read_text(), "the other output has the last line")
    assert count_stored_lines(cluster, "overflow") == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("queue_size", [1_000_000, 500])
def test_stop_of_rsyslog_discards_only_a_burst_that_exceeds_its_queue(cluster, tmp_path, queue_size):
    line_count, service = 20_000, f"stopped-{queue_size}"
    settings = (CLIENTS_DIRECTORY / "rsyslog_omprog.conf").read_text()
    assert 'queue.size="1000000"' in settings
    configuration_path = tmp_path / "rsyslog.conf"
    configuration_path.write_text(settings.replace('queue.size="1000000"', f'queue.size="{queue_size}"'))
    with run_rsyslog(get_node_port(cluster), tmp_path, configuration_path=configuration_path) as process:
        send_syslog_lines(f"before-{service}", 1)
        wait_until_all_stored(cluster, f"before-{service}", 1)
        # The pause keeps the program behind the burst until the stop has begun, at any speed of the host.
        program_id = int(subprocess.check_output(["pgrep", "--parent", str(process.pid)]))
        os.kill(program_id, signal.SIGSTOP)
        send_syslog_burst(service, line_count)
        os.killpg(process.pid, signal.SIGTERM)
        wait_until(lambda: not is_port_open(SYSLOG_PORT), "rsyslog has closed its input")
        os.kill(program_id, signal.SIGCONT)
        assert process.wait(2 * TIMEOUT_SECONDS) == 0
    with run_rsyslog(get_node_port(cluster), tmp_path, configuration_path=configuration_path):
        send_syslog_lines(f"after-{service}", 1)  # It follows the lines in the spool.
        wait_until_all_stored(cluster, f"after-{service}", 1)
        wait_until_spool_is_sent(tmp_path)
    counts = count_stored_lines(cluster, service)
    assert set(counts.values()) == {1}
    assert len(counts) == line_count if queue_size > line_count else queue_size // 2 <= len(counts) < line_count


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_rsyslog_stores_lines_once_if_its_program_is_signalled(cluster, tmp_path, signal_number):
    """Debian's log rotation sends SIGHUP to every process of the service."""
    line_count, round_count = 30_000, 3
    with run_rsyslog(get_node_port(cluster), tmp_path, uses_omprog=True) as process:
        send_syslog_lines(f"before-{signal_number}", 1)
        wait_until_all_stored(cluster, f"before-{signal_number}", 1)
        for index in range(round_count):
            service = f"signalled-{signal_number}-{index}"
            send_syslog_burst(service, line_count)
            time.sleep(0.05)  # The program is now within the burst, unless the host is very fast or slow.
            [program_id] = subprocess.check_output(["pgrep", "--parent", str(process.pid)]).split()
            os.kill(int(program_id), signal_number)
            send_syslog_lines(f"after-{service}", 1)
            wait_until_all_stored(cluster, f"after-{service}", 1)
            wait_until_spool_is_sent(tmp_path)
            assert count_stored_lines(cluster, service) == Counter(range(line_count))


def test_rsyslog_divides_a_backlog_of_wide_lines(cluster, tmp_path):
    # A batch of 1,000 such lines exceeds the limit of a request.
    line_count = 2100
    with run_rsyslog(get_node_port(cluster), tmp_path):
        with refuse_inserts(cluster):
            send_syslog_lines("backlog", 1, padding=" first")
            send_syslog_lines("backlog", line_count, interval_seconds=0, padding=" wide" * 16_000)
            wait_until(lambda: is_line_queued(tmp_path, line_count - 1), "rsyslog has read every line")
        query = 'sum(count_over_time({service="backlog"}[1h]))'
        wait_until(lambda: f",{line_count + 1}]".encode() in cluster.run_command("query", query).stdout,
                   "every line is stored")


@pytest.mark.parametrize(("uses_omprog", "refusal_body", "expected_count"),
                         [(True, b"", 1), (False, b"", 0), (False, b"<html>", 2)])
def test_only_omelasticsearch_misreads_the_refusal_of_a_proxy(cluster, tmp_path, uses_omprog, refusal_body,
                                                              expected_count):
    behind, marker = f"behind-{expected_count}", f"marker-{expected_count}"
    with (run_proxy(cluster.get_process("node-0")["url"], lambda status: None) as proxy,
          run_rsyslog(proxy.server_port, tmp_path, uses_omprog=uses_omprog)):
        send_syslog_lines(f"before-{behind}", 1)  # It follows rsyslog's own lines.
        wait_until_all_stored(cluster, f"before-{behind}", 1)
        proxy.refusal_body, proxy.refusal_count = refusal_body, 1
        send_syslog_lines(behind, 1)
        wait_until(lambda: proxy.refusal_count == 0, "the proxy has answered 502")
        send_syslog_lines(marker, 1)
        wait_until_all_stored(cluster, marker, 1)
    assert count_stored_lines(cluster, behind) == Counter([0] * expected_count)


def test_rsyslog_without_bulk_mode(cluster, tmp_path):
    with run_rsyslog(get_node_port(cluster), tmp_path, bulk_mode="off"):
        send_syslog_lines("single", 5)
        wait_until_all_stored(cluster, "single", 5)
    assert count_stored_lines(cluster, "single") == Counter(range(5))


@pytest.mark.parametrize("bulk_mode", ["on", "off"])
def test_rsyslog_retries_until_its_token_is_loaded(tmp_path, bulk_mode):
    config_directory = tmp_path / "cluster/config"

    def has_refused_request():
        metrics = cluster.send_request("GET", "/metrics", headers={"Authorization": f"Bearer {tokens['query']}"})
        return any('status="401"' in line and re.search("_bulk|_doc|events", line)
                   for line in metrics.body.decode().splitlines())

    def list_messages():
        return sorted(cluster.run_command("query", "-o", "raw").stdout.decode().splitlines())

    with (LocalCluster(tmp_path / "cluster", SECOND_CLUSTER_BASE_PORT, ["--secure", "--shards", "1"]) as cluster,
          run_rsyslog(get_node_port(cluster), tmp_path, bulk_mode, config_directory / "ca.pem")):
        tokens = {right: cluster.read_token(right) for right in ("insert", "query")}
        cluster.environment |= {"WINTRAIL_TOKEN": tokens["query"], "WINTRAIL_CA_FILE": str(config_directory / "ca.pem")}
        send_syslog_lines("token", 5)
        wait_until(has_refused_request, "rsyslog's token is refused")
        token_file = config_directory / "node-0/tokens.toml"
        token_file.write_text(token_file.read_text().replace(tokens["insert"], RSYSLOG_TOKEN))
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: "line 4" in list_messages(), "the last line is stored")
        assert list_messages() == [f"line {index}" for index in range(5)]
