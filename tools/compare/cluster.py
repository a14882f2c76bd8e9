"""Starts, breaks and measures a local Wintrail cluster."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY, help="where `wintrail` is")
    parser.add_argument("--scratch-directory", type=Path, help="parent of the temporary data directories")
    parser.add_argument("--base-port", type=int, default=3100)


@contextmanager
def make_scratch_directory(parent: Path | None) -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(prefix="wintrail-compare-", dir=parent))
    try:
        yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def get_cpu_seconds(pid: int) -> float:
    """Return the user and system time of all threads of a process, finished ones included."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_precise_cpu_seconds(pids: list[int]) -> float:
    """/proc counts in 10 ms ticks, so this reads the clock that clock_getcpuclockid(3) names."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def evict_files(paths: Iterable[Path]) -> None:
    """Remove the files among `paths` from the page cache."""
    for path in filter(Path.is_file, paths):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def get_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


@dataclass
class Cluster:
    directory: Path
    bin_directory: Path

    def run_command(self, command: str, *arguments: str) -> None:
        subprocess.run([self.bin_directory / "wintrail", "cluster", command, "--data-dir", self.directory, *arguments],
                       check=True, stdout=subprocess.DEVNULL)

    def get_processes(self, **fields: str) -> list[Json]:
        processes: list[Json] = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if all(process[name] == value for name, value in fields.items())]

    def get_node_pids(self) -> list[int]:
        return [node["pid"] for node in self.get_processes(role="node")]

    def get_all_pids(self) -> list[int]:
        """Return the processes' ids and those of their children, which are the etcd members."""
        pids = [process["pid"] for process in self.get_processes()]
        children = [path.read_text() for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/children")]
        return pids + [int(child) for text in children for child in text.split()]

    def signal_machine(self, machine: str, signal_number: int) -> None:
        for process in self.get_processes(machine=machine):
            os.killpg(process["pid"], signal_number)

    def start_machine(self, machine: str) -> None:
        self.run_command("start", *(process["name"] for process in self.get_processes(machine=machine)))

    def make_bench_command(self, *arguments: object) -> list[str]:
        """Always use this checkout's generator, so that two server versions get the same load."""
        command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "run", "--cluster-dir", self.directory, *arguments]
        return [str(argument) for argument in command] + self.get_credential_flags()

    def get_credential_flags(self) -> list[str]:
        if not self.get_processes(role="node")[0]["url"].startswith("https:"):
            return []
        config = self.directory / "config"
        return [f"--ca-file={config / 'ca.pem'}", f"--token-file={config / 'admin.token'}"]

    def drop_caches(self) -> None:
        """Restart the cluster, which empties the index caches, and evict its own files from the page cache."""
        self.run_command("down")
        self.run_command("up", "--detach")
        evict_files(self.directory.glob("**/shards/**/*"))


@contextmanager
def start_cluster(directory: Path, bin_directory: Path, flags: Sequence[object]) -> Iterator[Cluster]:
    """`flags` are those of `wintrail cluster up`."""
    cluster = Cluster(directory, bin_directory)
    try:
        cluster.run_command("up", "--detach", *map(str, flags))
        yield cluster
    finally:
        cluster.run_command("down")
