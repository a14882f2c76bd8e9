"""Faults as context managers: each holds while its block runs, is then undone, and is recorded in the history."""

import os
import random
import shutil
import signal
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Iterator

from harness import ScenarioError, run_command, wait_until

from .cluster import START_TIMEOUT_SECONDS, Cluster, Process
from .history import Fault, HistoryWriter, get_time

PORTS = {"all": "", "peer": "3200", "store": "3379", "raft": "3380"}


def join_names(processes: list[Process]) -> str:
    return ",".join(process.name for process in processes)


class Injector:
    def __init__(self, cluster: Cluster, writer: HistoryWriter, generator: random.Random) -> None:
        self._cluster = cluster
        self._writer = writer
        self._generator = generator
        self._corrupt_ranges: list[tuple[Process, Path, int, bytes]] = []

    @contextmanager
    def record_fault(self, name: str, *effects: str, processes: list[Process] | None = None) -> Iterator[None]:
        start_time = get_time()
        print(f"{time.strftime('%T')} {start_time:.3f} begin {name}", flush=True)
        try:
            yield
        finally:
            urls = [process.url for process in processes or []]
            self._writer.write_record(Fault(name, start_time, get_time(), list(effects), urls))
            print(f"{time.strftime('%T')} {get_time():.3f} end   {name}", flush=True)

    @contextmanager
    def stop_processes(self, processes: list[Process], signal_number: int = signal.SIGKILL) -> Iterator[None]:
        with self.record_fault(f"{signal.Signals(signal_number).name} {join_names(processes)}", processes=processes):
            self._cluster.stop_processes(processes, signal_number)
            yield
            self._cluster.start_processes(processes)

    @contextmanager
    def freeze_processes(self, processes: list[Process]) -> Iterator[None]:
        with self.record_fault(f"freeze {join_names(processes)}", processes=processes):
            self._cluster.send_signal(processes, signal.SIGSTOP)
            yield
            self._cluster.send_signal(processes, signal.SIGCONT)

    @contextmanager
    def empty_disks(self, processes: list[Process]) -> Iterator[None]:
        with self.record_fault(f"empty disk of {join_names(processes)}"), self.stop_processes(processes):
            for process in processes:
                shutil.rmtree(process.data_directory)
            yield

    def copy_disks(self, processes: list[Process]) -> None:
        """Takes the crash-consistent copies that restore_old_disks uses."""
        with self.freeze_processes(processes):
            time.sleep(0.3)  # A system call that is in progress still completes.
            for process in processes:
                shutil.rmtree(self._get_copy_path(process), ignore_errors=True)
                run_command("cp", "-a", "--sparse=always", process.data_directory, self._get_copy_path(process))

    def put_back_copies(self, stopped_processes: list[Process]) -> None:
        for process in stopped_processes:
            shutil.rmtree(process.data_directory)
            run_command("cp", "-a", "--sparse=always", self._get_copy_path(process), process.data_directory)
            run_command("find", process.data_directory, "-exec", "sync", "{}", "+")

    @contextmanager
    def restore_old_disks(self, processes: list[Process]) -> Iterator[None]:
        with self.record_fault(f"old disk of {join_names(processes)}"), self.stop_processes(processes):
            self.put_back_copies(processes)
            yield

    @contextmanager
    def corrupt_parts(self, node: Process) -> Iterator[None]:
        """Inverts bytes in, truncates or deletes up to eight part files of a running node."""
        with self.record_fault(f"corrupt parts of {node.name}"):
            paths = sorted(node.data_directory.rglob("*.part"))
            for path in self._generator.sample(paths, min(len(paths), 8)):
                with suppress(FileNotFoundError):  # A merge has replaced it.
                    self._corrupt_part(node, path)
            yield

    @contextmanager
    def corrupt_logs(self, process: Process) -> Iterator[None]:
        """Inverts bytes in a stopped node's local logs, or in a stopped coordinator's write-ahead log."""
        with self.record_fault(f"corrupt logs of {process.name}"), self.stop_processes([process]):
            for path in [*process.data_directory.rglob("log"), *process.data_directory.rglob("*.wal")]:
                self._invert_bytes(path, len(path.read_bytes().rstrip(b"\0")))
            yield

    def find_corrupt_node(self) -> Process | None:
        """The node that still holds a part file that corrupt_parts damaged."""
        for node, path, offset, content in self._corrupt_ranges:
            with suppress(FileNotFoundError), path.open("rb") as file:
                if os.pread(file.fileno(), len(content) or 1, offset) == content:
                    return node
        self._corrupt_ranges.clear()
        return None

    @contextmanager
    def fill_disk(self, machine: str) -> Iterator[None]:
        with self.record_fault(f"full disk of {machine}"):
            self._cluster.machines[machine].fill_disk()
            yield
            self._cluster.machines[machine].free_disk()

    @contextmanager
    def cut_power(self, machines: list[str]) -> Iterator[None]:
        """Kills the machines' processes, and discards the writes that they had not synced."""
        processes = [process for machine in machines for process in self._cluster.get_processes(machine)]
        effects = ["power_cut"] if len(machines) == len(self._cluster.machines) else []
        with self.record_fault(f"power cut of {','.join(machines)}", *effects, processes=processes):
            self._cluster.send_signal(processes, signal.SIGKILL)
            for machine in machines:
                self._cluster.machines[machine].fail_disk()
            self._cluster.wait_for_exit(processes)
            for machine in machines:
                self._cluster.machines[machine].remount_disk()
            yield
            self._cluster.start_processes(processes)

    @contextmanager
    def partition_network(self, senders: list[str], receivers: list[str], is_one_way: bool,
                          traffic: str = "all") -> Iterator[None]:
        """Drops the packets of one kind of PORTS between machines. Clients still reach every node."""
        name = f"partition {','.join(senders)} {'->' if is_one_way else '<->'} {','.join(receivers)} ({traffic})"
        port_matches = [f"tcp {side} {PORTS[traffic]}" for side in ("sport", "dport")] if PORTS[traffic] else [""]
        with self.record_fault(name), ExitStack() as stack:
            for sources, destinations in [(senders, receivers), (receivers, senders)][:1 if is_one_way else 2]:
                addresses = ",".join(self._cluster.machines[source].address for source in sources)
                for destination in destinations:
                    for port_match in port_matches:
                        stack.enter_context(self._cluster.machines[destination].drop_incoming_packets(
                            f"ip saddr {{ {addresses} }} {port_match}"))
            yield

    def restore_log(self) -> float:
        """Repeats the command, as the runbook allows, until the restarted processes answer. Returns the seconds."""
        def try_restore() -> bool:
            try:
                self._cluster.run_admin_command("restore-log")
            except ScenarioError as error:
                print(str(error).strip(), flush=True)
                return False
            return True
        return wait_until(try_restore, START_TIMEOUT_SECONDS, "restore-log succeeds", 1)

    def _get_copy_path(self, process: Process) -> Path:
        return self._cluster.directory / f"copy-of-{process.name}"

    def _corrupt_part(self, node: Process, path: Path) -> None:
        size = path.stat().st_size
        mode = self._generator.choices(["invert", "truncate", "delete"], [6, 1, 1])[0]
        if mode == "delete":
            path.unlink()
        elif mode == "truncate":
            os.truncate(path, size // 2)
            self._corrupt_ranges.append((node, path, size // 2, b""))
        elif size > 0:
            self._corrupt_ranges.append((node, path, *self._invert_bytes(path, size)))

    def _invert_bytes(self, path: Path, size: int) -> tuple[int, bytes]:
        """Returns the offset, which is below `size`, and the new bytes."""
        offset = self._generator.randrange(max(size, 1))
        with path.open("r+b") as file:
            content = bytes(byte ^ 0xFF for byte in os.pread(file.fileno(), 16, offset))
            os.pwrite(file.fileno(), content, offset)
            os.fsync(file.fileno())
        return offset, content
