"""An expected failure builds pytest's report too, so a slow report would stall a passing run."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("variable_name", ["CI", "BUILD_NUMBER"])
def test_failed_comparison_of_many_lines_is_reported_in_time(tmp_path, variable_name):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_duplicates.py").write_text(
        "from collections import Counter\n"
        "def test_duplicates(): assert Counter([*range(30_000), *range(1000)]) == Counter(range(30_000))\n")
    result = subprocess.run([sys.executable, "-m", "pytest", "--basetemp=base"], cwd=tmp_path, capture_output=True,
                            env=os.environ | {variable_name: "true"}, timeout=90)
    assert b"Differing items" in result.stdout and b"1 failed" in result.stdout
