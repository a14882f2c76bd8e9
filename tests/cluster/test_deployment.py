"""docs/deployment.md, with loopback addresses as the machines."""

import os
import shutil
import socket

import pytest

from deployed_cluster import HOSTS, make_deployment, run_deployment
from local_cluster import WINTRAIL, send_request, wait_until
from operated_cluster import COORDINATORS, NODES, call_etcd


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with run_deployment(tmp_path_factory.mktemp("secured"), 8300) as deployment:
        yield deployment


@pytest.fixture(scope="module")
def foreign_credentials(tmp_path_factory):
    with make_deployment(tmp_path_factory.mktemp("foreign"), 8310) as foreign_deployment:
        foreign_deployment.initialize()
    return foreign_deployment.config_directory / "node-0"


def is_connection_accepted(port, context):
    """In TLS 1.3 the server judges the client's certificate after the client's handshake has ended."""
    with socket.create_connection((HOSTS[0], port), timeout=10) as plain_socket:
        try:
            with context.wrap_socket(plain_socket, server_hostname=HOSTS[0]) as tls_socket:
                tls_socket.settimeout(0.5)
                return tls_socket.recv(1) != b""
        except TimeoutError:
            return True
        except OSError:
            return False


def check_port_needs_a_cluster_certificate(deployment, port, foreign_credentials):
    assert is_connection_accepted(port, deployment.make_tls_context(deployment.config_directory / "node-1"))
    assert not is_connection_accepted(port, deployment.make_tls_context())
    assert not is_connection_accepted(port, deployment.make_tls_context(foreign_credentials))
    with pytest.raises(OSError):
        call_etcd(f"http://{HOSTS[0]}:{port}", "/version")


@pytest.mark.parametrize("port_offset", [1, 2, 3], ids=["peer", "store", "store peer"])
def test_internal_port_refuses_missing_and_foreign_certificates(deployment, foreign_credentials, port_offset):
    check_port_needs_a_cluster_certificate(deployment, deployment.base_port + port_offset, foreign_credentials)


def test_coordinator_without_a_store_refuses_them_too(tmp_path, foreign_credentials):
    with make_deployment(tmp_path, 8320) as deployment:
        deployment.initialize()
        deployment.start_processes("coordinator-0")
        wait_until(lambda: "waiting" in (tmp_path / "coordinator-0.log").read_text(), "the coordinator waits")
        check_port_needs_a_cluster_certificate(deployment, deployment.base_port + 2, foreign_credentials)


@pytest.mark.parametrize("path, body, allowed_tokens", [
    ("/api/v1/insert", b"line", {"insert", "admin"}),
    ("/api/v1/query?query=%7B%7D", None, {"query", "admin"}),
    ("/api/v1/admin/merges/resume", b"", {"admin"}),
    ("/api/v1/admin/delete", b"query={}&dry_run", {"admin"}),
    ("/loki/api/v1/delete", None, {"admin"}),
])
def test_client_port_needs_a_token_with_the_right(deployment, path, body, allowed_tokens):
    def get_http_status(url, secret):
        headers = {"Content-Type": "application/x-www-form-urlencoded"} if body is not None else {}
        headers |= {"Authorization": f"Bearer {secret}"} if secret else {}
        method = "GET" if body is None else "POST"
        return send_request(method, url, path, body, headers, deployment.make_tls_context(), timeout=30).status

    url = deployment.list_urls()[0]
    assert get_http_status(url, None) == 401
    assert get_http_status(url, "0" * 48) == 401
    for name in ["insert", "query", "admin"]:
        assert get_http_status(url, deployment.read_token(name)) == (200 if name in allowed_tokens else 403)
    with pytest.raises(OSError):
        get_http_status(url.replace("https", "http"), None)


def test_secrets_stay_in_private_files(deployment):
    deployment.check_lines()
    visible_text = "".join(path.read_text() for path in deployment.directory.glob("*.log"))
    visible_text += "".join(path.read_text() for path in deployment.config_directory.glob("*/config.toml"))
    assert not any(deployment.read_token(name) in visible_text for name in ["insert", "query", "admin"])
    assert all(path.stat().st_mode & 0o077 == 0 for path in deployment.config_directory.rglob("*"))
    assert not list(deployment.config_directory.glob("*/ca-key.pem"))


def test_init_and_bootstrap_refuse_to_run_twice(deployment):
    assert "is not empty" in deployment.run_cluster_command("init", "--hosts", "a,b,c", check=False).stderr
    assert "has been bootstrapped" in deployment.run_cluster_command("bootstrap", check=False).stderr


