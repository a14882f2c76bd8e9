"""A node's own endpoints, its startup checks, its shutdown, and its credentials."""

import base64
import re
import shutil
import signal
import subprocess
import threading

import pytest
from local_cluster import ROOT, LocalCluster, make_lines, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("node"), 10200, ["--shards", "2"]) as running_cluster:
        yield running_cluster


def test_shard_endpoints_describe_the_same_part(cluster):
    positions = cluster.send_request("POST", "/api/v1/insert", make_lines("shard", 17)).parse_json()["positions"]
    [(shard, position)] = positions.items()
    path = f"/api/v1/shards/{shard}"
    wait_until(lambda: cluster.send_request("GET", path).parse_json()["position"] >= position, "the part is visible")
    replica = cluster.send_request("GET", path, files="true").parse_json()
    entry = cluster.send_request("GET", f"{path}/log").parse_json()["entries"][position - 1]
    assert (entry["position"], entry["type"], entry["rows"]) == (position, "CreatePart", 17)
    assert replica["state"] == "active" and replica["parts"][-1]["checksum"] == entry["checksum"]
    assert entry["bytes"] in [file["bytes"] for file in replica["files"]]
    assert cluster.send_request("GET", "/api/v1/shards/2").status == 404


def test_metrics_pass_promtool_and_cover_the_alert_rules(tmp_path):
    # Only a secured cluster has certificates to report.
    with LocalCluster(tmp_path, 10220, ["--shards", "2", "--secure"]) as cluster:
        headers = {"Authorization": "Bearer " + cluster.read_token("admin")}
        cluster.send_request("POST", "/api/v1/insert", b"not gzip", headers | {"Content-Encoding": "gzip"})
        # A node reports coordinators only after its first inspection of them, which a status includes.
        assert cluster.send_request("GET", "/api/v1/status", None, headers).status == 200
        metrics = cluster.send_request("GET", "/metrics", None, headers).body
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
    rules = (ROOT / "monitoring/alerts.yml").read_text()
    missing_names = set(re.findall(r"wintrail_\w+", rules)) - set(re.findall(r"^\w+", metrics.decode(), re.MULTILINE))
    assert not missing_names
    runbook = (ROOT / "docs/runbook.md").read_text()
    assert set(re.findall(r"alert: (\w+)", rules)) == set(re.findall(r"## (Wintrail\w+)", runbook))


@pytest.mark.parametrize("header", [{"Host": "127.0.0.1.foreign.test"}, {"Origin": "https://foreign.test"}])
def test_loopback_mode_refuses_foreign_host_and_origin(cluster, header):
    response = cluster.send_request("POST", "/api/v1/insert", make_lines("foreign", 1), header)
    assert (response.status, response.parse_json()["outcome"]) == (403, "refused")
    assert cluster.export_lines("foreign") == []


def test_refuses_to_start_insecurely_or_in_a_directory_that_is_not_its_own(cluster):
    def start_node(*flags):
        result = cluster.run_command("node", "--config", cluster.directory / "config/node-2/config.toml", *flags,
                                     expected_exit_code=None)
        assert result.returncode != 0
        return result.stderr

    assert b"in use" in start_node()
    assert b"requires --token-file" in start_node("--listen", "0.0.0.0:10290")
    cluster.kill_processes("node-2")
    assert b"another cluster or node" in start_node("--name", "node-1")
    assert b"another cluster or node" in start_node("--cluster-id", "1")
    cluster.run_cluster_command("start", "node-2")
    cluster.wait_until_healthy()


def test_restarts_from_its_cached_map_while_the_store_is_down(cluster):
    cluster.run_command("insert", stdin=make_lines("cached", 5))
    for name in ("coordinator-0", "coordinator-1", "node-0"):
        cluster.kill_processes(name)
    cluster.run_cluster_command("start", "node-0")
    url = cluster.get_process("node-0")["url"]
    wait_until(lambda: cluster.run_command("query", '{service="cached"}', "--url", url,
                                           expected_exit_code=None).stdout.count(b"\n") == 5, "node-0 answers")
    assert cluster.send_request("POST", "/api/v1/insert", make_lines("cached", 1)).status == 503
    cluster.run_cluster_command("start", "coordinator-0", "coordinator-1")
    cluster.wait_until_healthy()


