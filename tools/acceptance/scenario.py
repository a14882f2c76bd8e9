"""The registry of scenarios, and what each receives."""

import random
import signal
import time
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterator, Sequence

from .deployment import Deployment
from .model_client import ModelClient, run_model_clients
from .record import Recorder
from .tiering import TIERED_NODE_FLAGS, audit_objects, enable_tiering, resume_object_work
from .workload import Workload

# Keeps the next fault away from a window's last requests, until they have either met the limit or missed it.
_SETTLE_SECONDS = 2.6


@dataclass
class Environment:
    binary: Path
    scratch_directory: Path
    log_directory: Path
    recorder: Recorder
    seed: int
    previous_binary: Path | None = None
    is_tiered: bool = False

    def create_deployment(self, machine_count: int, shard_count: int, node_flags: str = "") -> Deployment:
        cluster = Deployment(self.binary, self.scratch_directory, self.log_directory, self.recorder)
        cluster.create(machine_count, shard_count, f"{node_flags} {TIERED_NODE_FLAGS * self.is_tiered}")
        if self.is_tiered:
            enable_tiering(cluster, self.recorder)
        return cluster

    def create_model_clients(self, cluster: Deployment, tenants: Sequence[str],
                             retention_seconds: float | None = None,
                             deletion_probability: float = 0) -> list[ModelClient]:
        return [ModelClient(self.recorder, cluster.create_client(), list(cluster.urls), tenant, self.seed,
                            retention_seconds, deletion_probability) for tenant in tenants]


@dataclass
class FaultRun:
    environment: Environment
    cluster: Deployment
    workload: Workload
    recorder: Recorder
    generator: random.Random

    @contextmanager
    def expect_service(self, subject: str, *failed_indexes: int) -> Iterator[None]:
        """Inside the block no query may fail and no insert may take over 2.5 s, except at the failed machines."""
        with self.recorder.open_window(subject, ["queries_succeed", "inserts_fast"],
                                       [self.cluster.get_url(index) for index in failed_indexes]):
            yield
        time.sleep(_SETTLE_SECONDS)

    def observe(self, subject: str, seconds: float, expectations: list[str], *failed_indexes: int) -> None:
        with self.recorder.open_window(subject, expectations,
                                       [self.cluster.get_url(index) for index in failed_indexes]):
            time.sleep(seconds)
        time.sleep(_SETTLE_SECONDS if "inserts_succeed" in expectations else 0)

    def run_admin(self, promise: str, *arguments: str) -> None:
        result = self.cluster.run_client("admin", *arguments)
        self.recorder.expect_equal(promise, f"admin {' '.join(arguments)}: {result.stderr}", result.returncode, 0)

    def give_up_node(self, promise: str, index: int) -> None:
        """`restore-log` must refuse while the node is absent, and succeed once its machine is given up."""
        response = self.cluster.create_client().send("POST", self.cluster.get_url((index + 1) % 3),
                                                     "/api/v1/admin/restore-log", timeout=60)
        self.recorder.expect_equal(promise, f"restore-log without node-{index}: {response.body[:300]!r}",
                                   [response.status, b"--give-up" in response.body], [503, True])
        self.run_admin(promise, "restore-log", "--give-up", self.cluster.machines[index].address)

    def recover(self) -> None:
        """Waits for full redundancy, and lets the clients' retries drain."""
        self.cluster.wait_until_healthy()
        time.sleep(2)


Scenario = Callable[[Environment], None]
FaultScript = Callable[[FaultRun], None]
TENANTS = ("", "team-a", "team-b")
SCENARIOS: dict[str, Scenario] = {}
ON_REQUEST_NAMES: set[str] = set()
EXCLUSIVE_NAMES: set[str] = set()


def register_scenario(function: Scenario) -> Scenario:
    SCENARIOS[function.__name__] = function
    return function


def register_on_request(function: Scenario) -> Scenario:
    """Registers a scenario that runs only when it is named."""
    ON_REQUEST_NAMES.add(function.__name__)
    return register_scenario(function)


def register_exclusive(function: Scenario) -> Scenario:
    """Registers a scenario that saturates or measures the processors, and so runs with no other beside it."""
    EXCLUSIVE_NAMES.add(function.__name__)
    return register_scenario(function)


def run_faults(environment: Environment, cluster: Deployment, script: FaultScript,
               model_clients: Sequence[ModelClient], insert_rate: float = 30, audit: FaultScript | None = None) -> None:
    """Runs `script` under the standard workload and `model_clients`, and audits the cluster, lastly with `audit`."""
    recorder = environment.recorder
    workload = Workload(recorder, cluster.client, cluster.urls, environment.seed)
    run = FaultRun(environment, cluster, workload, recorder, random.Random(environment.seed))
    try:
        with run_model_clients(recorder, model_clients):
            workload.start(insert_rate)
            time.sleep(4)
            script(run)
            resume_object_work(cluster)
        workload.stop_and_audit()
        audit_objects(cluster, recorder)
        if audit:
            audit(run)
        cluster.record_crashes()
        recorder.expect_equal("NOCRASH", "processes that have exited", [
            name for name, process in cluster.processes.items() if process.poll() is not None], [])
    finally:
        cluster.send_signal(signal.SIGKILL, *cluster.processes)
        workload.stop(0)


def register_faults(promises: str, machine_count: int = 3, shard_count: int = 6, node_flags: str = "--merge-fan-in 6",
                    tenants: Sequence[str] = (),
                    deletion_probability: float = 0) -> Callable[[FaultScript], FaultScript]:
    """Each of `tenants` gets a model client. `promises` fail if the record shows a wrong answer."""
    def register(script: FaultScript) -> FaultScript:
        def run_scenario(environment: Environment) -> None:
            environment.recorder.add("scenario", promises=promises.split())
            cluster = environment.create_deployment(machine_count, shard_count, node_flags)
            run_faults(environment, cluster, script, environment.create_model_clients(
                cluster, tenants, deletion_probability=deletion_probability))

        SCENARIOS[script.__name__] = run_scenario
        return script

    return register
