"""Shippers behind nginx with docs/shippers/nginx.conf."""

import http.client
import itertools
import re
import select
import socket
import subprocess
import time
from collections import Counter
from contextlib import closing, contextmanager

import pytest
from documented_setups import has_javascript_runtime, is_port_open
from failover_proxy import run_proxy
from local_cluster import send_request, wait_until
from shipper_support import (LINE_COUNT, NGINX, NGINX_PORT, NGINX_SETTINGS_PATH, PINO_LOKI_TIMEOUT_SECONDS,
                             count_refused_bulk_requests, count_stored_lines, get_node_port, is_line_queued,
                             refuse_inserts, run_cluster, run_rsyslog, send_syslog_lines, ship_lines, start_shipper,
                             wait_until_all_stored)
from tcp_proxy import run_tcp_proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory) as started_cluster:
        yield started_cluster


def test_rsyslog_stores_a_backlog_behind_the_default_body_limit_of_nginx(cluster, tmp_path):
    line_count = 2000
    with run_rsyslog(NGINX_PORT, tmp_path, uses_omprog=True):
        send_syslog_lines("limited", line_count, interval_seconds=0, padding=" wide" * 400)
        wait_until(lambda: is_line_queued(tmp_path, line_count - 1), "the backlog is on disk")
        with run_nginx(get_node_port(cluster), tmp_path, max_body_size="1m"):
            wait_until_all_stored(cluster, "limited", line_count)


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
