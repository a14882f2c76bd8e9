"""The faults of a soak. They occur one at a time, in shuffled rounds."""

import random
import signal
import time
from typing import Callable

from acceptance.deployment import Deployment
from harness import run_command
from harness.s3_server import S3Server

MACHINE_COUNT = 5
# A restart would hide a leak, so the processes of these machines are only frozen and disconnected.
UNRESTARTED_INDEXES = (0, 1)


class Injector:
    def __init__(self, cluster: Deployment, bucket: S3Server, generator: random.Random, pause_seconds: float) -> None:
        """A fault lasts for about `pause_seconds`, and the cluster is healthy for as long before it."""
        self.counts: dict[str, int] = {}
        self._cluster = cluster
        self._bucket = bucket
        self._generator = generator
        self._pause_seconds = pause_seconds
        self._faults = [self.kill_machine, self.freeze_machine, self.cut_power, self.disconnect_machine,
                        self.erase_disk, self.freeze_bucket]
        self._pending_faults: list[Callable[[], None]] = []

    def run_round(self) -> None:
        for _ in self._faults:
            self.inject_next_fault()

    def inject_next_fault(self) -> None:
        self._pending_faults = self._pending_faults or self._generator.sample(self._faults, len(self._faults))
        fault = self._pending_faults.pop()
        time.sleep(self._pause_seconds)
        fault()
        self._cluster.wait_until_healthy()
        self.counts[fault.__name__] = self.counts.get(fault.__name__, 0) + 1
        for machine in self._cluster.machines:  # The images are in memory, and keep deleted blocks until then.
            run_command("fstrim", machine.disk)

    def _choose_restartable_machine(self) -> int:
        return self._generator.choice([index for index in range(MACHINE_COUNT) if index not in UNRESTARTED_INDEXES])

    def _wait_during_fault(self) -> None:
        time.sleep(self._pause_seconds * self._generator.uniform(0.2, 1.2))

    def kill_machine(self) -> None:
        names = self._cluster.get_names(self._choose_restartable_machine())
        self._cluster.kill(*names)
        time.sleep(1)
        self._cluster.start(*names)

    def freeze_machine(self) -> None:
        names = self._cluster.get_names(self._generator.randrange(MACHINE_COUNT))
        self._cluster.send_signal(signal.SIGSTOP, *names)
        self._wait_during_fault()
        self._cluster.send_signal(signal.SIGCONT, *names)

    def cut_power(self) -> None:
        """The machine stays away until temporary replicas have taken its place."""
        index = self._choose_restartable_machine()
        self._cluster.cut_power(index)
        self._cluster.wait_for_temporary_voters(index)
        self._wait_during_fault()
        self._cluster.restore_power(index)

    def disconnect_machine(self) -> None:
        self._cluster.disconnect(self._generator.randrange(MACHINE_COUNT), list(range(MACHINE_COUNT)))
        self._wait_during_fault()
        self._cluster.heal_network()

    def erase_disk(self) -> None:
        names = self._cluster.get_names(self._choose_restartable_machine())
        self._cluster.erase_data(*names)
        self._cluster.start(*names)

    def freeze_bucket(self) -> None:
        self._cluster.note_action("freeze_bucket", None)
        self._bucket.process.send_signal(signal.SIGSTOP)
        self._wait_during_fault()
        self._bucket.process.send_signal(signal.SIGCONT)
