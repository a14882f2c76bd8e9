"""Command line: PYTHONPATH=tools python3 -m acceptance COMMAND. See docs/internals/promises.md."""

import argparse
import importlib
import os
import pkgutil
import signal
import sys
import threading
from pathlib import Path

from .client import Client
from .mutation import check_mutated_records
from .record import Recorder
from .runner import RECORD_NAME, report_records, run_isolated_scenario, run_scenarios
from .scenario import ON_REQUEST_NAMES, SCENARIOS
from .workload import Workload


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="acceptance", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run scenarios on this machine, as root, and check them")
    run.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}. Default: all except "
                                                  f"{', '.join(sorted(ON_REQUEST_NAMES))}")
    run.add_argument("--jobs", type=int, default=max(1, min(4, (os.cpu_count() or 1) // 2)))
    isolated = commands.add_parser("isolated", help="used by `run`")
    isolated.add_argument("scenario")
    observe = commands.add_parser("observe", help="load an empty cluster while you inject faults; send SIGTERM or "
                                                  "SIGINT when the last is undone, to audit and check")
    observe.add_argument("--urls", required=True, help="every node's advertised URL, separated by commas")
    observe.add_argument("--ca-file", type=Path)
    observe.add_argument("--token-file", type=Path)
    observe.add_argument("--max-seconds", type=float, default=1800)
    for command in [run, isolated]:
        command.add_argument("--binary", type=Path, required=True)
        command.add_argument("--previous-binary", type=lambda path: Path(path).resolve(),
                             help="the previous release, which adds the upgrade_* scenarios to the default set")
        command.add_argument("--tiering", action="store_true", help="move each part to object storage after 2 s")
    for command in [run, isolated, observe]:
        command.add_argument("--output-directory", type=Path, required=True)
        command.add_argument("--seed", type=int, default=1)
    commands.add_parser("check", help="check records").add_argument("records", type=Path, nargs="+")
    commands.add_parser("mutate", help="show that the checker rejects mutated copies of a record").add_argument(
        "record", type=Path)
    return parser.parse_args()


def observe_cluster(arguments: argparse.Namespace) -> Path:
    is_stopping = threading.Event()
    for number in [signal.SIGTERM, signal.SIGINT]:
        signal.signal(number, lambda *_: is_stopping.set())
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    path = Path(arguments.output_directory) / RECORD_NAME
    recorder = Recorder(path)
    client = Client(arguments.ca_file, arguments.token_file.read_text().strip() if arguments.token_file else None)
    workload = Workload(recorder, client, arguments.urls.split(","), arguments.seed)
    workload.start()
    is_stopping.wait(arguments.max_seconds)
    workload.stop_and_audit()
    recorder.add("end")
    return path


def import_scenarios() -> None:
    for module in pkgutil.iter_modules([str(Path(__file__).parent)]):
        if module.name.startswith(("scenarios_", "contract_")):
            importlib.import_module(f".{module.name}", __package__)


def main() -> bool:
    if {"run", "isolated"} & set(sys.argv[1:2]):  # The other commands need only Python's standard library.
        import_scenarios()
    arguments = parse_arguments()
    if arguments.command == "check":
        return report_records(arguments.records)
    if arguments.command == "mutate":
        return check_mutated_records(arguments.record)
    if arguments.command == "observe":
        return report_records([observe_cluster(arguments)])
    binary, output_directory = arguments.binary.resolve(), arguments.output_directory.resolve()
    if arguments.command == "isolated":
        run_isolated_scenario(arguments.scenario, binary, output_directory, arguments.seed, arguments.previous_binary,
                              arguments.tiering)
        return True
    names = arguments.scenarios or [name for name in SCENARIOS if name not in ON_REQUEST_NAMES
                                    or arguments.previous_binary and name.startswith("upgrade_")]
    if unknown_names := set(names) - SCENARIOS.keys():
        raise SystemExit(f"unknown scenarios: {sorted(unknown_names)}")
    run_scenarios(names, binary, output_directory, arguments.seed, arguments.jobs, arguments.previous_binary,
                  arguments.tiering)
    return report_records([output_directory / name / RECORD_NAME for name in names])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
