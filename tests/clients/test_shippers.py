"""Real shippers against a real cluster, with a node killed in the middle of the stream."""

import fcntl
import http.client
import itertools
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing, contextmanager, nullcontext, suppress
from datetime import datetime, timezone
from pathlib import Path

import pytest
from documented_setups import RSYSLOG_DIRECTORY, has_javascript_runtime, is_port_open
from failover_proxy import run_proxy
from local_cluster import TIMEOUT_SECONDS, WINTRAIL, LocalCluster, send_request, wait_until
from tcp_proxy import run_tcp_proxy

BASE_PORT = 6100
SYSLOG_PORT = 6099
NGINX_PORT = 6098
CLOSED_PORT = 6096
TOKEN_CLUSTER_BASE_PORT = 6300
LINE_COUNT = 600
PINO_LOKI_TIMEOUT_SECONDS = 30
RSYSLOG_TOKEN = "rsyslog-secret-0123456789"
CLIENTS_DIRECTORY = Path(__file__).resolve().parent
NGINX = CLIENTS_DIRECTORY.parents[1] / "build/clients/nginx/usr/sbin/nginx"
NGINX_SETTINGS_PATH = CLIENTS_DIRECTORY.parents[1] / "docs/shippers/nginx.conf"
RSYSLOG_PROGRAM = CLIENTS_DIRECTORY.parents[1] / "docs/shippers/rsyslog_insert.py"
RSYSLOG_INSERT_FLAGS = re.search(r'--url 127.0.0.1:3100(.*)"', RSYSLOG_PROGRAM.with_name("rsyslog.md").read_text())[1]

# These resend the same bytes, so the batch key makes a retry harmless.
EXACTLY_ONCE_CLIENTS = ["otlp_json", "otlp_protobuf", "elasticsearch"]
# These resend the lines in other batches.
AT_LEAST_ONCE_CLIENTS = ["winston_protobuf", "winston_json", "rsyslog"]
ALL_CLIENTS = [*EXACTLY_ONCE_CLIENTS, *AT_LEAST_ONCE_CLIENTS, "pino"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    subprocess.run([CLIENTS_DIRECTORY / "install.sh"], check=True)
    with LocalCluster(tmp_path_factory.mktemp("shippers") / "cluster", BASE_PORT) as started_cluster:
        yield started_cluster


def count_stored_lines(cluster, service):
    """Return how often each line index is stored."""
    lines = cluster.export_lines(service)
    assert {line["level"] for line in lines} <= {"warn"}
    return Counter(int(re.search(r"line (\d+)", line["message"])[1]) for line in lines)


def check_delivery(counts, line_count, is_exactly_once):
    """Otherwise the client resends one batch in another grouping, as its page says."""
    assert sorted(counts) == list(range(line_count))
    assert max(counts.values()) == (1 if is_exactly_once else 2)


@contextmanager
def run_rsyslog(port, work_directory, bulk_mode="on", ca_file=None, uses_omprog=False, configuration_path=None):
    library_directory = next(RSYSLOG_DIRECTORY.glob("lib/*/rsyslog")).parent
    environment = {"LD_LIBRARY_PATH": library_directory, "SYSLOG_PORT": str(SYSLOG_PORT), "WINTRAIL_PORT": str(port),
                   "WORK_DIRECTORY": work_directory, "BULK_MODE": bulk_mode, "TOKEN": RSYSLOG_TOKEN,
                   "USE_HTTPS": "on" if ca_file else "off", "CA_FILE": ca_file or "/dev/null",
                   "OUTPUT_FILE": work_directory / "insert.log",
                   "INSERT_COMMAND": f"{sys.executable} {RSYSLOG_PROGRAM} {work_directory}/spool"
                                     f" {WINTRAIL} insert --url 127.0.0.1:{port}{RSYSLOG_INSERT_FLAGS}"}
    configuration_path = configuration_path or CLIENTS_DIRECTORY / f"rsyslog{'_omprog' if uses_omprog else ''}.conf"
    command = [RSYSLOG_DIRECTORY / "sbin/rsyslogd", "-n", "-f", configuration_path, "-i",
               work_directory / "rsyslog.pid", "-M", library_directory / "rsyslog"]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            wait_until(lambda: is_port_open(SYSLOG_PORT), "rsyslog listens")
            yield process
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)


