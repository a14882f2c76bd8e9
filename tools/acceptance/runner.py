"""Runs scenarios, each in namespaces of its own, so that they share no port and leave no process or mount behind."""

import os
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import run_command
from harness.namespaces import UNSHARE_COMMAND

from .checker import check_record
from .record import Recorder, load_record
from .scenario import EXCLUSIVE_NAMES, SCENARIOS, Environment
from .verdict import Verdict

RECORD_NAME = "record.ndjson"


def run_isolated_scenario(name: str, binary: Path, directory: Path, seed: int, previous_binary: Path | None,
                          is_tiered: bool) -> None:
    if os.getpid() != 1:
        raise SystemExit("`isolated` must be the first process of new namespaces; use `run`")
    scratch_directory = directory / "scratch"
    scratch_directory.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "scratch", scratch_directory)
    run_command("ip", "link", "set", "lo", "up")
    recorder = Recorder(directory / RECORD_NAME)
    try:
        SCENARIOS[name](Environment(binary, scratch_directory, directory, recorder, seed, previous_binary, is_tiered))
        recorder.add("end")
    except Exception:
        recorder.add("exception", text=traceback.format_exc())


def run_scenarios(names: list[str], binary: Path, output_directory: Path, seed: int, job_count: int,
                  previous_binary: Path | None, is_tiered: bool) -> None:
    def run_scenario(name: str) -> None:
        directory, start = output_directory / name, time.monotonic()
        directory.mkdir(parents=True, exist_ok=True)
        for path in [*directory.glob("*.log"), directory / RECORD_NAME]:
            path.unlink(missing_ok=True)
        subprocess.run([*UNSHARE_COMMAND, sys.executable, "-m", __package__, "isolated", name, "--binary", binary,
                        "--output-directory", directory, "--seed", str(seed),
                        *([f"--previous-binary={previous_binary}"] if previous_binary else []),
                        *["--tiering"] * is_tiered],
                       stdin=subprocess.DEVNULL)
        print(f"ran {name} in {time.monotonic() - start:.0f} s", flush=True)

    with ThreadPoolExecutor(job_count) as executor:
        list(executor.map(run_scenario, [name for name in names if name not in EXCLUSIVE_NAMES]))
    for name in names:
        if name in EXCLUSIVE_NAMES:
            run_scenario(name)


def report_records(paths: list[Path]) -> bool:
    """Prints the verdict on each record and each promise, and returns whether all promises hold."""
    total = Verdict()
    for path in paths:
        verdict = check_record(load_record(path))
        total.merge(verdict, path.parent.name)
        print(f"{'FAIL' if verdict.violations else 'pass'} {path}")
        print("".join(f"  . {text}\n" for text in verdict.measurements) + verdict.format_violations(3), end="")
    for promise, count in sorted(total.observation_counts.items()):
        print(f"{promise}: {count} observations, {len(total.violations.get(promise, []))} violations")
    print(f"{len(total.observation_counts) - len(total.violations)} passed, {len(total.violations)} failed")
    return not total.violations
