"""Small helpers for commands, process groups and polling."""

import subprocess
import time
from pathlib import Path
from typing import Callable

from .history import get_time


class ScenarioError(Exception):
    """A step that the scenario depends on has failed."""


def run_command(*command: object, input_text: str = "") -> str:
    arguments = list(map(str, command))
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise ScenarioError(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr}{result.stdout}")
    return result.stdout


def wait_until(condition: Callable[[], object], timeout: float, description: str, interval: float = 0.1) -> float:
    """Returns the elapsed seconds."""
    start_time = get_time()
    while not condition():
        if get_time() > start_time + timeout:
            raise ScenarioError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(interval)
    return get_time() - start_time


def read_process_status(pid: int | str) -> list[str]:
    """The fields of /proc/PID/stat after the name, or none if the process has exited and closed its files."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []
    state, thread_count = fields[0], int(fields[17])
    return [] if state in "ZX" and thread_count <= 1 else fields


def is_group_running(group_id: int) -> bool:
    return any(read_process_status(path.name)[2:3] == [str(group_id)] for path in Path("/proc").glob("[0-9]*"))


def get_percentile(values: list[float], fraction: float) -> float:
    if not values:
        raise ScenarioError(f"no sample for the percentile {fraction}")
    return round(sorted(values)[min(len(values) - 1, int(fraction * len(values)))], 4)
