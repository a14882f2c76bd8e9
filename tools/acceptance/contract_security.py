"""Tokens, TLS, and the refusal to run unprotected, on the scenario's own cluster."""

import base64
import select
import signal
import socket
import subprocess

from harness import poll_until
from harness.namespaces import SECOND_CLIENT_ADDRESS, create_network

from .client import Client
from .deployment import Deployment
from .local_cluster import LocalCluster
from .record import Recorder
from .scenario import Environment, register_scenario

_ENDPOINTS = {
    "insert": ["POST /api/v1/insert", "POST /v1/logs", "POST /otlp/v1/logs", "POST /loki/api/v1/push", "POST /_bulk",
               "POST /index/_bulk"],
    "query": ["GET /api/v1/query", "POST /api/v1/query", "GET /api/v1/tail", "GET /api/v1/fields",
              "GET /api/v1/fields/a/values", "GET /loki/api/v1/labels", "GET /loki/api/v1/query_range",
              "GET /loki/api/v1/tail", "GET /api/v1/status", "GET /api/v1/shards/0", "GET /api/v1/shards/0/log",
              "GET /metrics"],
    "admin": [f"POST /api/v1/admin/{path}" for path in ["merges/resume", "drain", "undrain", "remove-node", "rebalance",
                                                        "replace-node", "restore-log"]]}


def _check_rights(cluster: Deployment, recorder: Recorder) -> None:
    client = Client(cluster.config_directory / "ca.pem")

    def get_status(endpoint: str, authorization: str | None, **headers: str) -> int:
        method, path = endpoint.split()
        return client.send(method, cluster.urls[0], path,
                           headers={**headers, **({"Authorization": authorization} if authorization else {})}).status

    for right, endpoints in _ENDPOINTS.items():
        token, other = cluster.read_token(right), cluster.read_token("query" if right == "insert" else "insert")
        for endpoint in endpoints:
            recorder.expect_equal("SEC1", endpoint, [get_status(endpoint, authorization) for authorization in [
                None, "Bearer ", f"Bearer {token[:-1]}", f"Bearer {token}x", f"Bearer {other}"]], [401] * 4 + [403])
    poll_until(lambda: get_status("GET /ready", None) == 200, 15)  # The documented time for TLS connections to peers.
    basic = "Basic " + base64.b64encode(f"user:{cluster.read_token('query')}".encode()).decode()
    recorder.expect_equal("SEC1", "basic authentication, then from another origin", [
        get_status("GET /metrics", basic), get_status("GET /metrics", basic, Origin="https://other.example") // 100,
        get_status("GET /ready", None)], [200, 4, 200])
    for path in ["/ui/../metrics", "/ui/%2e%2e/metrics", "/ui/../config.toml", "//metrics"]:
        recorder.expect_equal("SEC1", path, get_status(f"GET {path}", None) // 100, 4)
    old_token, tokens_file = cluster.read_token("query"), cluster.config_directory / "node-0/tokens.toml"
    tokens_file.write_text(tokens_file.read_text().replace(old_token, "n" * 32))
    cluster.processes["node-0"].send_signal(signal.SIGHUP)
    poll_until(lambda: get_status("GET /metrics", "Bearer " + "n" * 32) == 200, 5)
    recorder.expect_equal("SEC4", "the new and the old token after SIGHUP", [
        get_status("GET /metrics", f"Bearer {token}") for token in ["n" * 32, old_token]], [200, 401])


@register_scenario
def require_credentials(environment: Environment) -> None:
    cluster, recorder = environment.create_deployment(3, 1), environment.recorder
    _check_rights(cluster, recorder)
    address, client = cluster.machines[0].address, Client(cluster.config_directory / "ca.pem")
    for url in [f"{scheme}://{address}:{port}" for scheme in ["http", "https"] for port in [3200, 3379, 3380]] + [
            f"http://{address}:3100"]:
        recorder.expect_equal("SEC2", f"{url} without a certificate", client.get(url, "/version").status in (0, 400),
                              True)
    recorder.expect_equal("SEC2", "secrets that other users can read", [
        str(path) for pattern in ["*key.pem", "*.token", "tokens.toml"]
        for path in cluster.config_directory.rglob(pattern) if path.stat().st_mode & 0o077], [])
    for token, expected in [("", 4), (cluster.read_token("insert"), 4), (cluster.read_token("admin"), 0)]:
        recorder.expect_equal("CLI4", "exit code of a query", subprocess.run(
            [cluster.binary, "query", "{}"], env={**cluster.get_client_environment(), "WINTRAIL_TOKEN": token},
            capture_output=True).returncode, expected)


@register_scenario
def refuse_unsafe_starts(environment: Environment) -> None:
    cluster = LocalCluster(environment)
    for headers in [{"Host": "other.example"}, {"Origin": "http://other.example"}, {"Origin": "null"},
                    {"Host": "localhost.other.example"}, {"Origin": "http://127.0.0.1.other.example"}]:
        cluster.expect_equal("SEC3", str(headers), cluster.insert(b"line\n", headers).status // 100, 4)
    cluster.run_cluster_command("stop", "node-0", "node-1", "coordinator-0")
    for promise, name, flags in [
            ("SEC3", "node-0", ["--listen", "0.0.0.0:3100"]), ("SEC3", "node-0", ["--peer-listen", "0.0.0.0:3103"]),
            ("SEC3", "coordinator-0", ["--listen", "0.0.0.0:3106"]),
            ("OP14", "node-0", ["--data-dir", cluster.get_process("node-1")["data_dir"]]),
            ("OP14", "node-0", ["--cluster-id", "1" * 16]),
            ("OP14", "node-2", ["--listen", "127.0.0.1:3150", "--peer-listen", "127.0.0.1:3151"])]:
        process = cluster.get_process(name)
        exit_code = subprocess.run(["timeout", "5", cluster.binary, process["role"], "--config", process["config_file"],
                                    *flags], capture_output=True).returncode
        cluster.expect_equal(promise, f"{name} {flags} exits with {exit_code}", exit_code in (1, 2), True)


@register_scenario
def withhold_token_without_tls(environment: Environment) -> None:
    create_network()
    with socket.create_server((SECOND_CLIENT_ADDRESS, 3100)) as server:
        result = subprocess.run([environment.binary, "query", "{}", "--url", f"http://{SECOND_CLIENT_ADDRESS}:3100"],
                                env={"WINTRAIL_TOKEN": "s" * 32}, capture_output=True, text=True, timeout=150)
        environment.recorder.expect_equal("SEC5", f"exit code, and whether it connected: {result.stderr}",
                                          [result.returncode, bool(select.select([server], [], [], 0)[0])], [2, False])
