"""A cluster from `wintrail cluster init`, as in docs/deployment.md, whose processes are children of this one."""

import os
import signal
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Sequence

from .cluster import Cluster
from .http_client import Json
from .polling import wait_until
from .processes import is_group_running

_EXIT_TIMEOUT_SECONDS = 10


class DeployedCluster(Cluster):
    def __init__(self, binary: Path, directory: Path, log_directory: Path) -> None:
        super().__init__(binary, directory)
        self.log_directory = log_directory
        self.node_flags: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # By process name: replacements for `binary`, and additional environment variables.
        self.binaries: dict[str, Path] = {}
        self.environments: dict[str, dict[str, str]] = {}

    def run_cluster_command(self, command: str, *arguments: object,
                            check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run_text_command("cluster", command, "--config-dir", self.config_directory, *arguments, check=check)

    def list_processes(self, role: str | None = None) -> list[Json]:
        return [self.get_process(path.parent.name)
                for path in sorted(self.config_directory.glob(f"{role or '*'}-*/config.toml"))]

    def get_process(self, name: str) -> Json:
        config = tomllib.loads((self.config_directory / name / "config.toml").read_text())
        return {"name": name, "role": name.split("-")[0], "url": config["advertise_url"],
                "pid": self.processes[name].pid if name in self.processes else None}

    def make_command(self, name: str, config_directory: Path) -> list[object]:
        """`config_directory` is the process's own."""
        role = name.split("-")[0]
        return [self.binaries.get(name, self.binary), role, "--config", config_directory / "config.toml",
                *(self.node_flags if role == "node" else [])]

    def start_processes(self, *names: str) -> None:
        for name in names:
            if not self.is_running(name):
                self.spawn_process(name, self.make_command(name, self.config_directory / name))

    def spawn_process(self, name: str, command: Sequence[object]) -> None:
        with self.open_log(name) as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                env={**os.environ, **self.environments.get(name, {})})

    def open_log(self, name: str) -> BinaryIO:
        return (self.log_directory / f"{name}.log").open("ab")

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in filter(self.is_running, names):
            os.killpg(self.processes[name].pid, signal_number)

    def kill_processes(self, *names: str) -> None:
        """Returns when the processes and their children have closed their files."""
        self.send_signal(signal.SIGKILL, *names)
        for process in [self.processes.pop(name) for name in names if name in self.processes]:
            process.wait()
            with suppress(ChildProcessError):  # The first process of a PID namespace inherits the group's orphans.
                while True:
                    os.waitpid(-process.pid, 0)
            wait_until(lambda: not is_group_running(process.pid), _EXIT_TIMEOUT_SECONDS, f"{process.args!r} exits")
