"""Tracks which processes of a cluster are meant to run, and reads the cluster's state."""

import os
import re
import signal
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Iterator

from harness import HttpClient, LoopbackCluster, SimulatedCluster, wait_until
from harness.processes import get_resident_bytes, is_group_running, read_process_status

from .responses import DEFAULT_TIMEOUT_SECONDS

START_TIMEOUT_SECONDS = 120
SANITIZER_REPORT_PATTERN = re.compile(r"(?:ERROR|WARNING|FATAL): \w+Sanitizer.*|runtime error: .*")


@contextmanager
def run_on_cores(cores: list[int]) -> Iterator[None]:
    """Pins the calling thread, and so the processes that it starts in the block. An empty list changes nothing."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or previous_cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@dataclass(eq=False)
class Process:
    name: str
    machine: str
    url: str
    data_directory: Path
    pid: int | None = None  # None while it is meant to be stopped. It leads the process group.


class Cluster:
    def __init__(self, launcher: LoopbackCluster | SimulatedCluster) -> None:
        """The launcher has started every process."""
        self.launcher = launcher
        self.directory = launcher.directory
        self.nodes: list[Process] = []
        self.coordinators: list[Process] = []
        self.unexpected_exits: list[str] = []
        self.server_cores: list[int] = []  # Empty unless the processes were pinned.
        self.add_new_processes()
        machines = launcher.machines if isinstance(launcher, SimulatedCluster) else []
        self.machines = {machine.name: machine for machine in machines}
        # These clients never resend, so every request appears in the history.
        self.client = self.store_client = HttpClient(timeout=DEFAULT_TIMEOUT_SECONDS)
        if launcher.is_secure():
            self.client = HttpClient(launcher.make_tls_context(), launcher.read_token("admin"), DEFAULT_TIMEOUT_SECONDS)
            self.store_client = HttpClient(launcher.make_tls_context(launcher.config_directory / "node-0"),
                                           timeout=DEFAULT_TIMEOUT_SECONDS)

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    def add_new_processes(self) -> None:
        known_names = {process.name for process in self.get_processes()}
        for entry in self.launcher.list_processes():
            process = Process(entry["name"], entry["machine"], entry["url"], Path(entry["data_dir"]), entry["pid"])
            if process.name not in known_names:
                (self.nodes if entry["role"] == "node" else self.coordinators).append(process)

    def get_processes(self, machine: str | None = None) -> list[Process]:
        return [process for process in self.coordinators + self.nodes if machine in (None, process.machine)]

    def get_node(self, name: str) -> Process:
        return next(node for node in self.nodes if node.name == name)

    def start_processes(self, processes: Iterable[Process]) -> None:
        for process in processes:
            if process.pid is None:
                self.launcher.start_processes(process.name)
                process.pid = self.launcher.get_process(process.name)["pid"]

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
        self.launcher.run_text_command("admin", *arguments, "--url", urls, *self.launcher.get_credential_flags())

    def get_status(self) -> dict[str, Any]:
        """Empty if no node answers."""
        return self.client.get_status(node.url for node in self.nodes if node.pid is not None)

    def get_store_status(self, coordinator: Process) -> dict[str, Any]:
        response = self.store_client.post(coordinator.url, "/v3/maintenance/status", b"{}", timeout=3)
        return dict(response.parse_json()) if response.is_ok else {}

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
        return max((get_resident_bytes(node.pid, is_peak=True) for node in self.nodes if node.pid), default=0)

    def find_process_failures(self) -> list[str]:
        failures = [f"{name} exited by itself" for name in self.unexpected_exits]
        for path in sorted(self.directory.glob("logs/*.log")):
            reports = set(SANITIZER_REPORT_PATTERN.findall(path.read_text(errors="replace")))
            failures += [f"{path}: {report}" for report in sorted(reports)]
        return failures
