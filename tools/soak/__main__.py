"""Soaks a small cluster. Needs root. See docs/internals/fault-testing.md."""

import argparse
import os
import sys
from pathlib import Path

from acceptance.runner import RECORD_NAME, report_records
from harness.namespaces import enter_private_namespaces
from harness.s3_server import install_seaweedfs
from soak.experiment import Settings, run_soak


def main() -> bool:
    parser = argparse.ArgumentParser(prog="soak", description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration-seconds", type=float, default=3600, help="each fault occurs once at least")
    parser.add_argument("--retention-seconds", type=int, default=180, help="every age and pause is in proportion to it")
    parser.add_argument("--line-rate", type=int, default=5000, help="of wintrail-bench, per second")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if not (seaweedfs_program := install_seaweedfs()):
        raise SystemExit("SeaweedFS is not installed, and micromamba could not install it from conda-forge")
    enter_private_namespaces()
    os.makedirs(arguments.output_directory, exist_ok=True)
    run_soak(Settings(arguments.bin_directory.resolve(), arguments.output_directory.resolve(), seaweedfs_program,
                      arguments.duration_seconds, arguments.retention_seconds, arguments.line_rate, arguments.seed))
    return report_records([arguments.output_directory / RECORD_NAME])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
