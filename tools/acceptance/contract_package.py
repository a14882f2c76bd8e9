"""The Debian package of `make deb`, installed into private copies of the system directories."""

import configparser
import shlex
import shutil
import subprocess
from pathlib import Path

from harness import Machine, poll_until, run_command
from harness.namespaces import create_network

from .scenario import Environment, register_scenario


def _make_system_private(directory: Path) -> None:
    """Affects only the scenario's mount namespace. An empty /run hides the host's service manager from the package."""
    for name in ["usr", "etc", "var"]:
        upper, work = directory / f"{name}-upper", directory / f"{name}-work"
        upper.mkdir()
        work.mkdir()
        run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir=/{name},upperdir={upper},workdir={work}",
                    f"/{name}")
    run_command("mount", "-t", "tmpfs", "run", "/run")


def _start_unit(environment: Environment, role: str, index: int, machine: Machine) -> None:
    """Runs the unit's command as its user, with its state directory. systemd itself and its sandbox are not run."""
    path = next(Path(line) for line in run_command("dpkg", "--listfiles", "wintrail").split()
                if line.endswith(f"wintrail-{role}@.service"))
    unit = configparser.RawConfigParser(strict=False)
    unit.read_string(path.read_text().replace("%i", str(index)))
    service = unit["Service"]
    run_command("install", "-d", "-o", service["User"], Path("/var/lib") / service["StateDirectory"])
    with (environment.log_directory / f"{role}-{index}.log").open("ab") as log:
        subprocess.Popen([*machine.command_prefix, "setpriv", "--reuid", service["User"], "--regid", service["User"],
                          "--clear-groups", *shlex.split(service["ExecStart"])], stderr=log, cwd="/")
    result = subprocess.run(["systemd-analyze", "verify", f"wintrail-{role}@{index}.service"], capture_output=True,
                            text=True)
    environment.recorder.expect_equal("OP25", f"systemd-analyze verify of {path.name}",
                                      [result.returncode, result.stderr], [0, ""])


@register_scenario
def install_package(environment: Environment) -> None:
    """Expects the package where `make deb` puts it: in `package`, beside the binary's directory."""
    recorder, production = environment.recorder, environment.scratch_directory / "production"
    package = max((environment.binary.parents[1] / "package").glob("wintrail_*.deb"))
    _make_system_private(environment.scratch_directory)  # First, because the machines' namespaces are in /run.
    create_network()
    machines = [Machine(index, environment.scratch_directory) for index in range(3)]
    run_command("dpkg", "--install", package)
    binary = "/usr/bin/wintrail"
    run_command(binary, "cluster", "init", "--config-dir", production, "--shards", 2, "--set", "node.threads=2",
                "--hosts", ",".join(machine.address for machine in machines))
    for index, machine in enumerate(machines):
        for role in ["coordinator", "node"]:
            run_command("chown", "-R", "wintrail:", shutil.copytree(production / f"{role}-{index}",
                                                                    f"/etc/wintrail/{role}-{index}"))
            _start_unit(environment, role, index, machine)
    run_command(binary, "cluster", "bootstrap", "--config-dir", production)
    flags = ["--url", ",".join(f"https://{machine.address}:3100" for machine in machines), "--ca-file",
             str(production / "ca.pem"), "--token-file", str(production / "admin.token")]
    recorder.expect_at_most("OP25", "seconds until the cluster is healthy", poll_until(
        lambda: subprocess.run([binary, "status", *flags], capture_output=True).returncode == 0, 30), 30)
    run_command(binary, "insert", *flags, stdin='{"service": "demo", "message": "hello"}\n')
    recorder.expect_equal("OP25", "the manual's query",
                          run_command(binary, "query", *flags, "--output", "raw", '{service="demo"}'), "hello\n")
    recorder.expect_equal("OP25", "data directories", len(list(Path("/var/lib/wintrail").glob("*-?"))), 6)
    run_command("dpkg", "--purge", "wintrail")
    recorder.expect_equal("OP25", "parts survive a purge of the package",
                          bool(list(Path("/var/lib/wintrail").rglob("*.part"))), True)
