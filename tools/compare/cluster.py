"""Starts, breaks and measures a local Wintrail cluster."""

import argparse
import os
import shutil
import sys
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

# Every script imports this module before `harness`.
sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness import Json as Json, LoopbackCluster  # noqa: E402, F401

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


def evict_files(paths: Iterable[Path]) -> None:
    """Remove the files among `paths` from the page cache."""
    for path in filter(Path.is_file, paths):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Cluster(LoopbackCluster):
    def get_all_pids(self) -> list[int]:
        """Return the processes' ids and those of their children, which are the etcd members."""
        pids = [process["pid"] for process in self.list_processes()]
        children = [path.read_text() for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/children")]
        return pids + [int(child) for text in children for child in text.split()]

    def list_names(self, machine: str) -> list[str]:
        return [process["name"] for process in self.list_processes() if process["machine"] == machine]

    def make_bench_command(self, *arguments: object) -> list[str]:
        """Always use this checkout's generator, so that two server versions get the same load."""
        command = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "run", "--cluster-dir", self.directory, *arguments]
        return [str(argument) for argument in command] + self.get_credential_flags()

    def drop_caches(self) -> None:
        """Restart the cluster, which empties the index caches, and evict its own files from the page cache."""
        self.run_cluster_command("down")
        self.start_all()
        evict_files(self.directory.glob("**/shards/**/*"))


def start_cluster(directory: Path, bin_directory: Path, flags: Sequence[object]) -> AbstractContextManager[Cluster]:
    """`flags` are those of `wintrail cluster up`."""
    return Cluster(bin_directory / "wintrail", directory).run_all(*flags)
