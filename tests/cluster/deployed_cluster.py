"""A cluster from `cluster init`, with loopback addresses as the machines."""

import json
import shutil
from contextlib import contextmanager

from harness import DeployedCluster
from operated_cluster import COORDINATORS, NODES, Operations

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


class Deployment(Operations, DeployedCluster):
    """Uses four ports from `base_port`: clients, peers, the store, and the store's peers."""

    def __init__(self, directory, base_port):
        super().__init__(directory, directory)
        self.environment["WINTRAIL_URL"] = ",".join(f"https://{host}:{base_port}" for host in HOSTS)
        self.config_directory = directory / "production"
        self.base_port = base_port
        self.node_port_flags = ["--port", base_port, "--peer-port", base_port + 1]
        self.store_port_flags = ["--store-port", base_port + 2, "--store-peer-port", base_port + 3]

    def initialize(self, *flags):
        description = self.directory / "description.toml"
        description.write_text(f"hosts = {json.dumps(HOSTS)}\ndata_root = '{self.directory}/data'\n")
        shard_flags = [] if "--restore-from" in flags else ["--shards", 4]
        result = self.run_cluster_command("init", "--config", description, *self.node_port_flags,
                                          *self.store_port_flags, *shard_flags, *flags)
        self.environment |= self.get_credential_variables()
        return result.stdout

    def make_command(self, name, config_directory):
        """Each process runs from a copy of its own directory alone, as on its machine."""
        copy = shutil.copytree(config_directory, self.directory / "machines" / name, dirs_exist_ok=True)
        return super().make_command(name, copy)


@contextmanager
def make_deployment(directory, base_port):
    directory.mkdir(exist_ok=True)
    deployment = Deployment(directory, base_port)
    try:
        yield deployment
    finally:
        deployment.kill_processes(*deployment.processes)


@contextmanager
def run_deployment(directory, base_port):
    with make_deployment(directory, base_port) as deployment:
        deployment.initialize()
        deployment.start_processes(*COORDINATORS, *NODES)
        deployment.run_cluster_command("bootstrap")
        deployment.wait_until_settled()
        deployment.insert_lines(4)
        yield deployment
