"""Access fails closed: doubtful credentials, tenants and bodies are refused."""

import base64
import signal
import socket
from contextlib import closing
from http.client import IncompleteRead
from pathlib import Path

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from web_socket_client import CLOSE_OPCODE, WebSocketClient

BASE_PORT = 17000
SECRET = "operator-secret-0123456789"
OPERATOR = {"Authorization": f"Bearer {SECRET}"}
READER = {"Authorization": "Bearer reader-secret-0123456789"}
OPERATOR_TOKEN = f'[[tokens]]\nsecret = "{SECRET}"\nrights = ["insert", "query", "admin"]\n'
READER_TOKEN = '[[tokens]]\nsecret = "reader-secret-0123456789"\nrights = ["query"]\n'


@pytest.fixture(scope="module")
def token_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("tokens") / "tokens.toml"
    path.touch(0o600)
    path.write_text(OPERATOR_TOKEN)
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, token_file):
    with LocalCluster(tmp_path_factory.mktemp("access"), BASE_PORT, ["--shards", "2"],
                      ["--slow-query-time", "1us"]) as local_cluster:
        # `cluster up` presents no token, so node-0 gets the token file afterwards.
        node = local_cluster.get_process("node-0")
        arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[1:-1]
        local_cluster.run_cluster_command("stop", "node-0")
        with open(node["log_file"], "a") as log_file:
            local_cluster.token_node = local_cluster.start_command(*arguments, "--token-file", token_file,
                                                                   stdout=log_file, stderr=log_file)
        try:
            local_cluster.environment["WINTRAIL_TOKEN"] = SECRET
            local_cluster.wait_until_healthy()
            yield local_cluster
        finally:
            local_cluster.token_node.kill()
            local_cluster.token_node.wait()


def reload_tokens(cluster, token_file, text, log_text="reloaded the tokens"):
    previous_count = cluster.read_log("node-0").count(log_text)
    token_file.write_text(text)
    cluster.token_node.send_signal(signal.SIGHUP)
    wait_until(lambda: cluster.read_log("node-0").count(log_text) > previous_count, "the node has read the tokens")


def get_query_status(cluster, headers, query="{}"):
    return cluster.send_request("GET", "/api/v1/query", headers=headers, query=query).status


def get_raw_status(request):
    with socket.create_connection(("127.0.0.1", BASE_PORT), TIMEOUT_SECONDS) as connection:
        connection.sendall(request.encode())
        with connection.makefile("rb") as stream:
            return int(stream.readline().split()[1])


def test_unknown_token_key_is_refused(cluster, token_file):
    for text in [OPERATOR_TOKEN + READER_TOKEN + 'Tenants = ["a"]',
                 'tenants = ["a"]\n' + READER_TOKEN + OPERATOR_TOKEN]:
        reload_tokens(cluster, token_file, text, "token")
        assert get_query_status(cluster, READER | {"X-Scope-OrgID": "b"}) == 401


def test_empty_tenant_is_refused(cluster):
    assert get_query_status(cluster, OPERATOR | {"X-Scope-OrgID": ""}) == 400
    assert b"is empty" in cluster.run_command("insert", "--tenant", "", expected_exit_code=2).stderr
    assert b"is empty" in cluster.run_command("query", WINTRAIL_TENANT="", expected_exit_code=2).stderr


def test_revoked_token_ends_tail(cluster, token_file):
    reload_tokens(cluster, token_file, OPERATOR_TOKEN + READER_TOKEN)
    with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", READER, query='{} |= "revocation"') as tail:
        cluster.run_command("insert", stdin=b"before revocation\n")
        assert b"before revocation" in tail.read_non_ping_message()[1]
        reload_tokens(cluster, token_file, OPERATOR_TOKEN)
        cluster.run_command("insert", stdin=b"after revocation\n")
        opcode, payload = tail.read_non_ping_message()
        assert opcode == CLOSE_OPCODE and int.from_bytes(payload[:2], "big") == 1011 and b"invalid token" in payload


def test_revoked_token_ends_streamed_response(cluster, token_file):
    reload_tokens(cluster, token_file, OPERATOR_TOKEN + READER_TOKEN)
    # More than the socket buffers take.
    cluster.run_command("insert", "--service", "streamed", stdin=(b"x" * 10_000 + b"\n") * 6000)
    with closing(cluster.open_connection()) as connection:
        connection.request("GET", "/api/v1/query?limit=6000&query=%7Bservice%3D%22streamed%22%7D", headers=READER)
        response = connection.getresponse()
        assert response.status == 200
        reload_tokens(cluster, token_file, OPERATOR_TOKEN)
        with pytest.raises((ConnectionError, IncompleteRead)):
            response.read()


def test_tokenless_endpoint_takes_no_body(cluster):
    for header in ["Content-Length: 4000000", "Transfer-Encoding: chunked"]:
        request = f"GET /ready HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n{header}\r\n\r\n"
        assert get_raw_status(request) == 400


def test_other_transfer_coding_is_refused(cluster):
    for coding, status in [("Chunked", 200), ("deflate, chunked", 400), ("gzip\r\nTransfer-Encoding: chunked", 400)]:
        assert get_raw_status(f"POST /api/v1/insert HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {SECRET}\r\n"
                              f"Transfer-Encoding: {coding}\r\n\r\n4\r\ntext\r\n0\r\n\r\n") == status


def test_slow_query_log_omits_quoted_text(cluster):
    for query in ['{} /* 3" */ |= "hidden"', '{} // 3"\n |= "hidden"', '{} | peer.service="hidden"',
                  '{service="visible"} |= `hidden`']:
        assert get_query_status(cluster, OPERATOR, query) == 200
    wait_until(lambda: r'{service=\"visible\"} |= ?' in cluster.read_log("node-0"), "the last query is logged")
    assert "hidden" not in cluster.read_log("node-0")


def test_cross_site_basic_authentication_is_refused(cluster):
    basic = {"Authorization": "Basic " + base64.b64encode(f"user:{SECRET}".encode()).decode()}
    for site, status in [("same-origin", 200), ("none", 200), ("cross-site", 403), ("same-site", 403)]:
        assert get_query_status(cluster, basic | {"Sec-Fetch-Site": site}) == status


def test_backup_needs_only_the_admin_right(cluster, token_file, tmp_path):
    secret = "backup-secret-0123456789"
    reload_tokens(cluster, token_file, OPERATOR_TOKEN + f'[[tokens]]\nsecret = "{secret}"\nrights = ["admin"]\n')
    cluster.run_command("admin", "backup", tmp_path / "backup", "--url", cluster.get_process("node-0")["url"],
                        WINTRAIL_TOKEN=secret)
