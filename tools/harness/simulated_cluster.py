"""A deployed cluster, with TLS and tokens, on simulated machines."""

from pathlib import Path

from .deployed_cluster import DeployedCluster
from .http_client import Json
from .machine import Machine


class SimulatedCluster(DeployedCluster):
    """Machine i runs node-i, and coordinator-i if i < 3. Both keep their data on the machine's one disk."""

    def __init__(self, binary: Path, directory: Path, log_directory: Path) -> None:
        super().__init__(binary, directory, log_directory)
        self.machines: list[Machine] = []
        self.moved_machines: dict[str, Machine] = {}  # By process name: exceptions to the rule above.

    def initialize(self, *flags: object) -> None:
        self.run_cluster_command("init", *flags, "--hosts", ",".join(machine.address for machine in self.machines))

    def get_machine(self, name: str) -> Machine:
        return self.moved_machines.get(name) or self.machines[int(name.split("-")[1])]

    def get_data_directory(self, name: str) -> Path:
        return self.get_machine(name).disk / name

    def get_process(self, name: str) -> Json:
        location = {"machine": self.get_machine(name).name, "data_dir": str(self.get_data_directory(name))}
        return super().get_process(name) | location

    def make_command(self, name: str, config_directory: Path) -> list[object]:
        return [*self.get_machine(name).command_prefix, *super().make_command(name, config_directory), "--data-dir",
                self.get_data_directory(name)]
