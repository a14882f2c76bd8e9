"""The faults of a secured cluster on simulated machines, each of which is noted in the record."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import Machine, SimulatedCluster, poll_until, run_command
from harness.namespaces import create_network

from .client import Client
from .record import Recorder

CLUSTER_FORMAT_VERSION = 5
COORDINATORS = [f"coordinator-{index}" for index in range(3)]


class Deployment(SimulatedCluster):
    def __init__(self, binary: Path, directory: Path, log_directory: Path, recorder: Recorder) -> None:
        super().__init__(binary, directory, log_directory)
        self.urls: list[str] = []
        self.upgraded_node_flags: list[str] = []  # For the nodes that have no entry in `binaries`.
        self._recorder = recorder

    def make_command(self, name: str, config_directory: Path) -> list[object]:
        is_upgraded_node = name.startswith("node-") and name not in self.binaries
        return [*super().make_command(name, config_directory), *self.upgraded_node_flags * is_upgraded_node]

    def create(self, machine_count: int, shard_count: int, node_flags: str, *init_flags: str) -> None:
        self.configure(machine_count, node_flags, "--shards", shard_count, "--shards-per-group", 2, *init_flags)
        self.start(*self.get_names(*range(machine_count)))
        self.run_cluster_command("bootstrap")
        self.wait_until_healthy("DEP1")

    def configure(self, machine_count: int, node_flags: str, *init_flags: object) -> None:
        create_network()
        self.node_flags = ["--threads", "2", *node_flags.split()]
        self.machines = [Machine(index, self.directory) for index in range(machine_count)]
        self.urls += [self.get_url(index) for index in range(machine_count)]
        self.initialize(*init_flags)
        self.client = self.create_client()

    def create_client(self) -> Client:
        return Client(self.config_directory / "ca.pem", self.read_token("admin"))

    def add_machine(self) -> int:
        index = len(self.machines)
        self.machines.append(Machine(index, self.directory))
        self.run_cluster_command("add-node", "--hosts", self.machines[index].address)
        self.start(f"node-{index}")
        poll_until(lambda: self.client.get(self.get_url(index), "/ready").status == 200, 30)
        self.urls.append(self.get_url(index))
        return index

    def get_url(self, index: int) -> str:
        return f"https://{self.machines[index].address}:3100"

    def get_names(self, *indexes: int) -> list[str]:
        return [name for index in indexes for name in [*COORDINATORS[index:index + 1], f"node-{index}"]]

    def note_action(self, action: str, subject: object) -> None:
        self._recorder.add("action", action=action, subject=subject)

    def start(self, *names: str) -> None:
        """Starts those of `names` that are not running."""
        for name in names:
            if not self.is_running(name):
                self.note_action("start", name)
                self.start_processes(name)

    def send_signal(self, signal_number: int, *names: str) -> None:
        self.note_action(signal.Signals(signal_number).name, names)
        super().send_signal(signal_number, *names)

    def kill(self, *names: str) -> None:
        self.record_crashes()
        self.kill_processes(*names)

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
        return {"WINTRAIL_URL": ",".join(self.urls), **self.get_credential_variables()}

    def get_status(self) -> dict[str, Any]:
        indexes = (index for index in range(len(self.machines)) if f"node-{index}" in self.processes)
        return self.client.get_status(map(self.get_url, indexes), timeout=2)

    def get_metric(self, index: int, prefix: str) -> float:
        """Returns the sum of the node's series whose name and labels start with `prefix`."""
        samples = self.client.get_metrics(self.get_url(index))
        return sum(value for series, value in samples.items() if series.startswith(prefix))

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
            status = self.get_status()
            # It succeeds only once every node has returned, as an operator would wait for.
            if any("resume-collection" in problem for problem in status.get("problems", [])):
                self.run_client("admin", "resume-collection", "--yes")
            return status.get("health") == "healthy" and sum(
                1 for member in self.get_store_members() if member.get("leader") and not member.get("isLearner")) == 3

        seconds = poll_until(is_healthy, 60)
        self._recorder.expect_at_most(promise, "seconds until the cluster is healthy", seconds, 60)
        if seconds > 60:
            raise RuntimeError(f"not healthy after 60 s: {self.run_client('status').stdout} {self.get_store_members()}")

    def wait_for_temporary_voters(self, absent_index: int) -> list[list[int]]:
        """Returns the machine indexes of the voters of each shard of the node, with the temporary replica last."""
        name = f"node-{absent_index}"
        voters: list[list[int]] = []

        def has_temporary_voters() -> bool:
            shards = self.client.get_status([self.get_url((absent_index + 1) % 3)], timeout=5).get("shards", [])
            affected = [shard for shard in shards if name in [shard["absent"], *shard["placement"]]]
            voters[:] = [[int(node.removeprefix("node-")) for node in shard["placement"]] for shard in affected]
            return bool(affected) and all(replica.get("voting") for shard in affected for replica in shard["replicas"])

        self._recorder.expect_at_most("OP11", f"seconds until each shard of {name} has three voters",
                                      poll_until(has_temporary_voters, 30), 30)
        return voters
