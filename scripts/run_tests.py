"""Runs the tests of built CMake presets, and ends with the line "N passed, N failed".

Every stage runs, even after a failure. The JUnit reports stay in build/PRESET/reports.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterable
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
PYTEST_DIRECTORIES = ["tests"]
CLUSTER_DIRECTORIES = ["tests/cluster", "tests/faults"]
# Each pytest worker runs a cluster of about ten processes.
CORES_PER_PYTEST_WORKER = 4
CTEST_TIMEOUT_SECONDS = 1500
EXPECTED_FAILURE_PATHS = ["skipped[@type='pytest.xfail']", "properties/property[@name='known_bug']"]


@dataclass
class Totals:
    passed_count: int = 0
    skipped_count: int = 0
    expected_failure_count: int = 0
    failures: list[str] = field(default_factory=list)

    def add_reports(self, paths: Iterable[Path]) -> None:
        for path in paths:
            for case in ElementTree.parse(path).iter("testcase"):
                if case.find("failure") is not None or case.find("error") is not None:
                    self.failures.append(f"{case.get('classname')}.{case.get('name')}")
                elif any(case.find(path) is not None for path in EXPECTED_FAILURE_PATHS):
                    self.expected_failure_count += 1
                elif case.find("skipped") is not None or case.get("status") == "notrun":
                    self.skipped_count += 1
                else:
                    self.passed_count += 1

    def add_known_bug_entries(self, path: Path) -> None:
        """Counts the CTest entries that pass by showing a known issue."""
        self.expected_failure_count += sum("_known_bug_" in case.get("name", "") and case.get("status") == "run"
                                           for case in ElementTree.parse(path).iter("testcase"))


def run_stage(title: str, command: list[str], environment: dict[str, str]) -> bool:
    print(f"== {title}", flush=True)
    start_time = time.monotonic()
    is_successful = subprocess.run(command, cwd=ROOT, env=os.environ | environment, check=False).returncode == 0
    print(f"== {title}: {'ok' if is_successful else 'FAILED'} in {time.monotonic() - start_time:.0f} s", flush=True)
    return is_successful


def run_suite(totals: Totals, title: str, command: list[str], environment: dict[str, str], reports: Path) -> None:
    """Runs `command`, which writes JUnit files into `reports`."""
    shutil.rmtree(reports, ignore_errors=True)
    reports.mkdir(parents=True)
    earlier_failure_count = len(totals.failures)
    is_successful = run_stage(title, command, environment)
    totals.add_reports(sorted(reports.glob("*.xml")))
    # A crash or a timeout leaves no report.
    if not is_successful and len(totals.failures) == earlier_failure_count:
        totals.failures.append(title)


def run_ctest(totals: Totals, build_directory: Path, job_count: int, is_quick: bool) -> None:
    reports = build_directory / "reports" / "ctest"
    # Not *.xml, because most of its entries have reports of their own.
    entries_path = reports / "entries.junit"
    command = ["ctest", "--test-dir", str(build_directory), "--parallel", str(job_count), "--output-on-failure",
               "--no-tests=error", "--timeout", str(CTEST_TIMEOUT_SECONDS), "--output-junit", str(entries_path)]
    if is_quick:
        command += ["--exclude-regex", "^load_simulation"]
    run_suite(totals, f"ctest ({build_directory.name})", command, {}, reports)
    if entries_path.exists():
        totals.add_known_bug_entries(entries_path)


def run_pytest(totals: Totals, build_directory: Path, job_count: int, directories: list[str]) -> None:
    reports = build_directory / "reports" / "pytest"
    worker_count = max(1, job_count // CORES_PER_PYTEST_WORKER)
    data_directory = tempfile.mkdtemp(prefix="wintrail-")
    # loadfile keeps the tests that share a module's cluster on one worker.
    command = [sys.executable, "-m", "pytest", "-q", "-ra", "--durations=10", f"--numprocesses={worker_count}",
               "--dist=loadfile", f"--junitxml={reports}/pytest.xml", f"--basetemp={data_directory}", *directories]
    # A test need not notice a report of a server process, least of all one at its exit.
    environment = {f"{name}_OPTIONS": f"log_path={reports}/sanitizer" for name in ("ASAN", "UBSAN", "TSAN")}
    environment["TSAN_OPTIONS"] += f":suppressions={ROOT}/tests/tsan.supp"
    environment["WINTRAIL_BIN_DIR"] = str(build_directory / "bin")
    run_suite(totals, f"pytest ({build_directory.name})", command, environment, reports)
    totals.failures += [f"sanitizer report {path}" for path in sorted(reports.glob("sanitizer.*"))]
    # The clusters leave gigabytes, which only explain a failure.
    if not totals.failures:
        shutil.rmtree(data_directory, ignore_errors=True)


def run_lint(totals: Totals) -> None:
    for check in subprocess.check_output([ROOT / "scripts/lint", "list"], text=True).split():
        if not run_stage(check, ["scripts/lint", check], {}):
            totals.failures.append(check)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("presets", nargs="+", metavar="PRESET")
    parser.add_argument("--lint", action="store_true", help="also run scripts/lint; a failed check counts as a failure")
    parser.add_argument("--no-pytest", action="store_true", help="run only the C++ tests")
    parser.add_argument("--quick", action="store_true", help="run only the unit tests and the simulator")
    parser.add_argument("--cluster-only", action="store_true", help="run only the cluster and fault tests")
    arguments = parser.parse_args()

    job_count = int(subprocess.check_output([ROOT / "scripts/count-jobs"]))
    totals = Totals()
    if arguments.lint:
        run_lint(totals)
    for preset in arguments.presets:
        if not arguments.cluster_only:
            run_ctest(totals, ROOT / "build" / preset, job_count, arguments.quick)
        if not arguments.no_pytest and not arguments.quick:
            run_pytest(totals, ROOT / "build" / preset, job_count,
                       CLUSTER_DIRECTORIES if arguments.cluster_only else PYTEST_DIRECTORIES)

    for failure in totals.failures:
        print(f"FAILED: {failure}")
    if totals.skipped_count > 0:
        print(f"{totals.skipped_count} skipped")
    if totals.expected_failure_count > 0:
        print(f"{totals.expected_failure_count} expected failures (known issues)")
    print(f"{totals.passed_count} passed, {len(totals.failures)} failed")
    return 1 if totals.failures else 0


if __name__ == "__main__":
    sys.exit(main())