@pytest.mark.parametrize("flags, expected_message", [
    (["--hosts", "a,b"], "need 3 machines"),
    (["--hosts", "a, b, A"], "lists a twice"),
    (["--hosts", "a,b,c:3100"], "without a port"),
    (["--hosts", "a,b,c", "--sites", "x"], "one for each"),
    (["--hosts", "a,b,c", "--set", "node-7.retention=1d"], "no process named"),
    (["--hosts", "a,b,c", "--set", "node.retenton=1d"], 'unknown key "retenton"'),
    (["--hosts", "a,b,c", "--set", "coordinator-1.retention=1d"], 'unknown key "retention"'),
    (["--hosts", "a,b,c", "--set", "node-1.retention=soon"], "soon"),
    (["--hosts", "a,b,c", "--set", "coordinator.etcd-threads=0"], "--etcd-threads"),
    (["--hosts", "a,b,c", "--set", "node.send_bandwidth=0"], "greater than 0"),
    (["--hosts", "a,b,c", "--set", "node-0.listen=3100"], "expected host:port"),
    (["--hosts", "a,b,c", "--set", "node.store_endpoints=etcd-1:2379"], "etcd-1:2379"),
    (["--hosts", "a,b,c", "--set", "coordinator.etcd_flag=--wal-dir=/wal"], "manages etcd's files"),
    *[(["--hosts", "a,b,c", "--set", f"{target}.{assignment}"], expected_message)
      for target in ["node-0", "coordinator-0"] for assignment, expected_message in [
          ("listen=a:99999", "not host:port"), ("peer_listen=a:port", "not host:port"),
          ("peer_advertise=a", "expected host:port"), ("peer_advertise=a:-1", "not host:port"),
          ("advertise_url=a:3100", "is not http://"), ("advertise_url=https://a:99999", "not host:port"),
          ("name=", "must not be empty"), ("data_dir=", "must not be empty")]],
    (["--hosts", "a,b,c", "--set", "coordinator-0.name=a,b"], "invalid --name"),
    (["--hosts", "a,b,c", "--set", "coordinator-0.advertise_url="], "is not http://"),
])
def test_init_refuses_a_bad_description_and_writes_nothing(tmp_path, flags, expected_message):
    with make_deployment(tmp_path, 8350) as deployment:
        result = deployment.run_cluster_command("init", *flags, check=False)
    assert result.returncode == 2 and expected_message in result.stderr
    assert not os.listdir(tmp_path)


def test_dead_machine_is_replaced_by_one_at_a_new_address(tmp_path):
    new_host = "127.0.0.4"
    with run_deployment(tmp_path, 8330) as deployment:
        def read_log(name):
            return (tmp_path / f"{name}.log").read_text()

        for name in ["node-2", "coordinator-2"]:
            deployment.kill_processes(name)
        old_config = shutil.copytree(tmp_path / "machines/coordinator-2", tmp_path / "old-config")
        old_data = (tmp_path / "data/coordinator-2").rename(tmp_path / "old-data")
        (tmp_path / "coordinator-2.log").unlink()
        deployment.run_cluster_command("add-node", "--hosts", new_host, *deployment.node_port_flags)
        deployment.run_cluster_command("replace-coordinator", "coordinator-2", "--host", new_host,
                                       *deployment.store_port_flags)
        deployment.run_cluster_command("refresh-credentials")
        deployment.start_processes("node-3", "coordinator-2")
        wait_until(lambda: len(deployment.get_status()["nodes"]) == 4, "node-3 has joined")
        deployment.run_text_command("admin", "replace-node", "node-2", "node-3")
        deployment.wait_until_settled()
        wait_until(lambda: ": voting" in read_log("coordinator-2"), "the new coordinator votes")
        wait_until(lambda: {coordinator["state"] for coordinator in deployment.get_status()["coordinators"]}
                   == {"voting"}, "the status finds it, although nodes still have the old address")

        deployment.spawn_process("old", [WINTRAIL, "coordinator", "--config",
                                         old_config / "config.toml", "--data-dir", old_data])
        wait_until(lambda: "another member named coordinator-2" in read_log("old"), "the old coordinator stays out")
        for name in ["node-0", "coordinator-0"]:
            deployment.kill_processes(name)
        deployment.insert_lines(4)
        deployment.check_lines()


def test_nodes_use_an_etcd_that_the_operator_runs(tmp_path):
    store_url, peer_url = "http://127.0.0.1:8342", "http://127.0.0.1:8343"
    with make_deployment(tmp_path, 8340) as deployment:
        deployment.spawn_process("etcd", [
            "etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", store_url, "--advertise-client-urls",
            store_url, "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url, "--initial-cluster",
            f"default={peer_url}"])
        deployment.initialize("--store-endpoints", store_url, "--set", "node.store_prefix=/logs/")
        assert not list(deployment.config_directory.glob("coordinator-*"))
        deployment.run_cluster_command("bootstrap")
        deployment.start_processes(*NODES)
        deployment.wait_until_settled()
        deployment.insert_lines(4)
        deployment.check_lines()
        all_keys = call_etcd(store_url, "/v3/kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]
        assert {pair["key"][:8] for pair in all_keys} == {"L2xvZ3Mv"}, "every key must start with /logs/ (in base64)"


def test_gateway_only_nodes_serve_clients_and_take_no_replica(tmp_path):
    with make_deployment(tmp_path, 8390) as deployment:
        urls = ["https://127.0.0.4:8390", "https://127.0.0.5:8390"]
        assert deployment.initialize("--gateway-hosts", "127.0.0.4").endswith(f"clients over: {urls[0]}\n")
        deployment.start_processes(*COORDINATORS, *NODES, "node-3")
        deployment.run_cluster_command("bootstrap")
        deployment.run_cluster_command("add-node", "--hosts", "127.0.0.5", "--gateway-only",
                                       *deployment.node_port_flags)
        deployment.start_processes("node-4")
        deployment.wait_until_settled(lambda status: len(status["nodes"]) == 5)
        deployment.run_text_command("admin", "rebalance")
        for url in urls:
            deployment.environment["WINTRAIL_URL"] = url
            deployment.wait_until_settled()
            deployment.insert_lines(2)
            deployment.check_lines()
        assert {name for shard in deployment.get_status()["shards"] for name in shard["placement"]} == set(NODES)
        assert [node["gateway_only"] for node in deployment.get_status()["nodes"]] == [False] * 3 + [True] * 2
