from pathlib import Path
from types import SimpleNamespace

import pytest

from fault_testing.experiment import Experiment, Settings
from fault_testing.large_cluster_scenarios import check_load_report


@pytest.mark.parametrize("lines_per_second, max_ms, failed_count, unacknowledged_count, failure_count", [
    (2_000_000, 1930, 0, 0, 0), (573_000, 65_300, 2, 500, 4)])
def test_collapse_fails_the_scenario(lines_per_second, max_ms, failed_count, unacknowledged_count, failure_count):
    experiment = Experiment(Settings(Path(), Path(), 0, 1, 0, is_short=False), None, SimpleNamespace(writer=None))
    report = {"figures": {"lines_per_second": lines_per_second}, "latencies": {"insert": {"max_ms": max_ms}},
              "counters": {"failed_queries": failed_count, "unacknowledged_lines": unacknowledged_count}}
    check_load_report(experiment, report, 2_000_000)
    assert len(experiment.failures) == failure_count
