"""wintrail-bench against a running cluster."""

import json
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_SECONDS, WINTRAIL, LocalCluster

BENCH = f"{WINTRAIL}-bench"
SMALL_LOAD = ("--rate", 2000, "--services", 20, "--senders", 4, "--progress", 0)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("bench"), 11800) as running_cluster:
        yield running_cluster


def run_bench(*arguments, expected_exit_code=0):
    result = subprocess.run([BENCH, *map(str, arguments)], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_exit_code, (result.stdout[-3000:], result.stderr[-3000:])
    return result.stdout


def test_reports_of_two_generators_merge(cluster, tmp_path):
    paths = [tmp_path / f"{index}.json" for index in range(2)]
    for index, path in enumerate(paths):
        run_bench("run", "--cluster-dir", cluster.directory, *SMALL_LOAD, "--scan-interval", "500ms",
                  "--duration", "4s", "--query-rate", 200, "--storm-rate", 1000, "--storm-start", "1s",
                  "--storm-duration", "1s", "--generator-index", index, "--generator-count", 2, "--json", path)
    run_bench("merge", *paths, "--json", tmp_path / "merged.json")
    counters = json.loads((tmp_path / "merged.json").read_text())["counters"]
    assert counters["audited_lines"] == counters["acknowledged_lines"] == pytest.approx(9000, abs=50)
    assert counters["checked_answers"] > 100
    assert {"status_by_route", "full_scan"} <= json.loads((tmp_path / "merged.json").read_text())["latencies"].keys()
    assert counters["wrong_answers"] == counters["failed_queries"] == 0


def test_new_queries_with_unaligned_windows_are_checked(cluster, tmp_path):
    # The bound of a window falls inside the run.
    offset_ms = round((time.time() + 2) * 1000) % 60_000
    run_bench("run", "--cluster-dir", cluster.directory, *SMALL_LOAD, "--scan-interval", "500ms", "--duration", "4s",
              "--query-rate", 200, "--new-queries", "--window-offset", f"{offset_ms}ms", "--json", tmp_path / "r.json")
    report = json.loads((tmp_path / "r.json").read_text())
    assert report["counters"]["audited_lines"] == report["counters"]["acknowledged_lines"]
    assert report["counters"]["checked_answers"] > 100
    assert {"newest_errors", "customer_lines", "id_lookup", "percentile"} <= report["latencies"].keys()
    assert report["counters"]["wrong_answers"] == report["counters"]["failed_queries"] == 0


def test_replay_detects_lines_that_are_stored_twice(cluster, tmp_path):
    path = tmp_path / "lines.ndjson"
    path.write_bytes(run_bench("generate", "--lines", 3000, "--services", 20))
    arguments = ("run", "--cluster-dir", cluster.directory, *SMALL_LOAD, "--input", path, "--json", tmp_path / "r.json")
    run_bench(*arguments)
    run_bench(*arguments, expected_exit_code=1)
    assert json.loads((tmp_path / "r.json").read_text())["counters"]["duplicated_lines"] == 3000
