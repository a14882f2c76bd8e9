"""The metrics right, the audit log, and requests that carry cookies."""

import http.client
import json
import signal
import ssl
from datetime import datetime, timezone
from urllib.parse import urlsplit

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 17900
ALICE_SECRET = "alice-secret-0123456789"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("audit"), BASE_PORT, ["--secure", "--shards", "1"],
                      ["--log-level", "error"]) as cluster:
        for path in cluster.directory.glob("config/**/tokens.toml"):
            path.write_text(f'{path.read_text()}\n[[tokens]]\nname = "alice"\nsecret = "{ALICE_SECRET}"\n'
                            'rights = ["insert", "query", "admin"]\n')
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: get_status(cluster, "/api/v1/status", ALICE_SECRET) == 200, "the token is loaded")
        cluster.environment.update(WINTRAIL_TOKEN=ALICE_SECRET,
                                   WINTRAIL_CA_FILE=str(cluster.directory / "config/ca.pem"))
        yield cluster


def get_status(cluster, path, secret, method="GET", **headers):
    return cluster.send_request(method, path, headers={"Authorization": f"Bearer {secret}", **headers}).status


def wait_for_record(cluster, **members):
    def find_records():
        lines = [line.partition(" info audit ")[2] for line in cluster.read_log("node-0").split("\n")[:-1]]
        return [record for record in map(json.loads, filter(None, lines)) if members.items() <= record.items()]

    wait_until(find_records, f"the log has a record with {members}")
    return find_records()[-1]


def test_metrics_token_reads_only_metrics(cluster):
    secret = cluster.read_token("metrics")
    assert get_status(cluster, "/metrics", secret) == 200
    for path in ["/api/v1/query", "/api/v1/status", "/api/v1/shards/0/log", "/loki/api/v1/labels",
                 "/api/v1/admin/deletions"]:
        assert get_status(cluster, path, secret) == 403, path
    assert get_status(cluster, "/api/v1/insert", secret, "POST") == 403
    assert get_status(cluster, "/metrics", cluster.read_token("query")) == 200
    assert get_status(cluster, "/metrics", cluster.read_token("insert")) == 403


def test_command_is_logged_with_token_name_and_outcome(cluster):
    cluster.run_command("admin", "set-retention", "400d", "--yes")
    record = wait_for_record(cluster, event="response", path="/api/v1/admin/set-retention")
    assert (record["token"], record["status"]) == ("alice", 200) and record["parameters"]
    assert wait_for_record(cluster, event="request", path="/api/v1/admin/set-retention")["token"] == "alice"

    assert get_status(cluster, "/api/v1/admin/merges/pause?note=%0A%22%FF", cluster.read_token("query"), "POST") == 403
    record = wait_for_record(cluster, event="response", path="/api/v1/admin/merges/pause")
    assert (record["token"], record["status"], record["parameters"]) == ("query", 403, {"note": '\n"\ufffd'})
    assert ALICE_SECRET not in cluster.read_log("node-0")


@pytest.mark.parametrize("api", ["native", "loki"])
def test_deletion_is_logged_with_its_id_and_without_its_query(cluster, api):
    query = '{service="billing"} != "4111-1111"'
    headers = {"Authorization": f"Bearer {ALICE_SECRET}", "X-Scope-OrgID": api}
    cluster.run_command("insert", "--tenant", api, stdin=make_lines("billing", 3))
    if api == "native":
        cluster.run_command("admin", "--tenant", api, "delete", query, "--since", "1h", "--yes")
    else:
        assert cluster.send_request("POST", "/loki/api/v1/delete", headers=headers, query=query, start="1000000000",
                                    end=datetime.now(timezone.utc).isoformat()).status == 204
    [deletion] = cluster.send_request("GET", "/api/v1/admin/deletions", headers=headers).parse_json()["deletions"]
    record = wait_for_record(cluster, deletion=deletion["id"])
    assert (record["token"], record["tenant"]) == ("alice", api) and "start" in record["parameters"]
    assert cluster.send_request("POST", "/loki/api/v1/delete", headers=headers, Query=query).status == 400
    wait_for_record(cluster, tenant=api, status=400)
    assert "4111-1111" not in cluster.read_log("node-0")


def test_request_with_cookie_is_refused_from_another_origin(cluster):
    for site, expected_status in [("same-origin", 200), ("same-site", 403), ("cross-site", 403)]:
        headers = {"Cookie": "session=1", "Sec-Fetch-Site": site}
        assert get_status(cluster, "/api/v1/status", ALICE_SECRET, **headers) == expected_status


def start_request(cluster, path, secret, body_length):
    context = ssl.create_default_context(cafile=cluster.directory / "config/ca.pem")
    connection = http.client.HTTPSConnection(urlsplit(cluster.get_process("node-0")["url"]).netloc, context=context)
    connection.putrequest("POST", path)
    connection.putheader("Authorization", f"Bearer {secret}")
    connection.putheader("Content-Length", body_length)
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    return connection


@pytest.mark.parametrize("path", ["/api/v1/insert", "/loki/api/v1/delete"])
def test_revoked_token_cannot_finish_its_request(cluster, path):
    secret, token_path = "bob-secret-0123456789", cluster.directory / "config/node-0/tokens.toml"
    tokens = token_path.read_text()

    def load_tokens(text, expected_status):
        token_path.write_text(text)
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: get_status(cluster, "/api/v1/status", secret) == expected_status, "the tokens are reloaded")

    rights = '["insert", "query", "admin"]'
    load_tokens(f'{tokens}\n[[tokens]]\nname = "bob"\nsecret = "{secret}"\nrights = {rights}\n', 200)
    connection = start_request(cluster, path, secret, 3)
    assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
    load_tokens(tokens, 401)
    connection.send(b"a=b")
    assert connection.getresponse().status == 401


def test_status_reports_a_failed_reload_of_the_tokens(cluster):
    token_path = cluster.directory / "config/node-0/tokens.toml"
    tokens = token_path.read_text()
    for text in (tokens + "[[", tokens):
        token_path.write_text(text)
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: (b"node-0 still accepts its previous tokens" in
                            cluster.run_command("status", expected_exit_code=None).stdout) == (text != tokens),
                   "the status shows the outcome of the reload")


def test_command_whose_client_disconnects_is_logged_with_an_unknown_outcome(cluster):
    # The command waits for the other nodes' answers.
    cluster.send_signal(signal.SIGSTOP, "node-1", "node-2")
    try:
        connection = start_request(cluster, "/api/v1/admin/restore-log", ALICE_SECRET, 0)
        wait_for_record(cluster, event="request", path="/api/v1/admin/restore-log")
        connection.close()
        assert wait_for_record(cluster, event="response", path="/api/v1/admin/restore-log")["outcome"] == "unknown"
    finally:
        cluster.send_signal(signal.SIGCONT, "node-1", "node-2")
