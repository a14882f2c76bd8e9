"""Starts a real cluster and signals its processes."""

import json
import os
import re
import signal
import subprocess
import tomllib
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

from .http_client import HttpClient
from .machines import Machine
from .system import is_group_running, read_process_status, run_command, wait_until

START_TIMEOUT_SECONDS = 120
SANITIZER_REPORT_PATTERN = re.compile(r"(?:ERROR|WARNING|FATAL): \w+Sanitizer.*|runtime error: .*")


@dataclass(eq=False)
class Process:
    name: str
    machine: str
    url: str
    data_directory: Path
    pid: int | None = None  # None while it is meant to be stopped. It leads the process group.


class Cluster(ABC):
    def __init__(self, binary_directory: Path, directory: Path) -> None:
        self.wintrail = binary_directory / "wintrail"
        self.directory = directory
        self.client = self.store_client = HttpClient()
        self.credential_flags: list[str] = []
        self.nodes: list[Process] = []
        self.coordinators: list[Process] = []
        self.machines: dict[str, Machine] = {}
        self.unexpected_exits: list[str] = []

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    @abstractmethod
    def _launch_process(self, process: Process) -> int:
        """Returns the pid."""

    def get_processes(self, machine: str | None = None) -> list[Process]:
        return [process for process in self.coordinators + self.nodes if machine in (None, process.machine)]

    def get_node(self, name: str) -> Process:
        return next(node for node in self.nodes if node.name == name)

    def start_processes(self, processes: Iterable[Process]) -> None:
        for process in processes:
            if process.pid is None:
                process.pid = self._launch_process(process)

    def send_signal(self, processes: Iterable[Process], signal_number: int) -> None:
        for process in processes:
            if process.pid is not None and not read_process_status(process.pid):
                self.unexpected_exits.append(process.name)
                process.pid = None
            if process.pid is not None:
                os.killpg(process.pid, signal_number)

    def stop_processes(self, processes: list[Process], signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(processes, signal_number)
        self.wait_for_exit(processes)

    def wait_for_exit(self, processes: list[Process]) -> None:
        for process in processes:
            wait_until(lambda: process.pid is None or not is_group_running(process.pid), START_TIMEOUT_SECONDS,
                       f"{process.name} exits", 0.02)
            process.pid = None

    def run_admin_command(self, *arguments: str) -> None:
        urls = ",".join(node.url for node in self.nodes if node.pid is not None)
        run_command(self.wintrail, "admin", *arguments, "--url", urls, *self.credential_flags)

    def get_status(self) -> dict[str, Any]:
        """Empty if no node answers."""
        responses = (self.client.get(node.url, "/api/v1/status") for node in self.nodes if node.pid is not None)
        return next((response.body for response in responses if response.is_ok), {})

    def get_store_status(self, coordinator: Process) -> dict[str, Any]:
        response = self.store_client.post(coordinator.url, "/v3/maintenance/status", b"{}", timeout=3)
        return dict(response.body) if response.is_ok else {}

    def find_store_leader(self) -> Process | None:
        statuses = ((coordinator, self.get_store_status(coordinator)) for coordinator in self.coordinators)
        return next((coordinator for coordinator, status in statuses
                     if status and status.get("leader") == status["header"]["member_id"]), None)

    def is_store_complete(self) -> bool:
        statuses = [self.get_store_status(coordinator) for coordinator in self.coordinators]
        return all(status.get("leader") and not status.get("isLearner") for status in statuses)

    def wait_until_healthy(self, timeout: float = START_TIMEOUT_SECONDS) -> float:
        return wait_until(lambda: self.get_status().get("health") == "healthy" and self.is_store_complete(), timeout,
                          "the cluster is healthy and three coordinators vote")

    def read_peak_memory(self) -> int:
        """The most bytes that any running node has had resident since it started."""
        statuses = "".join(Path(f"/proc/{node.pid}/status").read_text() for node in self.nodes if node.pid is not None)
        return 1024 * max(map(int, re.findall(r"VmHWM:\s+(\d+) kB", statuses)), default=0)

    def find_process_failures(self) -> list[str]:
        failures = [f"{name} exited by itself" for name in self.unexpected_exits]
        for path in sorted(self.directory.glob("logs/*.log")):
            reports = set(SANITIZER_REPORT_PATTERN.findall(path.read_text(errors="replace")))
            failures += [f"{path}: {report}" for report in sorted(reports)]
        return failures


class LoopbackCluster(Cluster):
    """`wintrail cluster up`."""

    def __init__(self, binary_directory: Path, directory: Path, base_port: int, node_count: int, shard_count: int,
                 node_flags: list[str], machine_count: int) -> None:
        super().__init__(binary_directory, directory)
        self._node_flags = ["--", *node_flags] if node_flags else []
        self._start_cluster("--nodes", node_count, "--shards", shard_count, "--machines", machine_count, "--base-port",
                            base_port)

    def add_nodes(self, count: int) -> list[Process]:
        """Each is a machine of its own. Every process must be running."""
        self._start_cluster("--nodes", len(self.nodes) + count)
        return self.nodes[-count:]

    def _start_cluster(self, *flags: str | int) -> None:
        run_command(self.wintrail, "cluster", "up", "--data-dir", self.directory, "--detach", *flags, *self._node_flags)
        known_names = {process.name for process in self.get_processes()}
        for entry in self._read_process_list():
            process = Process(entry["name"], entry["machine"], entry["url"], Path(entry["data_dir"]), entry["pid"])
            if process.name not in known_names:
                (self.nodes if entry["role"] == "node" else self.coordinators).append(process)

    def _read_process_list(self) -> list[dict[str, Any]]:
        return list(json.loads((self.directory / "cluster.json").read_text())["processes"])

    def _launch_process(self, process: Process) -> int:
        run_command(self.wintrail, "cluster", "start", "--data-dir", self.directory, process.name)
        return int(next(entry["pid"] for entry in self._read_process_list() if entry["name"] == process.name))


class NamespaceCluster(Cluster):
    """The documented deployment, with TLS and tokens, on simulated machines. Needs enter_private_namespaces."""

    def __init__(self, binary_directory: Path, directory: Path, node_count: int, shard_count: int,
                 node_flags: list[str], link_megabits: int, shards_per_group: int) -> None:
        super().__init__(binary_directory, directory)
        (directory / "logs").mkdir(parents=True)
        machines = [Machine(index, directory, link_megabits) for index in range(node_count)]
        self.machines = {machine.name: machine for machine in machines}
        self._node_flags = node_flags
        self._children: list[subprocess.Popen[bytes]] = []
        self._config_directory = config = directory / "config"
        run_command(self.wintrail, "cluster", "init", "--config-dir", config, "--shards", shard_count, "--hosts",
                    ",".join(machine.address for machine in machines),
                    *(["--shards-per-group", shards_per_group] if shards_per_group else []))
        for path in sorted(config.glob("*/config.toml")):
            name, url = path.parent.name, tomllib.loads(path.read_text())["advertise_url"]
            machine = next(machine for machine in machines if f"//{machine.address}:" in url)
            process = Process(name, machine.name, url, machine.disk_directory / name)
            (self.nodes if name.startswith("node") else self.coordinators).append(process)
        ca_file, token_file = str(config / "ca.pem"), config / "admin.token"
        self.credential_flags = ["--ca-file", ca_file, "--token-file", str(token_file)]
        self.client = HttpClient(token_file.read_text().strip(), ca_file)
        node_config = tomllib.loads((config / "node-0/config.toml").read_text())
        self.store_client = HttpClient("", ca_file, (config / "node-0" / node_config["tls_cert_file"],
                                                     config / "node-0" / node_config["tls_key_file"]))
        self.start_processes(self.get_processes())
        run_command(self.wintrail, "cluster", "bootstrap", "--config-dir", config)

    def _launch_process(self, process: Process) -> int:
        role, flags = ("node", self._node_flags) if process in self.nodes else ("coordinator", [])
        command = [*self.machines[process.machine].command_prefix, str(self.wintrail), role, "--config",
                   str(self._config_directory / process.name / "config.toml"), "--data-dir",
                   str(process.data_directory)]
        with (self.directory / "logs" / f"{process.name}.log").open("a") as log:
            self._children.append(subprocess.Popen(command + flags, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                   start_new_session=True))
        return self._children[-1].pid
