"""Reads the state and the resource usage of processes."""

import os
import re
import time
from pathlib import Path
from typing import Iterable


def read_process_status(pid: int | str) -> list[str]:
    """The fields of /proc/PID/stat after the name, or none if the process has exited and closed its files."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []
    state, thread_count = fields[0], int(fields[17])
    return [] if state in "ZX" and thread_count <= 1 else fields


def list_group_pids(group_id: int) -> list[int]:
    return [int(path.name) for path in Path("/proc").glob("[0-9]*")
            if read_process_status(path.name)[2:3] == [str(group_id)]]


def is_group_running(group_id: int) -> bool:
    return bool(list_group_pids(group_id))


def has_signal_handler(pid: int, signal_number: int) -> bool:
    mask = int(re.findall(r"SigCgt:\s+(\w+)", Path(f"/proc/{pid}/status").read_text())[0], 16)
    return bool(mask >> (signal_number - 1) & 1)


def get_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of a process, finished ones included."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_precise_cpu_seconds(pids: Iterable[int]) -> float:
    """/proc counts in 10 ms ticks, so this reads the clock that clock_getcpuclockid(3) names."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def get_resident_bytes(pid: int, is_peak: bool = False) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return 1024 * int(re.findall(rf"{'VmHWM' if is_peak else 'VmRSS'}:\s+(\d+) kB", status)[0])
