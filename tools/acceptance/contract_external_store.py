"""docs/deployment.md, "With your own etcd": three members with their own authority, from the `etcd` in PATH."""

import json
import subprocess
import time
from pathlib import Path

from harness import Machine, Response, poll_until, run_command
from harness.namespaces import create_network

from .deployment import Deployment
from .scenario import Environment, register_scenario


class _ExternalStore:
    def __init__(self, machines: list[Machine], directory: Path, log_directory: Path) -> None:
        self._machines, self._log_directory = machines, log_directory
        self.ca_file, self.certificate_file, self.key_file = (directory / name for name in ["ca", "certificate", "key"])
        self.endpoints = ",".join(f"https://{machine.address}:2379" for machine in machines)
        request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
        run_command(*request, "-subj", "/CN=authority", "-keyout", directory / "ca-key", "-out", self.ca_file)
        run_command(*request, "-subj", "/CN=member", "-CA", self.ca_file, "-CAkey", directory / "ca-key", "-keyout",
                    self.key_file, "-out", self.certificate_file, "-addext", "basicConstraints=CA:FALSE", "-addext",
                    "subjectAltName=IP:127.0.0.1," + ",".join(f"IP:{machine.address}" for machine in machines))
        self.members = [self.start_member(index) for index in range(3)]

    def start_member(self, index: int) -> subprocess.Popen[bytes]:
        machine = self._machines[index]
        flags = {"name": index, "data-dir": machine.disk / "etcd", "listen-client-urls": "https://0.0.0.0:2379",
                 "advertise-client-urls": f"https://{machine.address}:2379", "listen-peer-urls": "http://0.0.0.0:2380",
                 "initial-advertise-peer-urls": f"http://{machine.address}:2380", "client-cert-auth": "true",
                 "initial-cluster": ",".join(f"{number}=http://{other.address}:2380"
                                             for number, other in enumerate(self._machines)),
                 "trusted-ca-file": self.ca_file, "cert-file": self.certificate_file, "key-file": self.key_file,
                 "auto-compaction-retention": "1h", "quota-backend-bytes": 8 * 2**20}
        with (self._log_directory / f"etcd-{index}.log").open("ab") as log:
            return subprocess.Popen([*machine.command_prefix, "etcd", *(f"--{name}={value}" for name, value
                                                                        in flags.items())], stdout=log, stderr=log)

    def run_etcdctl(self, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(["etcdctl", "--endpoints", self.endpoints, "--cacert", self.ca_file, "--cert",
                               self.certificate_file, "--key", self.key_file, *arguments], input=stdin,
                              capture_output=True, text=True)


def _create_cluster(environment: Environment) -> tuple[Deployment, _ExternalStore]:
    cluster = Deployment(environment.binary, environment.scratch_directory, environment.log_directory,
                         environment.recorder)
    create_network()
    cluster.machines = [Machine(index, cluster.directory) for index in range(3)]
    cluster.urls += [cluster.get_url(index) for index in range(3)]
    cluster.node_flags = ["--threads", "2"]
    store = _ExternalStore(cluster.machines, cluster.directory, environment.log_directory)
    settings = {"prefix": "/logs/", "tls_ca_file": store.ca_file, "tls_cert_file": store.certificate_file,
                "tls_key_file": store.key_file}
    cluster.initialize("--shards", 2, "--store-endpoints", store.endpoints,
                       *(f"--set=node.store_{name}={value}" for name, value in settings.items()))
    cluster.client = cluster.create_client()
    cluster.start("node-0", "node-1", "node-2")
    cluster.run_cluster_command("bootstrap")
    environment.recorder.expect_at_most("OP24", "seconds until the cluster is healthy",
                                        poll_until(lambda: cluster.get_status().get("health") == "healthy", 60), 60)
    return cluster, store


@register_scenario
def use_own_etcd(environment: Environment) -> None:
    (cluster, store), recorder = _create_cluster(environment), environment.recorder
    recorder.add("measurement", text=run_command("etcd", "--version").splitlines()[0])
    recorder.expect_equal("OP24", "coordinators", list(cluster.config_directory.glob("coordinator-*")), [])
    keys: list[str] = []

    def insert_line(key: str) -> Response:
        return cluster.client.send("POST", cluster.urls[len(keys) % 3], "/api/v1/insert", f"{key}\n".encode(),
                                   {"Idempotency-Key": key})

    def expect_insert(key: str) -> None:
        keys.append(key)
        recorder.expect_at_most("OP24", f"seconds to insert {key}",
                                poll_until(lambda: insert_line(key).status == 200, 10), 10)

    for index in range(3):
        store.members[index].kill()
        store.members[index].wait()
        expect_insert(f"without-member-{index}")
        store.members[index] = store.start_member(index)
        poll_until(lambda: store.run_etcdctl("endpoint", "health").returncode == 0, 30)
    recorder.expect_equal("OP24", "prefixes of the keys", sorted({
        key[:6] for key in store.run_etcdctl("get", "--prefix", "", "--keys-only").stdout.split()}), ["/logs/"])
    poll_until(lambda: "space exceeded" in store.run_etcdctl("put", "filler", stdin="x" * 10**6).stderr, 30)
    time.sleep(1)
    recorder.expect_equal("CHECKER", "the alarm", "NOSPACE" in store.run_etcdctl("alarm", "list").stdout, True)
    response = insert_line("after-the-alarm")
    recorder.expect_equal("OP24", f"an insert under NOSPACE: {response.body!r}",
                          [response.status, "retry-after" in response.headers], [503, True])
    recorder.expect_equal("OP24", "a query under NOSPACE", cluster.run_client("query", "{}").returncode, 0)
    revision = json.loads(store.run_etcdctl("get", "filler", "-w", "json").stdout)["header"]["revision"]
    for command in [f"compact --physical {revision}", "defrag", "alarm disarm"]:
        store.run_etcdctl(*command.split())
    expect_insert("after-the-alarm")
    recorder.expect_equal("OP24", "stored lines", sorted(cluster.run_client("query", "{}", "--output", "raw").stdout
                                                         .split()), sorted(keys))
