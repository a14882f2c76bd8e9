"""tools/soak runs, and its judgement of the curves can fail."""

import os
import re
import subprocess
import sys

import pytest
from scenario_runner import BINARY_DIRECTORY, ROOT
from seaweedfs import require_seaweedfs

from acceptance.checker import check_record
from acceptance.record import Recorder, load_record
from harness.namespaces import find_missing_support
from soak.curves import GROWING_QUANTITIES, check_curves


def test_one_round_of_faults_leaves_right_answers_and_no_part_or_object(tmp_path):
    require_seaweedfs()
    if reason := find_missing_support():
        pytest.skip(f"cannot simulate machines: {reason}")
    result = subprocess.run([sys.executable, "-m", "soak", "--bin-directory", BINARY_DIRECTORY, "--output-directory",
                             tmp_path, "--duration-seconds", "0", "--retention-seconds", "12"],
                            env=os.environ | {"PYTHONPATH": str(ROOT / "tools")}, stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    assert re.search(r"uploaded_bytes [1-9].*expired_lines [1-9]", result.stdout)


@pytest.mark.parametrize("compute_size, compute_total, expected_violations", [
    (lambda seconds: min(seconds, 300) + seconds % 70, lambda seconds: seconds, []),
    (lambda seconds: 1000 + seconds / 4, lambda seconds: seconds, ["FLAT"]),
    (lambda seconds: 1000, lambda seconds: min(seconds, 2000), ["CHECKER"]),
], ids=["flat", "leaking", "stalled"])
def test_curves_must_be_flat_while_the_work_continues(tmp_path, compute_size, compute_total, expected_violations):
    recorder = Recorder(tmp_path / "record")
    check_curves([{"time": seconds, "size": compute_size(seconds),
                   **dict.fromkeys(GROWING_QUANTITIES, compute_total(seconds))} for seconds in range(0, 3600, 5)],
                 recorder, 360)
    recorder.add("end")
    assert list(check_record(load_record(tmp_path / "record")).violations) == expected_violations
