"""One scenario's cluster, recorder, background load and result."""

import json
import os
import random
import shutil
import signal
import subprocess
import traceback
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Callable, Iterator

from harness import LoopbackCluster, Machine, ScenarioError, SimulatedCluster, wait_until
from harness.processes import has_signal_handler

from .checker import CONVERGENCE_LIMIT_SECONDS, check_history
from .cluster import Cluster, run_on_cores
from .history import read_records
from .injector import Injector
from .recorder import Recorder, RecorderOptions

LINK_DELAY_MILLISECONDS = 1  # A packet between two machines crosses two links.
LOSS_PERCENT = 1
LINK_QUEUE_MILLISECONDS = 100


@dataclass
class Settings:
    binary_directory: Path
    output_directory: Path
    base_port: int
    seed: int
    duration: float
    is_short: bool  # Smaller counts, and no limit on speed.
    old_binary_directory: Path | None = None


@dataclass
class Layout:
    node_count: int = 3
    shard_count: int = 4
    node_flags: str = ""
    has_machines: bool = False
    recorder_options: RecorderOptions | None = None
    packed_machine_count: int = 0  # If set, the nodes share this many machines on a private loopback network.
    link_megabits: int = 0  # If set, each machine's link has this rate, instead of delay and random loss.
    shards_per_group: int = 0  # For simulated machines. 0 selects the default.
    starts_with_old_release: bool = False
    site_count: int = 0  # On loopback only. 0 names no sites.
    server_core_count: int = 0  # If set, the servers share this many cores, and the clients get the others.


class Experiment:
    def __init__(self, settings: Settings, cluster: Cluster, recorder: Recorder) -> None:
        self.settings = settings
        self.cluster = cluster
        self.recorder = recorder
        self.generator = random.Random(settings.seed)
        self.injector = Injector(cluster, recorder.writer, random.Random(settings.seed))
        self.figures: dict[str, Any] = {}
        self.failures: list[str] = []

    def expect(self, condition: bool, message: str) -> None:
        if not condition:
            print(f"FAILED: {message}", flush=True)
            self.failures.append(message)

    def expect_at_most(self, name: str, value: float, limit: float, is_speed: bool = False) -> None:
        self.figures[name] = round(value, 3)
        if not (is_speed and self.settings.is_short):
            self.expect(value <= limit, f"{name} is {value:.3f}, above the limit of {limit:.3f}")

    def measure_convergence(self) -> float:
        convergence = self.recorder.observer.record_convergence(2 * CONVERGENCE_LIMIT_SECONDS)
        return convergence.end_time - convergence.start_time

    @contextmanager
    def start_benchmark(self, name: str, flags: str, urls: list[str] | None = None,
                        shape: str = "standard") -> Iterator[subprocess.Popen[bytes]]:
        """Starts wintrail-bench. The block must end it, unless it raises an exception."""
        report_path = self.settings.output_directory / f"{name}.json"
        command = [str(self.settings.binary_directory / "wintrail-bench"), "run", "--shape", shape,
                   "--duration", "24h", "--json", str(report_path), "--url", ",".join(urls or self.cluster.urls),
                   *self.cluster.launcher.get_credential_flags()]
        with report_path.with_suffix(".log").open("w") as log:
            with subprocess.Popen(command + flags.split(), stdout=log, stderr=log) as benchmark:
                try:
                    # An earlier SIGINT would kill it without a report, or be ignored.
                    wait_until(lambda: benchmark.poll() is not None or has_signal_handler(benchmark.pid, signal.SIGINT),
                               300, "wintrail-bench has started", 0.01)
                    yield benchmark
                except BaseException:
                    benchmark.kill()
                    raise

    @contextmanager
    def run_benchmark(self, name: str, flags: str, urls: list[str] | None = None,
                      shape: str = "standard") -> Iterator[dict[str, Any]]:
        """Runs wintrail-bench, which audits its own lines, during the block. Then fills the dict with its report."""
        report: dict[str, Any] = {}
        with self.start_benchmark(name, flags, urls, shape) as benchmark:
            yield report
            benchmark.send_signal(signal.SIGINT)
        self.expect(benchmark.returncode == 0, f"wintrail-bench exited with {benchmark.returncode}: see {name}.log")
        report.update(json.loads((self.settings.output_directory / f"{name}.json").read_text()))


@dataclass
class Scenario:
    description: str
    get_layout: Callable[[Settings], Layout]
    run: Callable[[Experiment], None]


