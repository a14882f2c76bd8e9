"""The private network, mount and PID namespaces around simulated machines. They have no route out, and end with a run.
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

from .commands import ScenarioError, run_command

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SUBNET = "192.0.2"
CLIENT_ADDRESS, SECOND_CLIENT_ADDRESS = f"{SUBNET}.1", f"{SUBNET}.2"
BRIDGE = "network"
NETWORK_DIRECTORY = Path("/run/netns")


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


def create_network() -> None:
    """Creates the bridge that connects the machines and the clients. Call it once, inside UNSHARE_COMMAND."""
    NETWORK_DIRECTORY.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", NETWORK_DIRECTORY)
    run_command("ip", "-batch", "-", stdin=f"link set lo up\nlink add {BRIDGE} up type bridge\n" + "".join(
        f"address add {address}/24 dev {BRIDGE}\n" for address in (CLIENT_ADDRESS, SECOND_CLIENT_ADDRESS)))
