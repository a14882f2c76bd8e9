"""A test machine: a network namespace on a bridge, and an ext4 disk on a loop device that can lose power.

Everything here assumes the private network, mount and process namespaces that `__main__` creates for a scenario.
"""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

_SUBNET = "192.0.2"
SECOND_CLIENT_ADDRESS = f"{_SUBNET}.2"
_DISK_BYTES = 3 * 2**30
_LOOP_MAJOR = 7
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments: object, stdin: str | None = None) -> str:
    result = subprocess.run([str(argument) for argument in arguments], input=stdin, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def create_bridge() -> None:
    run_command("ip", "-batch", "-", stdin=f"link add bridge0 type bridge\naddr add {_SUBNET}.1/24 dev bridge0\n"
                                           f"addr add {SECOND_CLIENT_ADDRESS}/24 dev bridge0\nlink set bridge0 up\n")


class Machine:
    def __init__(self, index: int, directory: Path) -> None:
        self.address = f"{_SUBNET}.{10 + index}"
        self._bridge_port = f"veth{index}"
        self.disk = directory / f"disk-{index}"
        self._image = directory / f"disk-{index}.img"
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"],
                                        stdout=subprocess.PIPE)
        assert self._holder.stdout
        self._holder.stdout.readline()
        self.command_prefix = ["nsenter", f"--net=/proc/{self._holder.pid}/ns/net"]
        run_command("ip", "-batch", "-", stdin=f"link add veth{index} type veth peer name eth0 netns {self._holder.pid}"
                                               f"\nlink set veth{index} master bridge0 up\n")
        run_command(*self.command_prefix, "ip", "-batch", "-",
                    stdin=f"addr add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")
        self.disk.mkdir()
        with self._image.open("wb") as image:
            image.truncate(_DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-m", "0", self._image)
        self._mount_disk()

    def drop_packets(self, incoming: list[str], outgoing: list[str]) -> None:
        """Replaces the machine's filter. Each string is an nftables match; an empty one matches every packet."""
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {interface} lo accept; "
                         + "".join(f"{match} drop; " for match in matches) + "}\n"
                         for hook, interface, matches in [("input", "iif", incoming), ("output", "oif", outgoing)])
        run_command(*self.command_prefix, "nft", "-f", "-", stdin=f"flush ruleset\ntable ip faults {{\n{chains}}}\n")

    def limit_link(self, rate: str) -> None:
        """Limits each direction to `rate`, in tc's notation, with a queue of 50 ms."""
        discipline = ["root", "tbf", "rate", rate, "burst", "128kb", "latency", "50ms"]
        run_command(*self.command_prefix, "tc", "qdisc", "replace", "dev", "eth0", *discipline)
        run_command("tc", "qdisc", "replace", "dev", self._bridge_port, *discipline)

    def fail_disk(self) -> None:
        """Discards every write that has not reached the device. All file operations fail until `remount_disk`."""
        descriptor = os.open(self.disk, os.O_RDONLY)
        try:
            if not self.disk.is_mount() or os.major(os.fstat(descriptor).st_dev) != _LOOP_MAJOR:
                raise RuntimeError(f"{self.disk} is not the mount point of this machine's loop device")
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_disk(self) -> None:
        run_command("umount", self.disk)
        self._mount_disk()

    def _mount_disk(self) -> None:
        run_command("mount", "-o", "loop", self._image, self.disk)

    def fill_disk(self) -> None:
        with (self.disk / "filler").open("ab") as filler:
            size = shutil.disk_usage(self.disk).free
            while size >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                except OSError:
                    size //= 2

    def free_disk(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)

    def stall_disk(self, seconds: float) -> None:
        """Blocks every write for `seconds`, while the processes keep running."""
        if not self.disk.is_mount():
            raise RuntimeError(f"{self.disk} is not a mount point")
        run_command("sh", "-c", 'trap "" INT TERM; fsfreeze -f "$0"; sleep "$1"; fsfreeze -u "$0"', self.disk, seconds)
