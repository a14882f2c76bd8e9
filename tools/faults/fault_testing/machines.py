"""Simulated machines: each is a network namespace with a delayed, lossy link, and an ext4 file system on a loop device.

Everything is created inside private network, mount and PID namespaces, so it has no route out and ends with the run.
"""

import fcntl
import itertools
import os
import re
import shutil
import struct
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from .system import ScenarioError, run_command, wait_until

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
CLIENT_ADDRESS = "192.0.2.254"
LINK_DELAY_MILLISECONDS = 1  # A packet between two machines crosses two links.
LOSS_PERCENT = 1
# On a busy host, the processes that forward packets would otherwise add far more than the stated delay.
LINK_PRIORITY_COMMAND = ["nice", "-n", "-15"]
LINK_QUEUE_MILLISECONDS = 100  # A limited link drops what would wait for longer.
DISK_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def find_missing_support() -> str | None:
    """Returns why this host cannot simulate machines, if it cannot."""
    for program in ("unshare", "ip", "tc", "nft", "vde_switch", "wirefilter", "mkfs.ext4", "ping"):
        if shutil.which(program) is None:
            return f"{program} is not installed"
    with tempfile.NamedTemporaryFile() as image:
        try:
            run_command(*UNSHARE_COMMAND, "sh", "-ec", 'ip tuntap add t0 mode tap; ip link add net type bridge; '
                        'nft add table inet probe; mkfs.ext4 -qF "$0" 8M; mount -o loop "$0" /mnt', image.name)
        except ScenarioError as error:
            return str(error)
    return None


def enter_private_namespaces() -> None:
    """Executes this program again as the first process of new namespaces, unless it is that already."""
    if os.environ.get("WINTRAIL_FAULTS_IS_ISOLATED") != "1":
        os.execvpe("unshare", [*UNSHARE_COMMAND, sys.executable, *sys.argv],
                   os.environ | {"WINTRAIL_FAULTS_IS_ISOLATED": "1"})
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_command("ip", "-batch", "-", input_text=f"link set lo up\nlink add network up type bridge\n"
                f"address add {CLIENT_ADDRESS}/24 dev network\n")


class Machine:
    _table_numbers = itertools.count()

    def __init__(self, index: int, directory: Path, link_megabits: int = 0) -> None:
        """With `link_megabits`, the link has that rate in each direction, instead of delay and random loss."""
        self.name = f"machine-{index}"
        self.address = f"192.0.2.{index + 1}"
        self.disk_directory = directory / self.name
        # `ip netns exec` would copy the mounts, and so keep the other machines' disks mounted through a power cut.
        self.command_prefix = ["nsenter", f"--net=/run/netns/{self.name}"]
        self._image = directory / f"{self.name}.image"
        self._create_interface(index)
        if link_megabits:
            self._create_limited_link(index, link_megabits)
        else:
            self._create_lossy_link(index, directory)
        self.disk_directory.mkdir()
        run_command("mkfs.ext4", "-q", "-m", "0", self._image, f"{DISK_BYTES >> 20}M")
        self.mount_disk()

    def mount_disk(self) -> None:
        run_command("mount", "-o", "loop,discard,noinit_itable", self._image, self.disk_directory)

    def unmount_disk(self) -> None:
        run_command("umount", self.disk_directory)

    def delete_disk(self) -> None:
        self.unmount_disk()
        self._image.unlink()

    def discard_unsynced_writes(self) -> None:
        """Stops the file system without flushing its data or its journal. It must then be mounted again."""
        descriptor = os.open(self.disk_directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def measure_round_trips(self, other: "Machine", ping_count: int) -> list[float]:
        """The milliseconds of each ping that was answered."""
        output = run_command(*self.command_prefix, "ping", "-n", "-c", ping_count, "-i", "0.002", other.address)
        return [float(text) for text in re.findall(r"time=([0-9.]+) ms", output)]

    @contextmanager
    def drop_packets(self, match: str) -> Iterator[None]:
        """Drops the arriving packets that satisfy the nftables expression `match`."""
        table = self._add_drop_rule(match)
        yield
        run_command(*self.command_prefix, "nft", "delete", "table", "inet", table)

    def _add_drop_rule(self, match: str) -> str:
        table = f"fault{next(self._table_numbers)}"
        run_command(*self.command_prefix, "nft", "-f", "-", input_text=(
            f"add table inet {table}\nadd chain inet {table} drops {{ type filter hook input priority 0; }}\n"
            f"add rule inet {table} drops {match} drop\n"))
        return table

    def _create_interface(self, index: int) -> None:
        run_command("ip", "-batch", "-", input_text=(
            f"netns add {self.name}\nlink add veth{index} up type veth peer name eth0 netns {self.name}\n"))
        run_command("ip", "-netns", self.name, "-batch", "-",
                    input_text=f"link set lo up\nlink set eth0 up\naddress add {self.address}/24 dev eth0\n")

    def _create_limited_link(self, index: int, megabits: int) -> None:
        run_command("ip", "link", "set", f"veth{index}", "master", "network")
        prefixes: dict[str, list[str]] = {f"veth{index}": [], "eth0": self.command_prefix}
        for device, prefix in prefixes.items():
            run_command(*prefix, "tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", f"{megabits}mbit",
                        "burst", "128kb", "latency", f"{LINK_QUEUE_MILLISECONDS}ms")

    def _create_lossy_link(self, index: int, directory: Path) -> None:
        """The path is eth0, veth, bridge, tap, vde_switch, wirefilter, tap, and the network's bridge."""
        run_command("ip", "-batch", "-", input_text="\n".join([
            f"link add bridge{index} up type bridge", f"link set veth{index} master bridge{index}",
            f"tuntap add inner{index} mode tap", f"link set inner{index} up master bridge{index}",
            f"tuntap add outer{index} mode tap", f"link set outer{index} up master network", ""]))
        self._add_drop_rule(f"iifname eth0 ip saddr != {CLIENT_ADDRESS} numgen random mod 100 < {LOSS_PERCENT}")
        socket_directory = Path(f"/run/netns/switch{index}")
        with (directory / f"{self.name}-link.log").open("w") as log:
            # Both exit at the end of their standard input, so the objects keep the pipes open.
            self._switch = subprocess.Popen(
                [*LINK_PRIORITY_COMMAND, "vde_switch", "--hub", "--tap", f"inner{index}", "--sock", socket_directory],
                stdin=subprocess.PIPE, stdout=log, stderr=log)
            wait_until((socket_directory / "ctl").exists, 30, "vde_switch listens")
            self._filter = subprocess.Popen(
                [*LINK_PRIORITY_COMMAND, "wirefilter", "-v", f"{socket_directory}:tap://outer{index}",
                 "-d", str(LINK_DELAY_MILLISECONDS)],
                stdin=subprocess.PIPE, stdout=log, stderr=log)
