#!/usr/bin/python3
"""Print this machine's resource use as one JSON line every --interval, until it is stopped. Counters are cumulative."""

import argparse
import json
import os
import shutil
import time
from pathlib import Path

PROCESS_NAMES = ("wintrail", "etcd", "wintrail-bench")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def sample_processes() -> dict[str, dict[str, float]]:
    totals: dict[str, dict[str, float]] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            prefix, _, suffix = path.read_text().rpartition(")")
        except OSError:  # The process has exited.
            continue
        name, fields = prefix.partition("(")[2], suffix.split()
        if name in PROCESS_NAMES:
            total = totals.setdefault(name, dict.fromkeys(("cpu_seconds", "resident_bytes", "max_resident_bytes"), 0))
            resident_bytes = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            cpu_seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
            total["cpu_seconds"] = round(total["cpu_seconds"] + cpu_seconds, 2)
            total["resident_bytes"] += resident_bytes
            total["max_resident_bytes"] = max(total["max_resident_bytes"], resident_bytes)
    return totals


def read_counters(path: str, row_name: str) -> list[int]:
    """Return the numbers that follow row_name in the last row of a /proc table that contains it."""
    rows = [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]
    row = [row for row in rows if row_name in row][-1]
    return [int(field) for field in row[row.index(row_name) + 1:]]


def read_stall_seconds(resource: str) -> float:
    """Return how long at least one task has waited for the resource."""
    return int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", default="eth0")
    parser.add_argument("--disk", default="vda", help="a device name in /proc/diskstats")
    parser.add_argument("--data-root", default="/", help="whose free space is reported")
    parser.add_argument("--interval", type=float, default=5, help="in seconds")
    arguments = parser.parse_args()
    while True:
        cpu, tcp = read_counters("/proc/stat", "cpu"), read_counters("/proc/net/snmp", "Tcp")
        network = read_counters("/proc/net/dev", arguments.interface)
        disk = read_counters("/proc/diskstats", arguments.disk)
        print(json.dumps({"time": round(time.time(), 1), **sample_processes(),
                          "busy_seconds": (sum(cpu[:7]) - cpu[3] - cpu[4]) / TICKS_PER_SECOND,
                          "softirq_seconds": cpu[6] / TICKS_PER_SECOND, "idle_seconds": cpu[3] / TICKS_PER_SECOND,
                          "iowait_seconds": cpu[4] / TICKS_PER_SECOND,
                          "cpu_stall_seconds": read_stall_seconds("cpu"), "io_stall_seconds": read_stall_seconds("io"),
                          "steal_seconds": cpu[7] / TICKS_PER_SECOND,
                          "received_bytes": network[0], "sent_bytes": network[8], "sent_packets": network[9],
                          "opened_connections": tcp[4], "connections": tcp[8], "retransmissions": tcp[11],
                          "disk_read_bytes": disk[2] * 512, "disk_writes": disk[4], "disk_written_bytes": disk[6] * 512,
                          "disk_write_ms": disk[7], "free_disk_bytes": shutil.disk_usage(arguments.data_root).free}),
              flush=True)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
