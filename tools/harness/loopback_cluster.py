"""A cluster from `wintrail cluster up`, which starts the processes itself."""

import json
import subprocess
from contextlib import contextmanager
from typing import Iterator, Self

from .cluster import Cluster
from .http_client import Json


class LoopbackCluster(Cluster):
    def run_cluster_command(self, command: str, *arguments: object,
                            check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run_text_command("cluster", command, "--data-dir", self.directory, *arguments, check=check)

    def list_processes(self, role: str | None = None) -> list[Json]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if role in (None, process["role"])]

    def list_node_pids(self) -> list[int]:
        return [node["pid"] for node in self.list_processes("node")]

    def start_processes(self, *names: str) -> None:
        self.run_cluster_command("start", *names)

    def start_all(self, *flags: object) -> None:
        """Creates, extends or restarts the cluster. `flags` are those of `wintrail cluster up`."""
        self.run_cluster_command("up", "--detach", *flags)

    @contextmanager
    def run_all(self, *flags: object) -> Iterator[Self]:
        try:
            self.start_all(*flags)
            yield self
        finally:
            self.run_cluster_command("down")
