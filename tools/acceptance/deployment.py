"""A secured cluster on test machines, set up as docs/deployment.md says, and the faults of its processes."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, BinaryIO

from .client import Client, wait_until
from .machine import Machine, create_bridge, run_command
from .record import Recorder

COORDINATORS = [f"coordinator-{index}" for index in range(3)]


class Deployment:
    """Machine i runs node-i, and coordinator-i if i < 3. Both keep their data on the machine's one disk."""

    def __init__(self, binary: Path, directory: Path, log_directory: Path, recorder: Recorder) -> None:
        self.binary = binary
        self.directory = directory
        self.config_directory = directory / "config"
        self.machines: list[Machine] = []
        self.urls: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.node_flags: list[str] = []
        self.environments: dict[str, dict[str, str]] = {}
        self.binaries: dict[str, Path] = {}
        self.moved_machines: dict[str, Machine] = {}
        self._log_directory = log_directory
        self._recorder = recorder

    def create(self, machine_count: int, shard_count: int, node_flags: str) -> None:
        self.configure(machine_count, node_flags, "--shards", shard_count, "--shards-per-group", 2)
        self.start(*self.get_names(*range(machine_count)))
        self.bootstrap()
        self.wait_until_healthy("DEP1")

    def configure(self, machine_count: int, node_flags: str, *init_flags: object) -> None:
        create_bridge()
        self.node_flags = ["--threads", "2", *node_flags.split()]
        self.machines = [Machine(index, self.directory) for index in range(machine_count)]
        self.urls += [self.get_url(index) for index in range(machine_count)]
        run_command(self.binary, "cluster", "init", "--config-dir", self.config_directory, *init_flags,
                    "--hosts", ",".join(machine.address for machine in self.machines))
        self.client = self.create_client()

    def bootstrap(self) -> None:
        run_command(self.binary, "cluster", "bootstrap", "--config-dir", self.config_directory)

    def create_client(self) -> Client:
        return Client(self.config_directory / "ca.pem", self.read_token("admin"))

    def add_machine(self) -> int:
        index = len(self.machines)
        self.machines.append(Machine(index, self.directory))
        run_command(self.binary, "cluster", "add-node", "--config-dir", self.config_directory, "--hosts",
                    self.machines[index].address)
        self.start(f"node-{index}")
        wait_until(lambda: self.client.get(self.get_url(index), "/ready").status == 200, 30)
        self.urls.append(self.get_url(index))
        return index

    def read_token(self, right: str) -> str:
        return (self.config_directory / f"{right}.token").read_text().strip()

    def get_url(self, index: int) -> str:
        return f"https://{self.machines[index].address}:3100"

    def get_names(self, *indexes: int) -> list[str]:
        return [name for index in indexes for name in [*COORDINATORS[index:index + 1], f"node-{index}"]]

    def get_machine(self, name: str) -> Machine:
        return self.moved_machines.get(name) or self.machines[int(name.split("-")[1])]

    def get_data_directory(self, name: str) -> Path:
        return self.get_machine(name).disk / name

    def note_action(self, action: str, subject: object) -> None:
        self._recorder.add("action", action=action, subject=subject)

    def open_log(self, name: str) -> BinaryIO:
        return (self._log_directory / f"{name}.log").open("ab")

    def start(self, *names: str) -> None:
        """Starts those of `names` that are not running."""
        for name in names:
            if name in self.processes and self.processes[name].poll() is None:
                continue
            self.note_action("start", name)
            role = name.split("-")[0]
            with self.open_log(name) as log:
                self.processes[name] = subprocess.Popen(
                    [*self.get_machine(name).command_prefix, self.binaries.get(name, self.binary), role, "--config",
                     self.config_directory / name / "config.toml", "--data-dir", self.get_data_directory(name),
                     *(self.node_flags if role == "node" else [])], stdout=log, stderr=log, start_new_session=True,
                    env={**os.environ, **self.environments.get(name, {})})

    def send_signal(self, number: signal.Signals, *names: str) -> None:
        self.note_action(number.name, names)
        for name in names:
            if name in self.processes and self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        self.record_crashes()
        self.send_signal(signal.SIGKILL, *names)
        for process in [self.processes.pop(name) for name in names if name in self.processes]:
            process.wait()
            wait_until(lambda: not _is_group_alive(process.pid), 10)

    def terminate(self, name: str) -> int:
        self.note_action("SIGTERM", name)
        process = self.processes.pop(name)
        process.terminate()
        return process.wait(60)

    def record_crashes(self) -> None:
        """Records each process that a signal has ended although the scenario sent none."""
        for name, process in list(self.processes.items()):
            if (process.poll() or 0) < 0:
                self._recorder.expect_equal("NOCRASH", f"exit status of {name}", process.returncode, 0)
                del self.processes[name]

    def cut_power(self, *indexes: int) -> None:
        """The machines go silent, and lose what they have not fsynced, until `restore_power`."""
        self.send_signal(signal.SIGSTOP, *self.get_names(*indexes))
        self.note_action("cut_power", indexes)
        for index in indexes:
            if not (self.machines[index].disk / "filler").exists():
                (self.machines[index].disk / "unsynced").write_text("written without fsync")
            self.machines[index].fail_disk()
        for index in indexes:
            self.machines[index].drop_packets([""], [""])
        self.kill(*self.get_names(*indexes))
        for index in indexes:
            self.machines[index].remount_disk()
            canary = self.machines[index].disk / "unsynced"
            self._recorder.expect_equal("CHECKER", "unsynced bytes that survived the power cut",
                                        canary.stat().st_size if canary.exists() else 0, 0)
            canary.unlink(missing_ok=True)

    def restore_power(self, *indexes: int) -> None:
        for index in indexes:
            self.machines[index].drop_packets([], [])
        self.start(*self.get_names(*indexes))

    def disconnect(self, index: int, other_indexes: list[int], is_one_way: bool = False) -> None:
        """Drops what machine `index` receives from the others, and unless `is_one_way` what it sends. Clients pass."""
        self.note_action("disconnect", [index, other_indexes, is_one_way])
        addresses = [self.machines[other].address for other in other_indexes if other != index]
        self.machines[index].drop_packets([f"ip saddr {address}" for address in addresses],
                                          [] if is_one_way else [f"ip daddr {address}" for address in addresses])

    def heal_network(self) -> None:
        self.note_action("heal_network", None)
        for machine in self.machines:
            machine.drop_packets([], [])

    def erase_data(self, *names: str) -> None:
        self.kill(*names)
        self.note_action("erase_data", names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def save_data(self, *names: str) -> None:
        """Copies the data directories at one instant, as a snapshot of a virtual machine does."""
        self.send_signal(signal.SIGSTOP, *names)
        time.sleep(0.05)
        for name in names:
            shutil.rmtree(self.directory / f"saved-{name}", ignore_errors=True)
            run_command("cp", "-a", self.get_data_directory(name), self.directory / f"saved-{name}")
        self.send_signal(signal.SIGCONT, *names)

    def roll_back_data(self, *names: str) -> None:
        self.erase_data(*names)
        self.note_action("roll_back_data", names)
        for name in names:
            run_command("cp", "-a", self.directory / f"saved-{name}", self.get_data_directory(name))
            run_command("sync", "-f", self.get_data_directory(name))

    def run_client(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        if {"--give-up", "--allow-data-loss"} & set(arguments):
            self.note_action("give_up", arguments)
        result = subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=150,
                                env=self.get_client_environment())
        self.note_action("wintrail", [arguments, result.returncode, result.stderr[-1000:]])
        return result

    def get_client_environment(self) -> dict[str, str]:
        return {"WINTRAIL_URL": ",".join(self.urls), "WINTRAIL_TOKEN": self.read_token("admin"),
                "WINTRAIL_CA_FILE": str(self.config_directory / "ca.pem")}

    def get_status(self) -> dict[str, Any]:
        for index in range(len(self.machines)):
            if f"node-{index}" in self.processes:
                response = self.client.get(self.get_url(index), "/api/v1/status", timeout=2)
                if response.status == 200:
                    return dict(response.parse_json())
        return {}

    def get_metric(self, index: int, prefix: str) -> float:
        """Returns the sum of the node's series whose name and labels start with `prefix`."""
        text = self.client.get(self.get_url(index), "/metrics").body.decode()
        return sum(float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line.startswith(prefix))

    def get_store_members(self) -> list[dict[str, Any]]:
        """Returns etcd's status of each member that answers, with its machine's `index`."""
        members = []
        for index, name in enumerate(COORDINATORS):
            try:
                output = self.run_etcdctl(index, "endpoint", "status") if name in self.processes else None
            except RuntimeError:
                continue
            if output:
                members.append({**output[0]["Status"], "index": index})
        return members

    def run_etcdctl(self, index: int, *arguments: str) -> Any:
        credentials = self.config_directory / "node-0"
        address = self.get_machine(COORDINATORS[index]).address
        return json.loads(run_command(
            "etcdctl", "--endpoints", f"https://{address}:3379", "--cacert",
            credentials / "ca.pem", "--cert", credentials / "certificate.pem", "--key", credentials / "key.pem",
            "--command-timeout=1s", "--dial-timeout=1s", "-w", "json", *arguments))

    def find_store_leader(self) -> int:
        return next(int(member["index"]) for member in self.get_store_members()
                    if member["leader"] == member["header"]["member_id"])

    def wait_until_healthy(self, promise: str = "P3") -> None:
        """Waits until every replica is active and complete, and all three coordinators vote."""
        def is_healthy() -> bool:
            return self.get_status().get("health") == "healthy" and sum(
                1 for member in self.get_store_members() if member.get("leader") and not member.get("isLearner")) == 3

        seconds = wait_until(is_healthy, 60)
        self._recorder.expect_at_most(promise, "seconds until the cluster is healthy", seconds, 60)
        if seconds > 60:
            raise RuntimeError(f"not healthy after 60 s: {self.run_client('status').stdout} {self.get_store_members()}")


def _is_group_alive(group_id: int) -> bool:
    """Reaps the group's orphans, which this process inherits as the first of its process namespace."""
    try:
        while os.waitpid(-group_id, 0):
            pass
    except ChildProcessError:
        pass
    try:
        os.killpg(group_id, 0)
    except ProcessLookupError:
        return False
    return True
