"""One machine at a time whose wall clock jumps. Monotonic clocks stay right."""

import struct
import time
from pathlib import Path

from harness import run_command

from .batches import format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, FaultRun, register_faults, register_scenario

_DAY_SECONDS = 86400


def _set_clock_offset(run: FaultRun, index: int, seconds: int) -> None:
    run.cluster.note_action("set_clock_offset", [index, seconds])
    with (run.cluster.directory / f"clock-{index}").open("r+b") as clock_file:
        clock_file.write(struct.pack("q", seconds))


def _create_clock_variables(clock_path: Path, seconds: int) -> dict[str, str]:
    """Returns the environment variables that offset a process's clock by the content of `clock_path`."""
    library = clock_path.with_suffix(".so")
    run_command("clang-19", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_offset.c"))
    clock_path.write_bytes(struct.pack("q", seconds))
    return {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(clock_path)}


def _jump_clock_of_each_node(run: FaultRun, seconds: int) -> None:
    cluster = run.cluster
    for index in range(3):
        name = f"node-{index}"
        cluster.environments[name] = _create_clock_variables(cluster.directory / f"clock-{index}", 0)
        cluster.terminate(name)
        cluster.start(name)
        run.recover()
    for index in range(3):
        _set_clock_offset(run, index, seconds)
        expected_day = format_timestamp(time.time_ns() + seconds * 10**9)[:10]
        cluster.client.send("POST", cluster.get_url(index), f"/api/v1/insert?service=clock-{index}", b"probe\n")
        run.recorder.expect_at_least("CHECKER", "lines that arrived by the wrong clock", cluster.client.get(
            cluster.get_url(index), "/api/v1/query", query=f'{{service="clock-{index}"}}').body.count(
            expected_day.encode()), 1)
        time.sleep(10)
        _set_clock_offset(run, index, 0)
        time.sleep(3)


@register_faults("OP15", shard_count=4)
def set_clock_past_retention(run: FaultRun) -> None:
    _jump_clock_of_each_node(run, 40 * _DAY_SECONDS)


@register_faults("OP15", shard_count=4)
def set_clock_before_retention(run: FaultRun) -> None:
    _jump_clock_of_each_node(run, -40 * _DAY_SECONDS)


def _boot_with_wrong_clock(environment: Environment, seconds: int) -> None:
    """The shards' oldest parts are written by the node with the wrong clock, which then runs for 100 s."""
    cluster = LocalCluster(environment, "", "--shards 6")
    cluster.run_cluster_command("stop", "node-0")
    variables = _create_clock_variables(environment.scratch_directory / "clock", seconds)
    run_command("env", *(f"{name}={value}" for name, value in variables.items()), cluster.binary, "cluster", "start",
                "--data-dir", cluster.directory, "node-0")
    time.sleep(3)
    for index in range(60):
        cluster.expect_equal("OP15", "status of an insert", cluster.insert(
            b"line\n", {"Idempotency-Key": str(index)}, index % 3, service="s").status, 200)
    time.sleep(100)
    cluster.expect_equal("OP15", f"lines with node-0's clock off by {seconds} s", len(cluster.read_service("s")), 60)


@register_scenario
def boot_with_clock_ahead(environment: Environment) -> None:
    _boot_with_wrong_clock(environment, 40 * _DAY_SECONDS)


@register_scenario
def boot_with_clock_behind(environment: Environment) -> None:
    _boot_with_wrong_clock(environment, -40 * _DAY_SECONDS)
