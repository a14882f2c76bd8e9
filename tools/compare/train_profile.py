#!/usr/bin/python3
"""Runs an instrumented server under varied loads, and writes the profile that guides the compiler's optimization."""

import argparse
import os
import subprocess
from pathlib import Path

from cluster import add_cluster_arguments, make_scratch_directory, start_cluster

# The seeds differ from the benchmarks', so that no measurement runs on the statements of the training.
LOADS = [
    "--shape incident --schema-seed 101 --rate 60000 --senders 150 --query-rate 100 --duration 45s",
    "--shape mixed --schema-seed 102 --rate 20000 --senders 50 --query-rate 30 --new-queries --duration 20s",
    "--shape standard --schema-seed 103 --rate 30000 --clients direct --query-rate 30 --duration 10s",
    "--shape logfmt --schema-seed 104 --rate 2000 --clients one-line --senders 1000 --duration 10s",
]
# The compiler treats a function with small counts as cold, but one without a profile as usual. Other loads may well
# spend their time in it.
MIN_FUNCTION_COUNT = 1000


def run_loads(arguments: argparse.Namespace, directory: Path) -> None:
    flags = ["--nodes", 4, "--shards", 8, "--secure", "--sites", 3, "--base-port", arguments.base_port]
    with start_cluster(directory, arguments.bin_directory, flags) as cluster:
        for load in LOADS:
            command = cluster.make_bench_command("--services", 4000, "--progress", "0s", *load.split())
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def is_frequent(record: str) -> bool:
    """`record` is one function in the text format of llvm-profdata."""
    counters = record.partition("# Counter Values:")[2].partition("#")[0]
    return max(map(int, counters.split())) >= MIN_FUNCTION_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with make_scratch_directory(arguments.scratch_directory) as directory:
        os.environ["LLVM_PROFILE_FILE"] = str(directory / "%p.profraw")
        run_loads(arguments, directory / "widest-vectors")
        os.environ["WINTRAIL_DISABLE_AVX512"] = "1"
        run_loads(arguments, directory / "avx2")
        merged = subprocess.run(["llvm-profdata-19", "merge", "--text", *directory.glob("*.profraw")],
                                stdout=subprocess.PIPE, text=True, check=True).stdout
        header, _, records = merged.partition(":ir\n")
        frequent_records = list(filter(is_frequent, records.strip().split("\n\n")))
        (directory / "frequent.txt").write_text(f"{header}:ir\n" + "\n\n".join(frequent_records) + "\n")
        subprocess.run(["llvm-profdata-19", "merge", "-o", arguments.output, directory / "frequent.txt"], check=True)
    print(f"{arguments.output} has {len(frequent_records)} functions")


if __name__ == "__main__":
    main()
