"""A cluster from `cluster init`, with loopback addresses as the machines."""

import json
import shutil
import ssl
import subprocess
from contextlib import ExitStack, contextmanager

from local_cluster import WINTRAIL
from operated_cluster import COORDINATORS, NODES, OperatedCluster

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


class Deployment(OperatedCluster):
    """Uses four ports from `base_port`: clients, peers, the store, and the store's peers."""

    def __init__(self, directory, base_port, exit_stack):
        super().__init__(directory, base_port)
        self.environment["WINTRAIL_URL"] = ",".join(f"https://{host}:{base_port}" for host in HOSTS)
        self.config_directory = directory / "production"
        self.base_port = base_port
        self.exit_stack = exit_stack
        self.processes = {}
        self.node_port_flags = ["--port", base_port, "--peer-port", base_port + 1]
        self.store_port_flags = ["--store-port", base_port + 2, "--store-peer-port", base_port + 3]

    def run_cluster_command(self, command, *arguments, check=True):
        return self.run_text_command("cluster", command, "--config-dir", self.config_directory, *arguments, check=check)

    def initialize(self, *flags):
        description = self.directory / "description.toml"
        description.write_text(f"hosts = {json.dumps(HOSTS)}\ndata_root = '{self.directory}/data'\n")
        shard_flags = [] if "--restore-from" in flags else ["--shards", 4]
        result = self.run_cluster_command("init", "--config", description, *self.node_port_flags,
                                          *self.store_port_flags, *shard_flags, *flags)
        self.environment |= {"WINTRAIL_CA_FILE": str(self.config_directory / "ca.pem"),
                             "WINTRAIL_TOKEN": self.read_secret("admin")}
        return result.stdout

    def read_secret(self, name):
        return (self.config_directory / f"{name}.token").read_text().strip()

    def spawn_process(self, name, command):
        with open(self.directory / f"{name}.log", "a") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.kill)

    def start_processes(self, *names):
        """Each runs from a copy of its own directory alone, as on its machine."""
        for name in names:
            copy = shutil.copytree(self.config_directory / name, self.directory / "machines" / name, dirs_exist_ok=True)
            self.spawn_process(name, [WINTRAIL, name.split("-")[0], "--config", copy / "config.toml"])

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def make_tls_context(self, credentials_directory=None):
        context = ssl.create_default_context(cafile=self.config_directory / "ca.pem")
        if credentials_directory:
            context.load_cert_chain(credentials_directory / "certificate.pem", credentials_directory / "key.pem")
        return context


@contextmanager
def make_deployment(directory, base_port):
    directory.mkdir(exist_ok=True)
    with ExitStack() as exit_stack:
        yield Deployment(directory, base_port, exit_stack)


@contextmanager
def run_deployment(directory, base_port):
    with make_deployment(directory, base_port) as deployment:
        deployment.initialize()
        deployment.start_processes(*COORDINATORS, *NODES)
        deployment.run_cluster_command("bootstrap")
        deployment.wait_until_settled()
        deployment.insert_lines(4)
        yield deployment
