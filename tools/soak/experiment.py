"""Sets up the cluster, its bucket and its loads, injects the faults, and audits what is left."""

import os
import random
import time
import traceback
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from acceptance.deployment import Deployment
from acceptance.model_client import run_model_clients
from acceptance.record import Recorder
from acceptance.runner import RECORD_NAME
from harness import poll_until, run_command
from harness.namespaces import CLIENT_ADDRESS
from harness.s3_server import S3Server, run_s3_server

from .curves import check_curves
from .injector import MACHINE_COUNT, Injector
from .loads import ExpiringClient, run_bench, run_name_churn
from .rules import run_alert_receiver, write_rules
from .sampler import Sampler

_SHARD_COUNT = 4
# The limits that take an hour or gigabytes to reach by default are so low that the warm-up reaches them.
_NODE_FLAGS = ("--merge-fan-in 6 --log-retention-entries 100 --temporary-replica-after 4s --deduplication-time 2m "
               "--deduplication-blocks 100 --object-cache 8MiB --index-cache 4MiB --count-cache 1MiB")
# The object of an interrupted upload first waits a minute for a late write.
_DRAIN_SLACK_SECONDS = 120


@dataclass(frozen=True)
class Settings:
    bin_directory: Path
    output_directory: Path
    seaweedfs_program: str
    duration_seconds: float
    retention_seconds: int
    line_rate: int
    seed: int

    def get_tenant_retentions(self) -> dict[str, int]:
        """The tenant "standard" has the cluster's retention, in seconds."""
        return {"short": self.retention_seconds // 2, "standard": self.retention_seconds,
                "long": self.retention_seconds * 3 // 2}


def _run_admin(cluster: Deployment, *arguments: str) -> None:
    if poll_until(lambda: cluster.run_client("admin", *arguments, "--yes").returncode == 0, 30) > 30:
        raise RuntimeError(f"`wintrail admin {' '.join(arguments)}` failed for 30 s")


def _start_cluster(cluster: Deployment, settings: Settings) -> None:
    cluster.start(*cluster.get_names(*range(MACHINE_COUNT)))
    cluster.run_cluster_command("bootstrap")
    cluster.wait_until_healthy()
    _run_admin(cluster, "set-tiering", "s3://logs/tier", "--after", f"{settings.retention_seconds // 6}s")
    for tenant, seconds in settings.get_tenant_retentions().items():
        if seconds != settings.retention_seconds:
            _run_admin(cluster, "--tenant", tenant, "set-retention", f"{seconds}s")


def _audit_drained_cluster(cluster: Deployment, bucket: S3Server, recorder: Recorder, settings: Settings) -> None:
    """Once every line has expired, any part or object that is left has leaked."""
    def list_leftovers() -> list[str]:
        files = [str(path) for machine in cluster.machines for pattern in ["*.part", "*.tmp"]
                 for path in machine.disk.glob(f"node-*/**/{pattern}")]
        objects = bucket.list_objects()
        if objects is None:
            return [*files, "no listing"]
        # A running cluster keeps one announcement, and writes the next before it deletes that.
        current_announcements = [key for key in objects if "/announcements/" in key][:2]
        return files + [key for key in objects
                        if key != "probe" and not key.endswith("/marker") and key not in current_announcements]

    seconds = poll_until(lambda: not list_leftovers(), 2 * settings.retention_seconds + _DRAIN_SLACK_SECONDS, 1)
    recorder.expect_equal("DRAINED", "files and objects after every line has expired", list_leftovers(), [])
    recorder.add("measurement", text=f"no part and no object is left {seconds:.0f} s after the load")


def _run_experiment(settings: Settings, scratch_directory: Path, recorder: Recorder, stack: ExitStack) -> None:
    cluster = Deployment(settings.bin_directory / "wintrail", scratch_directory, settings.output_directory, recorder)
    rule_flags = write_rules(scratch_directory / "rules")
    cluster.configure(MACHINE_COUNT, f"{_NODE_FLAGS} --retention {settings.retention_seconds}s {rule_flags}",
                      "--shards", _SHARD_COUNT, "--shards-per-group", 2)
    (scratch_directory / "s3").mkdir()
    bucket = stack.enter_context(run_s3_server(settings.seaweedfs_program, scratch_directory / "s3", CLIENT_ADDRESS))
    os.environ.update(bucket.environment)
    _start_cluster(cluster, settings)
    injector = Injector(cluster, bucket, random.Random(settings.seed), settings.retention_seconds / 8)
    sampler = Sampler(cluster, bucket, recorder, settings.retention_seconds / 36)
    with run_model_clients(recorder, [ExpiringClient(recorder, cluster, tenant, settings.seed, seconds,
                                                     settings.retention_seconds / 90)
                                      for tenant, seconds in settings.get_tenant_retentions().items()]):
        stack.enter_context(run_alert_receiver(recorder))
        stack.enter_context(sampler.run_in_background())
        with (run_bench(cluster, recorder, settings.line_rate, settings.retention_seconds),
              run_name_churn(cluster, recorder)):
            start_time = time.monotonic()
            injector.run_round()
            while time.monotonic() - start_time < settings.duration_seconds:
                injector.inject_next_fault()
            samples = list(sampler.samples)
            recorder.add("measurement", text=f"{time.monotonic() - start_time:.0f} s of faults: {injector.counts}")
    check_curves(samples, recorder, 2 * settings.retention_seconds)
    _audit_drained_cluster(cluster, bucket, recorder, settings)
    recorder.expect_equal("NOCRASH", "processes that have exited",
                          [name for name in cluster.processes if not cluster.is_running(name)], [])


def run_soak(settings: Settings) -> None:
    """Call it as the first process of private namespaces, whose end removes the processes and the disks."""
    scratch_directory = settings.output_directory / "scratch"
    scratch_directory.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "scratch", scratch_directory)
    recorder = Recorder(settings.output_directory / RECORD_NAME)
    try:
        with ExitStack() as stack:
            _run_experiment(settings, scratch_directory, recorder, stack)
        recorder.add("end")
    except Exception:
        recorder.add("exception", text=traceback.format_exc())
