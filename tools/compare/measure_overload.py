#!/usr/bin/python3
"""Confine a cluster to a few cores, overload it for a while, and print its goodput before, during and after.

Options that this script does not know go to `wintrail-bench run`, such as --burst-factor or --storm-rate.
"""

import argparse
import json
import os
import subprocess
import sys

from cluster import Json, add_cluster_arguments, make_scratch_directory, start_cluster

NORMAL_SECONDS = 10
STEP_SECONDS = 5


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--cores", type=int, default=2, help="for all nodes and coordinators together")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--overload-duration", type=int, default=30, help="seconds")
    return parser.parse_known_args()


def run_load(arguments: argparse.Namespace, bench_flags: list[str]) -> Json:
    cores = sorted(os.sched_getaffinity(0))
    flags = ["--nodes", arguments.nodes, "--shards", arguments.shards, "--base-port", arguments.base_port]
    with make_scratch_directory(arguments.scratch_directory) as directory:
        os.sched_setaffinity(0, cores[-arguments.cores:])
        with start_cluster(directory / "cluster", arguments.bin_directory, flags) as cluster:
            os.sched_setaffinity(0, cores[:-arguments.cores])
            surges = [f"--{surge}-{name}={seconds}s" for surge in ("burst", "storm")
                      for name, seconds in (("start", NORMAL_SECONDS), ("duration", arguments.overload_duration))]
            duration = arguments.overload_duration + 3 * NORMAL_SECONDS
            command = cluster.make_bench_command("--duration", f"{duration}s", "--json", directory / "report.json",
                                                 *surges, *bench_flags)
            subprocess.run(command, stdout=sys.stderr)
        report: Json = json.loads((directory / "report.json").read_text())
        return report


def main() -> None:
    report = run_load(*parse_arguments())
    line_counts = [second["acknowledged_lines"] for second in report["timeline"]]
    rates = [sum(line_counts[start:start + STEP_SECONDS]) / STEP_SECONDS / 1000
             for start in range(0, len(line_counts), STEP_SECONDS)]
    print(f"Thousands of acknowledged lines/s in steps of {STEP_SECONDS} s:", *(f"{rate:.0f}" for rate in rates))
    sys.exit(0 if report["correct"] and report["verified"] else 1)


if __name__ == "__main__":
    main()
