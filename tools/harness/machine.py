"""A simulated machine: a network namespace on the bridge of create_network, and an ext4 disk on a loop device."""

import errno
import fcntl
import itertools
import os
import re
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from .commands import ScenarioError, run_command
from .namespaces import BRIDGE, CLIENT_ADDRESS, NETWORK_DIRECTORY, SUBNET
from .polling import wait_until

# On a busy host, the processes that forward packets would otherwise add far more than the stated delay.
_LINK_PRIORITY_COMMAND = ["nice", "-n", "-15"]
_LOOP_MAJOR = 7
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Machine:
    _table_numbers = itertools.count()

    def __init__(self, index: int, directory: Path, disk_gibibytes: int = 3, mount_options: str = "loop") -> None:
        self.name = f"machine-{index}"
        self.address = f"{SUBNET}.{10 + index}"
        self.disk = directory / self.name
        # `ip netns exec` would copy the mounts, and so keep the other machines' disks mounted through a power cut.
        self.command_prefix = ["nsenter", f"--net={NETWORK_DIRECTORY / self.name}"]
        self._index = index
        self._image = directory / f"{self.name}.image"
        self._mount_command = ["mount", "-o", mount_options, self._image, self.disk]
        run_command("ip", "-batch", "-", stdin=f"netns add {self.name}\nlink add veth{index} up master {BRIDGE} "
                                               f"type veth peer name eth0 netns {self.name}\n")
        run_command(*self.command_prefix, "ip", "-batch", "-",
                    stdin=f"link set lo up\nlink set eth0 up\naddress add {self.address}/24 dev eth0\n")
        self.disk.mkdir()
        run_command("mkfs.ext4", "-q", "-m", "0", self._image, f"{disk_gibibytes}G")
        run_command(*self._mount_command)

    def fail_disk(self) -> None:
        """Discards every write that has not reached the device. All file operations fail until `remount_disk`."""
        descriptor = os.open(self.disk, os.O_RDONLY)
        try:
            if not self.disk.is_mount() or os.major(os.fstat(descriptor).st_dev) != _LOOP_MAJOR:
                raise ScenarioError(f"{self.disk} is not the mount point of this machine's loop device")
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_disk(self) -> None:
        run_command("umount", self.disk)
        run_command(*self._mount_command)

    def delete_disk(self) -> None:
        run_command("umount", self.disk)
        self._image.unlink()

    def fill_disk(self) -> None:
        with (self.disk / "filler").open("ab") as filler:
            increment = 1 << 30
            while increment >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, increment)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    increment //= 8

    def free_disk(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)

    def stall_disk(self, seconds: float) -> None:
        """Blocks every write for `seconds`, while the processes keep running."""
        if not self.disk.is_mount():
            raise ScenarioError(f"{self.disk} is not a mount point")
        run_command("sh", "-c", 'trap "" INT TERM; fsfreeze -f "$0"; sleep "$1"; fsfreeze -u "$0"', self.disk, seconds)

    def drop_packets(self, incoming: list[str], outgoing: list[str]) -> None:
        """Replaces the last call's filter. Each string is an nftables match; an empty one matches every packet.

        Traffic within the machine passes.
        """
        self._replace_table("faults", input=["iif lo accept", *(f"{match} drop" for match in incoming)],
                            output=["oif lo accept", *(f"{match} drop" for match in outgoing)])

    @contextmanager
    def drop_incoming_packets(self, match: str) -> Iterator[None]:
        """Adds a filter during the block, independently of all others. It applies to traffic within the machine too."""
        table = f"fault{next(self._table_numbers)}"
        self._replace_table(table, input=[f"{match} drop"])
        yield
        self._replace_table(table)

    def _replace_table(self, table: str, **rules_by_hook: list[str]) -> None:
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}\n"
                         for hook, rules in rules_by_hook.items())
        run_command(*self.command_prefix, "nft", "-f", "-",
                    stdin=f"add table inet {table}\ndelete table inet {table}\ntable inet {table} {{\n{chains}}}\n")

    def limit_link(self, rate: str, queue_milliseconds: int = 50) -> None:
        """Limits each direction to `rate`, in tc's notation, and drops what would wait longer than the queue holds."""
        discipline = ["root", "tbf", "rate", rate, "burst", "128kb", "latency", f"{queue_milliseconds}ms"]
        run_command(*self.command_prefix, "tc", "qdisc", "replace", "dev", "eth0", *discipline)
        run_command("tc", "qdisc", "replace", "dev", f"veth{self._index}", *discipline)

    def degrade_link(self, delay_milliseconds: int, loss_percent: int) -> None:
        """Delays each direction, and loses packets that arrive from other machines.

        The path becomes eth0, veth, bridge, tap, vde_switch, wirefilter, tap, and the network's bridge.
        """
        index = self._index
        run_command("ip", "-batch", "-", stdin="\n".join([
            f"link add bridge{index} up type bridge", f"link set veth{index} master bridge{index}",
            f"tuntap add inner{index} mode tap", f"link set inner{index} up master bridge{index}",
            f"tuntap add outer{index} mode tap", f"link set outer{index} up master {BRIDGE}", ""]))
        self._replace_table("loss", input=[
            f"iifname eth0 ip saddr != {CLIENT_ADDRESS} numgen random mod 100 < {loss_percent} drop"])
        socket_directory = NETWORK_DIRECTORY / f"switch{index}"
        with self.disk.with_name(f"{self.name}-link.log").open("w") as log:
            # Both exit at the end of their standard input, so the objects keep the pipes open.
            self._switch = subprocess.Popen(
                [*_LINK_PRIORITY_COMMAND, "vde_switch", "--hub", "--tap", f"inner{index}", "--sock", socket_directory],
                stdin=subprocess.PIPE, stdout=log, stderr=log)
            wait_until((socket_directory / "ctl").exists, 30, "vde_switch listens")
            self._filter = subprocess.Popen(
                [*_LINK_PRIORITY_COMMAND, "wirefilter", "-v", f"{socket_directory}:tap://outer{index}",
                 "-d", str(delay_milliseconds)], stdin=subprocess.PIPE, stdout=log, stderr=log)

    def measure_round_trips(self, other: "Machine", ping_count: int) -> list[float]:
        """Returns the milliseconds of each ping that was answered."""
        output = run_command(*self.command_prefix, "ping", "-n", "-c", ping_count, "-i", "0.002", other.address)
        return [float(text) for text in re.findall(r"time=([0-9.]+) ms", output)]