def _start_on_machines(binary: Path, directory: Path, layout: Layout) -> SimulatedCluster:
    launcher = SimulatedCluster(binary, directory, directory / "logs")
    launcher.log_directory.mkdir(parents=True)
    launcher.node_flags = layout.node_flags.split()
    for index in range(layout.node_count):
        machine = Machine(index, directory, disk_gibibytes=4, mount_options="loop,discard,noinit_itable")
        if layout.link_megabits:
            machine.limit_link(f"{layout.link_megabits}mbit", LINK_QUEUE_MILLISECONDS)
        else:
            machine.degrade_link(LINK_DELAY_MILLISECONDS, LOSS_PERCENT)
        launcher.machines.append(machine)
    launcher.initialize("--shards", layout.shard_count,
                        *(["--shards-per-group", layout.shards_per_group] if layout.shards_per_group else []))
    launcher.start_processes(*(process["name"] for process in launcher.list_processes()))
    launcher.run_cluster_command("bootstrap")
    return launcher


def _start_cluster(settings: Settings, layout: Layout) -> Cluster:
    directory = settings.output_directory / "cluster"
    binary_directory = settings.old_binary_directory if layout.starts_with_old_release else settings.binary_directory
    if binary_directory is None:
        raise ScenarioError("this scenario needs --old-bin-dir")
    if layout.has_machines:
        return Cluster(_start_on_machines(binary_directory / "wintrail", directory, layout))
    launcher = LoopbackCluster(binary_directory / "wintrail", directory)
    launcher.start_all("--nodes", layout.node_count, "--shards", layout.shard_count, "--base-port", settings.base_port,
                       "--machines", layout.packed_machine_count or layout.node_count,
                       *(["--sites", layout.site_count] if layout.site_count else []), "--", *layout.node_flags.split())
    return Cluster(launcher)


def _run_under_recorder(scenario: Scenario, experiment: Experiment) -> None:
    cluster, recorder = experiment.cluster, experiment.recorder
    recorder.start_clients()
    try:
        scenario.run(experiment)
    except ScenarioError as error:
        traceback.print_exc()
        experiment.expect(False, str(error))
        (experiment.settings.output_directory / "status.json").write_text(json.dumps(cluster.get_status(), indent=1))
        cluster.send_signal(cluster.get_processes(), signal.SIGCONT)
        cluster.start_processes(cluster.get_processes())
    experiment.figures["host_load_averages"] = [round(load) for load in os.getloadavg()]
    recorder.stop_clients()
    experiment.figures["final_convergence_seconds"] = round(experiment.measure_convergence(), 2)
    recorder.record_audit()
    # A clean exit lets LeakSanitizer run.
    cluster.stop_processes(cluster.nodes, signal.SIGTERM)


def run_scenario(scenario: Scenario, settings: Settings) -> bool:
    """Writes history.jsonl and report.json, and returns whether everything passed. A failure keeps the disks."""
    layout = scenario.get_layout(settings)
    options = replace(layout.recorder_options or RecorderOptions(), seed=settings.seed)
    history_path = settings.output_directory / "history.jsonl"
    cores = sorted(os.sched_getaffinity(0))
    server_cores, client_cores = cores[:layout.server_core_count], cores[layout.server_core_count:]
    with run_on_cores(server_cores):
        cluster = _start_cluster(settings, layout)
    cluster.server_cores = server_cores
    os.sched_setaffinity(0, client_cores or cores)
    try:
        cluster.wait_until_healthy()
        with closing(Recorder(cluster.urls, history_path, options, cluster.client)) as recorder:
            experiment = Experiment(settings, cluster, recorder)
            _run_under_recorder(scenario, experiment)
    finally:
        cluster.stop_processes(cluster.get_processes())
    verdict = check_history(lambda: read_records([history_path]))
    failures = experiment.failures + cluster.find_process_failures()
    failures += [f"{promise}: {len(found)} violations" for promise, found in verdict.violations.items()]
    report = json.dumps({"figures": experiment.figures, "checks": verdict.check_counts, "failures": failures}, indent=1)
    (settings.output_directory / "report.json").write_text(report)
    print(verdict.format_report(), report, "FAILED" if failures else "PASSED", sep="\n")
    if not failures:
        for process in cluster.get_processes():
            shutil.rmtree(process.data_directory)
        for path in cluster.directory.glob("copy-of-*"):
            shutil.rmtree(path)
        for machine in cluster.machines.values():
            machine.delete_disk()
    return not failures