def send_syslog_lines(service, line_count=LINE_COUNT, interval_seconds=0.002, padding=""):
    with socket.create_connection(("127.0.0.1", SYSLOG_PORT)) as connection:
        for index in range(line_count):
            timestamp = datetime.now(timezone.utc).isoformat()
            connection.sendall(f"<12>1 {timestamp} host {service} - - - line {index}{padding}\n".encode())
            time.sleep(interval_seconds)


def send_syslog_burst(service, line_count):
    timestamp = datetime.now(timezone.utc).isoformat()
    lines = "".join(f"<12>1 {timestamp} host {service} - - - line {index}\n" for index in range(line_count))
    with socket.create_connection(("127.0.0.1", SYSLOG_PORT), TIMEOUT_SECONDS) as connection:
        connection.sendall(lines.encode())
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""  # rsyslog has read every line.


def wait_until_all_stored(cluster, service, line_count=LINE_COUNT):
    wait_until(lambda: len(count_stored_lines(cluster, service)) == line_count, "every line is stored")


def ship_lines(cluster, client, port, service, work_directory):
    if client != "rsyslog":
        command = ["node", CLIENTS_DIRECTORY / "ship.js", client, f"http://127.0.0.1:{port}", service, str(LINE_COUNT)]
        subprocess.run(command, check=True, timeout=60)
        return
    with run_rsyslog(port, work_directory):
        send_syslog_lines(service)
        wait_until_all_stored(cluster, service)


def restart_processes(cluster, processes):
    for process in processes:
        cluster.run_cluster_command("start", process["name"])
    cluster.wait_until_healthy()


def ship_with_a_kill(cluster, client, kills_gateway, work_directory):
    """Kill a node when the second batch is stored. If it is the gateway, the client never gets that response."""
    if client != "rsyslog" and not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    gateway, other_node, survivor = cluster.list_processes("node")
    victim = gateway if kills_gateway else other_node
    service = f"{client}-{victim['name']}"
    response_counter = itertools.count(1)

    def on_insert_response(status):
        if status >= 300 or next(response_counter) != 2:
            return
        cluster.kill_processes(victim["name"])
        if kills_gateway:
            proxy.upstream_url = survivor["url"]
            raise ConnectionResetError

    with run_proxy(gateway["url"], on_insert_response) as proxy:
        try:
            ship_lines(cluster, client, proxy.server_port, service, work_directory)
            assert next(response_counter) > 3, "the stream ended before the kill"
            return count_stored_lines(cluster, service)
        finally:
            restart_processes(cluster, [victim])


@pytest.mark.parametrize("client", ALL_CLIENTS)
def test_every_line_is_stored_once_when_another_node_dies(cluster, client, tmp_path):
    assert ship_with_a_kill(cluster, client, False, tmp_path) == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("client", EXACTLY_ONCE_CLIENTS)
def test_every_line_is_stored_once_when_the_gateway_dies(cluster, client, tmp_path):
    assert ship_with_a_kill(cluster, client, True, tmp_path) == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("client", AT_LEAST_ONCE_CLIENTS)
def test_no_line_is_lost_when_the_gateway_dies(cluster, client, tmp_path):
    counts = ship_with_a_kill(cluster, client, True, tmp_path)
    assert sorted(counts) == list(range(LINE_COUNT))
    assert max(counts.values()) <= 2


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


@pytest.mark.parametrize("client", ["winston_pipe", "winston_json"])
def test_lost_response_duplicates_lines_only_with_winston_loki(cluster, client):
    response_counter = itertools.count(1)

    def drop_first_response(status):
        if status < 300 and next(response_counter) == 1:
            raise ConnectionResetError

    with run_proxy(cluster.get_process("node-0")["url"], drop_first_response) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        with start_shipper(client, url, f"merged-{client}", LINE_COUNT, stdout=subprocess.PIPE) as shipper:
            if client == "winston_pipe":
                assert cluster.start_command("insert", "--url", url, stdin=shipper.stdout).wait(60) == 0
            assert shipper.wait(60) == 0
    check_delivery(count_stored_lines(cluster, f"merged-{client}"), LINE_COUNT, client == "winston_pipe")