def test_restarted_node_takes_its_name_back_from_a_stopped_copy(cluster, tmp_path):
    def get_registered_url():
        return cluster.send_request("GET", "/api/v1/status").parse_json()["nodes"][2]["url"]

    original_url = get_registered_url()
    cluster.run_cluster_command("stop", "node-2")
    data_directory = shutil.copytree(cluster.directory / "node-2", tmp_path / "copy")
    with cluster.start_command("node", "--config", cluster.directory / "config/node-2/config.toml", "--data-dir",
                               data_directory, "--listen", "127.0.0.1:10280", "--peer-listen", "127.0.0.1:10281",
                               "--advertise-url", "http://127.0.0.1:10280",
                               "--peer-advertise", "127.0.0.1:10281") as copy:
        try:
            wait_until(lambda: get_registered_url() != original_url, "the copy has registered")
        finally:
            copy.kill()
    # The original's saved map still has its own address.
    cluster.run_cluster_command("start", "node-2")
    wait_until(lambda: get_registered_url() == original_url or "another process" in cluster.read_log("node-2"),
               "the original has registered or exited")
    assert get_registered_url() == original_url
    cluster.wait_until_healthy()


def test_rolling_restart_fails_no_insert(cluster):
    """The senders never retry. Like a load balancer, they skip only a node that is not ready."""
    statuses = {}
    is_finished = threading.Event()

    def is_ready(name):
        try:
            return cluster.send_request("GET", "/ready", name=name).status == 200
        except OSError:
            return False

    def send_inserts(node_index):
        name = f"node-{node_index}"
        index = node_index
        while not is_finished.wait(0.01):
            if is_ready(name):
                statuses[index] = "connection failed"
                statuses[index] = cluster.send_request("POST", "/api/v1/insert", make_lines("rolling", 1, index),
                                                       name=name).status
                index += 3

    senders = [threading.Thread(target=send_inserts, args=[node_index]) for node_index in range(3)]
    for sender in senders:
        sender.start()
    try:
        for node_index in range(3):
            cluster.run_cluster_command("stop", f"node-{node_index}")
            cluster.run_cluster_command("start", f"node-{node_index}")
            cluster.wait_until_healthy()
    finally:
        is_finished.set()
        for sender in senders:
            sender.join()
    assert set(statuses.values()) == {200}
    assert sorted(line["index"] for line in cluster.export_lines("rolling")) == sorted(statuses)


def test_secured_cluster_checks_tokens_and_reloads_them(tmp_path):
    with LocalCluster(tmp_path, 10250, ["--secure", "--shards", "1"]) as cluster:
        config = tmp_path / "config"
        tokens = {right: cluster.read_token(right) for right in ("insert", "query", "admin")}
        cluster.run_command("status", expected_exit_code=3)  # The certificate is not trusted.
        cluster.environment["WINTRAIL_CA_FILE"] = str(config / "ca.pem")
        cluster.run_command("insert", stdin=b"text\n", expected_exit_code=4)
        cluster.run_command("insert", stdin=b"text\n", WINTRAIL_TOKEN=tokens["query"], expected_exit_code=4)
        cluster.run_command("admin", "rebalance", WINTRAIL_TOKEN=tokens["insert"], expected_exit_code=4)
        cluster.run_command("insert", "--token-file", config / "insert.token", stdin=b"text\n")
        assert cluster.run_command("query", "-o", "raw", WINTRAIL_TOKEN=tokens["query"]).stdout == b"text\n"

        # The declared body is never sent, so this answer proves that the check precedes it.
        assert cluster.send_request("POST", "/api/v1/insert", headers={"Content-Length": "1000000"}).status == 401
        assert cluster.send_request("GET", "/ready").status == 200
        assert cluster.send_request("GET", "/metrics").status == 401
        basic = {"Authorization": "Basic " + base64.b64encode(f"grafana:{tokens['query']}".encode()).decode()}
        assert cluster.send_request("GET", "/metrics", headers=basic).status == 200

        token_file = config / "node-0/tokens.toml"
        token_file.write_text(token_file.read_text().replace(tokens["query"], "another-secret-0123456789"))
        cluster.send_signal(signal.SIGHUP, "node-0")
        wait_until(lambda: cluster.send_request("GET", "/metrics", headers=basic).status == 401, "the token is revoked")
    logs = "".join(path.read_text() for path in (tmp_path / "logs").iterdir())
    assert logs and not any(secret in logs for secret in tokens.values())
