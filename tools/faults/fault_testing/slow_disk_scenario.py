"""One node's fsyncs become ever slower while another replica of its shards is stopped, as in a rolling restart."""

import signal
import time
from pathlib import Path

from harness import run_command, wait_until

from .cluster import Process
from .experiment import Experiment, Layout, Scenario

LOAD_FLAGS = "--senders 200 --services 600 --query-rate 50 --faults"
# The status must name the disk from this delay on, and acknowledgements must keep their limit up to it.
THRESHOLD_DELAY_MILLISECONDS = 300


def _restart_with_sync_delay(experiment: Experiment, node: Process, link_path: Path) -> None:
    library_path = link_path.with_suffix(".so")
    run_command("clang-19", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("sync_delay.c"))
    launcher = experiment.cluster.launcher
    environment = launcher.environment
    with experiment.injector.stop_processes([node], signal.SIGTERM):
        launcher.environment = environment | {
            "LD_PRELOAD": str(library_path), "SYNC_DELAY_LINK": str(link_path),
            "ASAN_OPTIONS": environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    launcher.environment = environment
    experiment.cluster.wait_until_healthy()


def _run_with_delay(experiment: Experiment, node: Process, link_path: Path, delay_ms: int) -> None:
    cluster, is_short = experiment.cluster, experiment.settings.is_short

    def is_disk_named() -> bool:
        return any(f"The disk of {node.name} is slow" in problem for problem in cluster.get_status()["problems"])

    wait_until(lambda: not is_disk_named(), 30, "the status no longer names the disk")
    urls = [other.url for other in cluster.nodes if other.pid is not None]
    flags = f"--rate {10_000 if is_short else 100_000} {LOAD_FLAGS}"
    with experiment.run_benchmark(f"load-{delay_ms}", flags, urls) as report:
        link_path.symlink_to(str(delay_ms))
        if delay_ms >= THRESHOLD_DELAY_MILLISECONDS:
            seconds = wait_until(is_disk_named, 30, "the status names the slow disk")
            experiment.expect_at_most(f"detection_seconds_at_{delay_ms}_ms", seconds, 10, is_speed=True)
        time.sleep(2 if is_short else 25)
        link_path.unlink()
    name, max_ms = f"insert_max_ms_at_{delay_ms}_ms", report["latencies"]["insert"]["max_ms"]
    experiment.figures[name] = max_ms
    if delay_ms <= THRESHOLD_DELAY_MILLISECONDS:
        experiment.expect_at_most(name, max_ms, 2500, is_speed=True)
    experiment.expect_at_most(f"failed_queries_at_{delay_ms}_ms", report["counters"]["failed_queries"], 0,
                              is_speed=True)


def run_slow_disk(experiment: Experiment) -> None:
    cluster = experiment.cluster
    _, stopped_node, slow_node = (cluster.get_node(replica["node"])
                                  for replica in cluster.get_status()["shards"][0]["replicas"])
    link_path = cluster.directory / "sync_delay"
    _restart_with_sync_delay(experiment, slow_node, link_path)
    with experiment.injector.stop_processes([stopped_node], signal.SIGTERM):
        for delay_ms in [300] if experiment.settings.is_short else [100, 300, 500]:
            _run_with_delay(experiment, slow_node, link_path, delay_ms)
    cluster.wait_until_healthy()


SLOW_DISK = Scenario("one node's fsyncs are slow while a peer is stopped",
                     lambda settings: Layout(3, 4) if settings.is_short else Layout(9, 60), run_slow_disk)