@contextmanager
def refuse_inserts(cluster):
    coordinators = cluster.list_processes("coordinator")[:2]
    for coordinator in coordinators:
        cluster.kill_processes(coordinator["name"])
    try:
        wait_until(lambda: cluster.send_request("POST", "/api/v1/insert").status == 503, "inserts are refused")
        yield
    finally:
        restart_processes(cluster, coordinators)


def get_node_port(cluster):
    return cluster.get_process("node-0")["url"].rpartition(":")[2]


def count_refused_bulk_requests(cluster, route="_bulk"):
    samples = cluster.send_request("GET", "/metrics").parse_metrics()
    return sum(value for series, value in samples.items() if route in series and 'status="503"' in series)


def is_line_queued(work_directory, index):
    paths = sorted(work_directory.glob("wintrail.0*"))[-2:] + list(work_directory.glob("spool/*.ndjson"))
    with suppress(FileNotFoundError):
        return any(f"line {index}".encode() in path.read_bytes() for path in paths)
    return False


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


@pytest.mark.parametrize("is_refused", [False, True])
def test_rsyslog_loses_nothing_if_it_restarts_after_a_burst(cluster, tmp_path, is_refused):
    line_count, service = 40_000, f"burst-{is_refused}"
    with (refuse_inserts(cluster) if is_refused else nullcontext(),
          run_rsyslog(get_node_port(cluster), tmp_path) as process):
        send_syslog_burst(service, line_count)
        process.terminate()
        if is_refused:
            # rsyslog waits to be killed, and must save its backlog before that.
            wait_until(lambda: (tmp_path / "main.qi").exists() or is_line_queued(tmp_path, line_count - 1),
                       "the backlog is on disk")
        else:
            assert process.wait(TIMEOUT_SECONDS) == 0
    with run_rsyslog(get_node_port(cluster), tmp_path):
        # The disk queue is slow, so each tenth of the lines has its own timeout.
        for count in range(0, line_count + 1, line_count // 10):
            wait_until(lambda count=count: len(count_stored_lines(cluster, service)) >= count,
                       f"{count} lines are stored")
    assert count_stored_lines(cluster, service) == Counter(range(line_count))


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
    assert counts == Counter(range(line_count)) if uses_omprog else max(counts.values()) == 2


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
            assert count_stored_lines(cluster, service) == Counter(range(line_count))


def test_rsyslog_stores_a_backlog_behind_the_default_body_limit_of_nginx(cluster, tmp_path):
    line_count = 2000
    with run_rsyslog(NGINX_PORT, tmp_path, uses_omprog=True):
        send_syslog_lines("limited", line_count, interval_seconds=0, padding=" wide" * 400)
        wait_until(lambda: is_line_queued(tmp_path, line_count - 1), "the backlog is on disk")
        with run_nginx(get_node_port(cluster), tmp_path, max_body_size="1m"):
            wait_until_all_stored(cluster, "limited", line_count)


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


@contextmanager
def run_nginx(upstream_port, directory, first_port=None, max_body_size="64m"):
    """Uses the documented settings, with `upstream_port` for every node, or for all but the one at `first_port`."""
    settings = re.sub(r":310(\d)", lambda node: f":{first_port if first_port and node[1] == '0' else upstream_port}",
                      NGINX_SETTINGS_PATH.read_text().replace("size 64m;", f"size {max_body_size};"))
    settings = re.sub(r"\b309[89]\b", lambda port: str(NGINX_PORT + 3098 - int(port[0])), settings)
    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths}\n{settings}}}")
    with subprocess.Popen([NGINX, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            wait_until(lambda: is_port_open(NGINX_PORT), "nginx listens")
            yield
        finally:
            process.kill()


def test_rsyslog_loses_nothing_behind_nginx_while_inserts_are_refused(cluster, tmp_path):
    with run_nginx(get_node_port(cluster), tmp_path), run_rsyslog(NGINX_PORT, tmp_path):
        with refuse_inserts(cluster):
            old_count = count_refused_bulk_requests(cluster)
            send_syslog_lines("nginx-refused", 1)
            wait_until(lambda: count_refused_bulk_requests(cluster) >= old_count + 3, "nginx has tried every node")
        wait_until_all_stored(cluster, "nginx-refused", 1)
    assert count_stored_lines(cluster, "nginx-refused") == Counter([0])


@pytest.mark.parametrize("client", ["rsyslog", "winston_json", "pino"])
def test_every_line_is_stored_once_behind_nginx_after_a_lost_response(cluster, client, tmp_path):
    if client != "rsyslog" and not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    response_counter = itertools.count(1)

    def drop_second_response(status):
        if status < 300 and next(response_counter) == 2:
            raise ConnectionResetError

    with (run_proxy(cluster.get_process("node-0")["url"], drop_second_response) as proxy,
          run_nginx(proxy.server_port, tmp_path)):
        ship_lines(cluster, client, NGINX_PORT, f"nginx-{client}", tmp_path)
    assert next(response_counter) > 2
    assert count_stored_lines(cluster, f"nginx-{client}") == Counter(range(LINE_COUNT))


def test_nginx_repeats_the_batch_of_a_client_that_has_exited(cluster, tmp_path):
    with (socket.create_server(("127.0.0.1", 0)) as frozen_node,
          run_nginx(get_node_port(cluster), tmp_path, frozen_node.getsockname()[1])):
        with closing(http.client.HTTPConnection("127.0.0.1", NGINX_PORT)) as client:
            client.request("POST", "/api/v1/insert?service=exited", b'{"level":"warn","message":"line 0"}')
            frozen_node.settimeout(30)
            connection = frozen_node.accept()[0]
        time.sleep(1)  # nginx notices that the client has gone before its node fails.
        connection.close()
        wait_until_all_stored(cluster, "exited", 1)


def test_nginx_leaves_a_node_that_reads_nothing_before_pino_loki_gives_up(cluster, tmp_path):
    body = b'{"service":"unread","message":"%s"}\n' % (b"x" * 1000) * 16_000  # More than the sockets' buffers hold.
    with (socket.create_server(("127.0.0.1", 0)) as frozen_node,
          run_nginx(get_node_port(cluster), tmp_path, frozen_node.getsockname()[1]),
          closing(http.client.HTTPConnection("127.0.0.1", NGINX_PORT, timeout=PINO_LOKI_TIMEOUT_SECONDS)) as client):
        client.request("POST", "/api/v1/insert", body)
        assert client.getresponse().status == 200
        assert select.select([frozen_node], [], [], 0)[0], "nginx has not tried the frozen node"


def test_winston_loki_with_the_documented_timeout_waits_for_a_paused_node(cluster, tmp_path):
    response_counter = itertools.count(1)

    def delay_first_response(status):
        if status < 300 and next(response_counter) == 1:
            time.sleep(6)  # By default, it resends after 5 s.

    with (run_proxy(cluster.get_process("node-0")["url"], delay_first_response) as proxy,
          run_nginx(proxy.server_port, tmp_path)):
        assert start_shipper("winston_timeout", f"http://127.0.0.1:{NGINX_PORT}", "paused", LINE_COUNT).wait(90) == 0
    assert count_stored_lines(cluster, "paused") == Counter(range(LINE_COUNT))


def test_nginx_reports_no_outcome_as_refused(cluster, tmp_path):
    url = f"http://127.0.0.1:{NGINX_PORT}"
    line = b'{"service":"outcome","outcome":"refused"}'
    with run_nginx(get_node_port(cluster), tmp_path):
        with refuse_inserts(cluster):
            wait_until(lambda: b'"refused"' in cluster.send_request("POST", "/api/v1/insert", b"x").body,
                       "the node refuses at once")
            reply = send_request("POST", url, "/api/v1/insert", line).parse_json()
        assert reply["outcome"] == reply["error"]["outcome"] == "unknown"
        wait_until(lambda: send_request("POST", url, "/api/v1/insert", line).status == 200, "the line is stored")
        response = send_request("GET", url, "/api/v1/query?query=%7Bservice=%22outcome%22%7D")
        assert b'"outcome":"refused"' in response.body


def test_nginx_reports_a_refused_token_as_unknown_after_another_node_has_failed(cluster, tmp_path):
    response = (b'HTTP/1.1 401 Unauthorized\r\nContent-Type: application/json\r\nContent-Length: 21\r\n\r\n'
                b'{"outcome":"refused"}')
    responses = [b"", response, response]
    with (run_tcp_proxy(cluster.list_urls()[0], transform_response=lambda chunk: responses.pop(0)) as node_url,
          run_nginx(node_url.rpartition(":")[2], tmp_path)):
        outcomes = [send_request("POST", f"http://127.0.0.1:{NGINX_PORT}", "/api/v1/insert", b"x").parse_json()
                    for _ in range(2)]
    assert outcomes == [{"outcome": "unknown"}, {"outcome": "refused"}]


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

    with (LocalCluster(tmp_path / "cluster", TOKEN_CLUSTER_BASE_PORT, ["--secure", "--shards", "1"]) as cluster,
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


def test_opentelemetry_exporter_retries_for_its_whole_timeout(cluster):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    attempt_times = []
    url = cluster.get_process("node-0")["url"]
    with refuse_inserts(cluster), run_proxy(url, lambda status: attempt_times.append(time.monotonic())) as proxy:
        subprocess.run(["node", CLIENTS_DIRECTORY / "ship.js", "otlp_json", f"http://127.0.0.1:{proxy.server_port}",
                        "outage", "1"], timeout=60)
    # The exporter's timeout is 10 s, and its own backoff would put the last attempt at about 8 s.
    assert attempt_times[-1] - attempt_times[0] > 7


def start_shipper(client, url, service, line_count, **options):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    return subprocess.Popen(["node", CLIENTS_DIRECTORY / "ship.js", client, url, service, str(line_count)], **options)


def test_documented_settings_outlast_an_outage(cluster):
    clients = ["otlp_retrying", "elasticsearch_retrying", "pino_pipe", "winston_pipe"]
    url = cluster.get_process("node-0")["url"]
    with refuse_inserts(cluster):
        processes = [start_shipper(client, url, client, LINE_COUNT, stdout=subprocess.PIPE) for client in clients]
        processes += [cluster.start_command("insert", stdin=process.stdout) for process in processes[-2:]]
        time.sleep(25)  # With their defaults, the clients give up within 10 s.
    for process in processes:
        with process:
            assert process.wait(TIMEOUT_SECONDS) == 0
    for client in clients:
        assert count_stored_lines(cluster, client) == Counter(range(LINE_COUNT)), client


def test_elasticsearch_client_never_runs_out_of_retries(cluster):
    with refuse_inserts(cluster):
        old_count = int(count_refused_bulk_requests(cluster))
        process = start_shipper("elasticsearch_retrying", cluster.get_process("node-0")["url"], "unlimited", 1)
        # It repeats a 503 without a pause.
        for count in range(old_count + 10_000, old_count + 110_001, 10_000):
            wait_until(lambda count=count: process.poll() is not None or count_refused_bulk_requests(cluster) > count,
                       f"{count} requests are refused")
    assert process.wait(TIMEOUT_SECONDS) == 0 and count_stored_lines(cluster, "unlimited") == Counter([0])


def test_elasticsearch_helper_loses_flushes_during_an_outage(cluster):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    outage_ended = threading.Event()
    with run_proxy(cluster.get_process("node-0")["url"], lambda status: outage_ended.wait(TIMEOUT_SECONDS)) as proxy:
        program = f"""
            import {{ setTimeout as sleep }} from "node:timers/promises";
            import {{ Client }} from "@elastic/elasticsearch";
            async function* generateEvents() {{
              for (let index = 0; index < 8; ++index, await sleep(100)) yield {{ message: `line ${{index}}` }};
              console.log("every line is written");
            }}
            const client = new Client({{ node: "http://127.0.0.1:{proxy.server_port}", maxRetries: 1000 }});
            await client.helpers.bulk({{ datasource: generateEvents(), flushInterval: 10,
                                        onDocument: () => ({{ create: {{ _index: "flushed" }} }}) }});"""
        with subprocess.Popen(["node", "--input-type=module", "-e", program], cwd=CLIENTS_DIRECTORY,
                              stdout=subprocess.PIPE) as process:
            assert process.stdout.readline() == b"every line is written\n"
            outage_ended.set()
            assert process.wait(TIMEOUT_SECONDS) == 0
    assert sorted(line["message"] for line in cluster.export_lines("flushed")) == [
        f"line {index}" for index in (0, 1, 2, 3, 4, 7)]


@pytest.mark.parametrize("client", ["otlp_retrying", "elasticsearch_retrying"])
def test_documented_settings_store_a_small_batch_once(cluster, client):
    response_counter = itertools.count(1)

    def drop_first_response(status):
        if status < 300 and next(response_counter) == 1:
            raise ConnectionResetError

    with run_proxy(cluster.get_process("node-0")["url"], drop_first_response) as proxy:
        assert start_shipper(client, f"http://127.0.0.1:{proxy.server_port}", f"small-{client}", 1).wait(60) == 0
    assert next(response_counter) > 2 and count_stored_lines(cluster, f"small-{client}") == Counter([0])


def test_pino_loki_never_repeats_a_refused_batch(cluster):
    with run_proxy(cluster.get_process("node-0")["url"], lambda status: None) as proxy:
        proxy.refusal_count = 1
        assert start_shipper("pino", f"http://127.0.0.1:{proxy.server_port}", "unrepeated", 1).wait(60) == 0
        assert proxy.refusal_count == 0
    assert count_stored_lines(cluster, "unrepeated") == Counter()


def ship_oversized_backlog(client, directory):
    """Returns how often each line is stored."""
    with LocalCluster(directory / "cluster", TOKEN_CLUSTER_BASE_PORT, ["--shards", "1"],
                      ["--max-request-size", "4KiB"]) as cluster:
        with refuse_inserts(cluster):
            process = start_shipper(client, cluster.get_process("node-0")["url"], "backlog", LINE_COUNT,
                                    stderr=subprocess.PIPE)
            assert b"every line is written\n" in iter(process.stderr.readline, b"")
        process.communicate(timeout=2 * TIMEOUT_SECONDS)
        assert 'status="413"' in cluster.send_request("GET", "/metrics").body.decode()
        return count_stored_lines(cluster, "backlog")


def test_opentelemetry_wrapper_divides_an_oversized_backlog(tmp_path):
    assert ship_oversized_backlog("otlp_retrying", tmp_path) == Counter(range(LINE_COUNT))


def test_documented_opentelemetry_exporter_sends_a_burst_in_few_requests(cluster):
    """It sends one request at a time, and each takes up to a second. So the batch size limits its rate."""
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    line_count, statuses = 20_000, []
    example = re.search(r"```js\n(.*?)```", (NGINX_SETTINGS_PATH.parent / "opentelemetry.md").read_text(), re.DOTALL)[1]
    with run_proxy(cluster.get_process("node-0")["url"], statuses.append) as proxy:
        example = example.replace(":3100/v1/logs", f":{proxy.server_port}/v1/logs")
        program = example.replace('"shop"', '"otlp-burst"') + f"""
            for (let index = 0; index < {line_count}; ++index) {{
              logger.emit({{ body: `line ${{index}}`, severityText: "WARN" }});
            }}
            await provider.shutdown();"""
        subprocess.run(["node", "--input-type=module"], input=program.encode(), cwd=CLIENTS_DIRECTORY, check=True,
                       timeout=TIMEOUT_SECONDS)
    assert count_stored_lines(cluster, "otlp-burst") == Counter(range(line_count))
    assert statuses.count(200) <= 2


def test_winston_loki_never_divides_an_oversized_backlog(tmp_path):
    assert LINE_COUNT - 1 not in ship_oversized_backlog("winston_json", tmp_path)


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
    for path in (tmp_path / "spool").iterdir():
        with path.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # The killed processes have released it.
    with max((tmp_path / "spool").iterdir()).open("ab") as file:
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
