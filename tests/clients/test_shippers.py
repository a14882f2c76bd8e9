"""Real shippers against a real cluster, with a node killed in the middle of the stream."""

import itertools
import re
import shutil
import socket
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path

import pytest
from failover_proxy import run_proxy
from local_cluster import LocalCluster, wait_until

BASE_PORT = 6100
SYSLOG_PORT = 6099
LINE_COUNT = 600
CLIENTS_DIRECTORY = Path(__file__).resolve().parent
RSYSLOG_DIRECTORY = CLIENTS_DIRECTORY.parents[1] / "build/clients/rsyslog/usr"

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


def is_syslog_port_open():
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", SYSLOG_PORT)) == 0


@contextmanager
def run_rsyslog(port, work_directory):
    library_directory = next(RSYSLOG_DIRECTORY.glob("lib/*/rsyslog")).parent
    environment = {"LD_LIBRARY_PATH": library_directory, "SYSLOG_PORT": str(SYSLOG_PORT), "WINTRAIL_PORT": str(port)}
    command = [RSYSLOG_DIRECTORY / "sbin/rsyslogd", "-n", "-f", CLIENTS_DIRECTORY / "rsyslog.conf", "-i",
               work_directory / "rsyslog.pid", "-M", library_directory / "rsyslog"]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(is_syslog_port_open, "rsyslog listens")
            yield
        finally:
            process.kill()


def send_syslog_lines(service):
    with socket.create_connection(("127.0.0.1", SYSLOG_PORT)) as connection:
        for index in range(LINE_COUNT):
            timestamp = datetime.now(timezone.utc).isoformat()
            connection.sendall(f"<12>1 {timestamp} host {service} - - - line {index}\n".encode())
            time.sleep(0.002)


def wait_until_all_stored(cluster, service):
    wait_until(lambda: len(count_stored_lines(cluster, service)) == LINE_COUNT, "every line is stored")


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


def has_javascript_runtime():
    """The clients need Node.js 20, which is newer than Debian 12's."""
    check = "process.exit(parseInt(process.versions.node) < 20 ? 1 : 0)"
    return shutil.which("npm") is not None and subprocess.run(["node", "-e", check]).returncode == 0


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


def test_rsyslog_loses_nothing_while_inserts_are_refused(cluster, tmp_path):
    url = cluster.list_processes("node")[0]["url"]
    coordinators = cluster.list_processes("coordinator")[:2]
    with run_rsyslog(url.rpartition(":")[2], tmp_path):
        for coordinator in coordinators:
            cluster.kill_processes(coordinator["name"])
        try:
            wait_until(lambda: cluster.send_request("POST", "/api/v1/insert").status == 503, "inserts are refused")
            send_syslog_lines("refused")
        finally:
            restart_processes(cluster, coordinators)
        wait_until_all_stored(cluster, "refused")
    assert count_stored_lines(cluster, "refused") == Counter(range(LINE_COUNT))
