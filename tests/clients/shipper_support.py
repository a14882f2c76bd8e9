"""What the tests of real shippers share: a cluster, the shippers, and checks of the stored lines."""

import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from pathlib import Path

import pytest
from documented_setups import RSYSLOG_DIRECTORY, has_javascript_runtime, is_port_open
from local_cluster import TIMEOUT_SECONDS, WINTRAIL, LocalCluster, wait_until

# Several files use these ports, so each pytest worker has its own.
BASE_PORT = 22000 + 30 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
SECOND_CLUSTER_BASE_PORT = BASE_PORT + 12
SYSLOG_PORT = BASE_PORT + 24
CLOSED_PORT = BASE_PORT + 25
NGINX_PORT = BASE_PORT + 27  # nginx also listens one port below.
LINE_COUNT = 600
PINO_LOKI_TIMEOUT_SECONDS = 30
RSYSLOG_TOKEN = "rsyslog-secret-0123456789"
CLIENTS_DIRECTORY = Path(__file__).resolve().parent
NGINX = CLIENTS_DIRECTORY.parents[1] / "build/clients/nginx/usr/sbin/nginx"
NGINX_SETTINGS_PATH = CLIENTS_DIRECTORY.parents[1] / "docs/shippers/nginx.conf"
RSYSLOG_PROGRAM = CLIENTS_DIRECTORY.parents[1] / "docs/shippers/rsyslog_insert.py"
RSYSLOG_INSERT_FLAGS = re.search(r'--url 127.0.0.1:3100(.*)"', RSYSLOG_PROGRAM.with_name("rsyslog.md").read_text())[1]


@contextmanager
def run_cluster(tmp_path_factory):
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


def start_shipper(client, url, service, line_count, **options):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    return subprocess.Popen(["node", CLIENTS_DIRECTORY / "ship.js", client, url, service, str(line_count)], **options)
