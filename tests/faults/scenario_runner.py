"""Runs the short version of a scenario of tools/faults."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.namespaces import find_missing_support

ROOT = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(os.environ.get("WINTRAIL_BIN_DIR", ROOT / "build/release/bin"))


def run_short_scenario(name, tmp_path, base_port=None):
    """A scenario without `base_port` runs on simulated machines."""
    if base_port is None and (reason := find_missing_support()):
        pytest.skip(f"cannot simulate machines: {reason}")
    command = [sys.executable, ROOT / "tools/faults/faults.py", "run", name, "--short", "--duration", "0", "--bin-dir",
               BINARY_DIRECTORY, "--output-dir", tmp_path / name, "--base-port", str(base_port or 0)]
    assert subprocess.run(command, check=False).returncode == 0, f"the history and logs are in {tmp_path / name}"
