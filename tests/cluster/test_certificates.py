"""Renewal, expiry metrics and other authorities, as docs/operations.md describes them."""

import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import tomllib

import pytest

from harness import make_tls_context
from local_cluster import LocalCluster, make_lines, wait_until

NODES = ["node-0", "node-1", "node-2"]
COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]
LEAF_EXTENSIONS = ["basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("secured"), 8560, ["--secure", "--shards", "2"]) as cluster:
        yield cluster


def send_admin_request(cluster, method, path, body=None, name="node-0"):
    return cluster.send_request(method, path, body, {"Authorization": "Bearer " + cluster.read_token("admin")}, name)


def reload_process(cluster, name):
    os.kill(cluster.get_process(name)["pid"], signal.SIGHUP)


def read_expiry_metrics(cluster):
    text = send_admin_request(cluster, "GET", "/metrics").body.decode()
    pairs = re.findall(r'^wintrail_certificate_expiry_timestamp_seconds{certificate="(.*)"} (.*)$', text, re.MULTILINE)
    return {name: float(value) for name, value in pairs}


def make_context(cluster):
    directory = cluster.config_directory / "node-1"
    return make_tls_context(directory / "ca.pem", directory)


def connect_tls(cluster, name, address_key, context=None, session=None):
    settings = tomllib.loads((cluster.directory / "config" / name / "config.toml").read_text())
    host, port = settings[address_key].split(":")
    plain_socket = socket.create_connection((host, int(port)), timeout=30)
    return (context or make_context(cluster)).wrap_socket(plain_socket, server_hostname=host, session=session)


def list_served_certificates(cluster, names=("node-0", "coordinator-0")):
    certificates = []
    for name in names:
        for address_key in ["listen", "peer_listen"]:
            with connect_tls(cluster, name, address_key) as tls_socket:
                certificates.append(tls_socket.getpeercert())
    return certificates


def get_expiry_seconds(certificate):
    return ssl.cert_time_to_seconds(certificate["notAfter"])


def count_days_until(unix_time):
    return round((unix_time - time.time()) / 86400)


def issue_certificate(certificate, key, issuer=None, extensions=(), day_count=30):
    """`issuer` is the pair of its certificate and key. Without `extensions`, the result is an authority."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
               "-subj", f"/CN={certificate.stem}", "-days", str(day_count), "-out", certificate, "-keyout", key]
    if issuer:
        command += ["-CA", issuer[0], "-CAkey", issuer[1]]
    for extension in extensions:
        command += ["-addext", extension]
    subprocess.run(command, check=True, capture_output=True)
    return certificate, key


def test_server_certificates_are_within_apples_limit(cluster):
    for certificate in list_served_certificates(cluster):
        assert get_expiry_seconds(certificate) - ssl.cert_time_to_seconds(certificate["notBefore"]) < 825 * 86400
        assert ("DNS", "localhost") in certificate["subjectAltName"]


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_client_can_resume_its_session(cluster, version):
    context = make_context(cluster)
    context.maximum_version = version
    session = None
    for is_resumed in [False, True, True]:
        with connect_tls(cluster, "node-0", "listen", context, session) as tls_socket:
            tls_socket.sendall(b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert tls_socket.recv(4096).startswith(b"HTTP/1.1 ")
            assert tls_socket.session_reused == is_resumed
            session = tls_socket.session


@pytest.mark.parametrize("offered_groups, expected_key", [("P-384:X25519", "X25519"), ("P-384", "secp384r1")])
def test_an_expensive_key_exchange_is_the_last_choice(cluster, offered_groups, expected_key):
    address = cluster.list_urls()[0].removeprefix("https://")
    output = subprocess.run(["openssl", "s_client", "-connect", address, "-groups", offered_groups],
                            input="", capture_output=True, text=True).stdout
    assert re.search(f"Temp Key: .*{expected_key}", output), output


def test_sighup_loads_renewed_certificates_on_every_link(cluster):
    config = cluster.directory / "config"
    for name in ["node-0", "coordinator-0"]:
        issue_certificate(config / name / "certificate.pem", config / name / "key.pem",
                          (config / "ca.pem", config / "ca-key.pem"),
                          [*LEAF_EXTENSIONS, "subjectAltName=IP:127.0.0.1"], day_count=3)
        reload_process(cluster, name)
    labels = ["client", "peer", "store", cluster.get_process("coordinator-0")["url"]]

    def are_all_valid_for(day_count):
        certificates = list_served_certificates(cluster)
        metrics = read_expiry_metrics(cluster)
        expiries = [*map(get_expiry_seconds, certificates), *(metrics.get(label, 0) for label in labels)]
        return set(map(count_days_until, expiries)) == {day_count}

    wait_until(lambda: are_all_valid_for(3), "the short-lived certificates are served and reported")
    cluster.run_text_command("cluster", "refresh-credentials", "--config-dir", config)
    for name in COORDINATORS + NODES:
        reload_process(cluster, name)
    wait_until(lambda: are_all_valid_for(820), "the renewed certificates are served and reported")
    assert send_admin_request(cluster, "POST", "/api/v1/insert", make_lines("renewed", 3)).status == 200


def test_unusable_files_leave_the_previous_certificate_in_use(cluster):
    expected = list_served_certificates(cluster, ["node-2"])
    key_file = cluster.directory / "config/node-2/key.pem"
    key = key_file.read_bytes()
    key_file.write_bytes((cluster.directory / "config/node-1/key.pem").read_bytes())
    reload_process(cluster, "node-2")
    wait_until(lambda: cluster.read_log("node-2").count("keeping the previous TLS files") == 3, "it is logged")
    key_file.write_bytes(key)
    assert list_served_certificates(cluster, ["node-2"]) == expected


@pytest.mark.parametrize("defect, name", [("not signed by a valid authority", "IP:127.0.0.1"),
                                          ("does not name 127.0.0.1", "IP:127.0.0.2"),
                                          ("does not name 127.0.0.1", "DNS:127.0.0.1")])
def test_certificate_that_clients_would_reject_is_not_adopted(cluster, tmp_path, defect, name):
    config = cluster.directory / "config"
    expected = list_served_certificates(cluster, ["node-0"])
    is_foreign = "authority" in defect
    issuer = issue_certificate(tmp_path / "ca.pem", tmp_path / "key.pem") if is_foreign else (
        config / "ca.pem", config / "ca-key.pem")
    issue_certificate(config / "node-0/certificate.pem", config / "node-0/key.pem", issuer,
                      [*LEAF_EXTENSIONS, f"subjectAltName={name}"])
    store_reload_count = cluster.read_log("node-0").count("of the store link")
    reload_process(cluster, "node-0")
    wait_until(lambda: cluster.read_log("node-0").count("of the store link") > store_reload_count, "it has reloaded")
    cluster.run_text_command("cluster", "refresh-credentials", "--config-dir", config)
    wait_until(lambda: defect in cluster.read_log("node-0"), "the defect is logged")
    assert list_served_certificates(cluster, ["node-0"]) == expected


def test_etcd_keeps_its_certificate_if_the_new_one_is_unverifiable(cluster, tmp_path):
    config = cluster.directory / "config"
    expected = list_served_certificates(cluster, ["coordinator-0"])
    issue_certificate(config / "coordinator-0/certificate.pem", config / "coordinator-0/key.pem",
                      issue_certificate(tmp_path / "ca.pem", tmp_path / "key.pem"),
                      [*LEAF_EXTENSIONS, "subjectAltName=IP:127.0.0.1"])
    try:
        reload_process(cluster, "coordinator-0")
        wait_until(lambda: "keeping the previous TLS files" in cluster.read_log("coordinator-0"), "it is logged")
        assert list_served_certificates(cluster, ["coordinator-0"]) == expected
    finally:
        cluster.run_text_command("cluster", "refresh-credentials", "--config-dir", config)
    assert (cluster.directory / "coordinator-0/tls").stat().st_mode & 0o077 == 0


def test_refresh_refuses_the_key_of_another_authority(cluster, tmp_path):
    config = shutil.copytree(cluster.directory / "config", tmp_path / "config")
    expected = (config / "node-0/certificate.pem").read_text()
    issue_certificate(tmp_path / "other.pem", config / "ca-key.pem")
    result = cluster.run_command("cluster", "refresh-credentials", "--config-dir", config, expected_exit_code=2)
    assert b"ca-key.pem" in result.stderr and (config / "node-0/certificate.pem").read_text() == expected


@pytest.mark.parametrize("command", [["refresh-credentials"], ["add-node", "--hosts", "127.0.0.9"]])
def test_invalid_token_file_is_refused_before_any_file_is_written(cluster, tmp_path, command):
    config = shutil.copytree(cluster.directory / "config", tmp_path / "config")
    token_file = config / "tokens.toml"
    token_file.write_text(token_file.read_text().replace("rights", "rigths", 1))

    def read_files():
        return {path: path.read_bytes() for path in config.glob("*/*")}

    expected = read_files()
    result = cluster.run_command("cluster", *command, "--config-dir", config, expected_exit_code=2)
    assert b"tokens.toml" in result.stderr and read_files() == expected


@pytest.mark.parametrize("name", ["node-0", "coordinator-0"])
def test_reload_signal_during_the_start_is_deferred(tmp_path, name):
    with LocalCluster(tmp_path / "cluster", 8580, ["--secure", "--shards", "1"]) as cluster:
        cluster.kill_processes(name)
        key_file = cluster.directory / "config" / name / "key.pem"
        saved_file = key_file.rename(tmp_path / "key.pem")
        os.mkfifo(key_file)
        log_path = tmp_path / "log"
        with log_path.open("w") as log, cluster.start_command(
                name.removesuffix("-0"), "--config", cluster.get_process(name)["config_file"], stderr=log) as process:
            try:
                # The process waits in its first read of the key until the pipe has data.
                with key_file.open("wb", buffering=0) as pipe:
                    saved_file.replace(key_file)
                    process.send_signal(signal.SIGHUP)
                    pipe.write(key_file.read_bytes())
                wait_until(lambda: process.poll() is not None or "reloaded the TLS files" in log_path.read_text(),
                           "the process has reloaded its files")
                assert process.poll() is None, log_path.read_text()
            finally:
                process.terminate()


def test_cluster_up_with_an_intermediate_authority_and_a_foreign_client_certificate(tmp_path):
    def issue(name, issuer=None, extensions=(), day_count=30):
        return issue_certificate(tmp_path / f"{name}.pem", tmp_path / f"{name}.key", issuer, extensions, day_count)

    intermediate = issue("intermediate", issue("root"), day_count=10)
    peer = issue("peer", intermediate, [*LEAF_EXTENSIONS, "subjectAltName=IP:127.0.0.1"])
    public_root = issue("public-root")
    public_intermediate = issue("public-intermediate", public_root)
    public = issue("public", public_intermediate, [*LEAF_EXTENSIONS, "subjectAltName=DNS:logs.example.com"])
    public[0].write_text(public[0].read_text() + public_intermediate[0].read_text())
    options = ["--secure", "--shards", "2"]
    for role in ["node", "coordinator"]:
        for key, path in [("ca", intermediate[0]), ("cert", peer[0]), ("key", peer[1])]:
            options += ["--set", f"{role}.tls_{key}_file={path}"]
    node_flags = ["--client-tls-cert-file", public[0], f"--client-tls-key-file={public[1]}"]
    with LocalCluster(tmp_path / "cluster", 8580, options, node_flags) as cluster:
        context = ssl.create_default_context(cafile=public_root[0])
        context.check_hostname = False
        cluster.make_tls_context = lambda: context
        assert send_admin_request(cluster, "POST", "/api/v1/insert", make_lines("foreign", 3)).status == 200
        day_counts = {name: count_days_until(expiry) for name, expiry in read_expiry_metrics(cluster).items()}
        assert day_counts == {"client": 30, "peer": 10, "store": 10}
