"""The subcommands of faults.py."""

import argparse
import os
import signal
import threading
from contextlib import closing
from pathlib import Path

from harness import HttpClient, ScenarioError, make_tls_context
from harness.namespaces import create_network, enter_private_namespaces

from .bad_machine_scenario import BAD_MACHINE
from .checker import CONVERGENCE_LIMIT_SECONDS, check_history
from .cpu_overload_scenarios import INSERT_OVERLOAD, QUERY_FLOOD, RESTART_WITH_TIMEOUTS
from .experiment import Settings, run_scenario
from .failover_scenario import FAILOVER
from .growth_scenario import GROWTH
from .health_scenario import OUTAGES
from .history import FAULT_EFFECTS, Fault, HistoryWriter, read_records
from .key_index_scenario import KEY_INDEX
from .large_cluster_scenarios import FLOOR, MANY_NODES
from .limits_scenario import LIMITS
from .overload_scenario import OVERLOAD, SATURATED_LINKS
from .random_faults import RANDOM_FAULTS
from .recorder import Recorder, RecorderOptions
from .recovery_scenarios import OPERATIONS, RESTORE
from .responses import DEFAULT_TIMEOUT_SECONDS
from .scale_scenarios import LONG_ABSENCE, MERGE_BACKLOG, MERGE_DURING_FETCH
from .second_failure_scenarios import FLAPPING, SITE_LOSS, SLOW_RESTARTS, TWO_MACHINES
from .slow_disk_scenario import SLOW_DISK
from .upgrade_scenario import REROUTED_UPGRADE, UPGRADE
from .upload_flood_scenario import UPLOAD_FLOOD

SCENARIOS = {"rerouted-upgrade": REROUTED_UPGRADE,
             "two-machines": TWO_MACHINES, "site-loss": SITE_LOSS, "slow-restarts": SLOW_RESTARTS, "flapping": FLAPPING,
             "random": RANDOM_FAULTS, "merge-backlog": MERGE_BACKLOG, "long-absence": LONG_ABSENCE,
             "merge-during-fetch": MERGE_DURING_FETCH, "failover": FAILOVER, "restore": RESTORE,
             "operations": OPERATIONS, "overload": OVERLOAD, "saturated-links": SATURATED_LINKS,
             "limits": LIMITS, "outages": OUTAGES, "floor": FLOOR, "many-nodes": MANY_NODES, "upgrade": UPGRADE,
             "bad-machine": BAD_MACHINE, "growth": GROWTH, "key-index": KEY_INDEX, "upload-flood": UPLOAD_FLOOD,
             "restart-with-timeouts": RESTART_WITH_TIMEOUTS, "query-flood": QUERY_FLOOD,
             "insert-overload": INSERT_OVERLOAD,
             "slow-disk": SLOW_DISK}


def run_record(arguments: argparse.Namespace) -> int:
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    token = arguments.token_file.read_text().strip() if arguments.token_file else os.environ.get("WINTRAIL_TOKEN", "")
    options = RecorderOptions(arguments.writers, arguments.readers, arguments.think_time, seed=arguments.seed)
    client = HttpClient(make_tls_context(arguments.ca_file), token, DEFAULT_TIMEOUT_SECONDS)
    with closing(Recorder(arguments.url.split(","), arguments.output, options, client)) as recorder:
        recorder.start_clients()
        stop_event.wait(arguments.duration)
        recorder.stop_clients()
        convergence = recorder.observer.record_convergence(2 * CONVERGENCE_LIMIT_SECONDS)
        recorder.record_audit()
    print(f"recorded {arguments.output}; convergence took {convergence.end_time - convergence.start_time:.1f} s")
    return 0


def run_add_fault(arguments: argparse.Namespace) -> int:
    with closing(HistoryWriter(arguments.output)) as writer:
        writer.write_record(Fault(arguments.name, arguments.start_time, arguments.end_time, arguments.effect,
                                  arguments.affected_url))
    return 0


def run_check(arguments: argparse.Namespace) -> int:
    verdict = check_history(lambda: read_records(arguments.paths))
    print(verdict.format_report())
    return 1 if verdict.violations else 0


def run_named_scenario(arguments: argparse.Namespace) -> int:
    scenario = SCENARIOS[arguments.scenario]
    settings = Settings(arguments.bin_dir.resolve(), arguments.output_dir.resolve(), arguments.base_port,
                        arguments.seed, arguments.duration, arguments.short, arguments.old_bin_dir)
    layout = scenario.get_layout(settings)
    if layout.has_machines or layout.packed_machine_count:
        enter_private_namespaces()
        create_network()
    settings.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    return 0 if run_scenario(scenario, settings) else 1


def main() -> int:
    parser = argparse.ArgumentParser(description="Records and checks client histories, and injects faults.")
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="run clients, then wait for convergence and audit every line")
    record.set_defaults(run=run_record)
    record.add_argument("--url", required=True, help="the URLs of all nodes, separated by commas")
    record.add_argument("--output", type=Path, required=True, help="the history file; it is overwritten")
    record.add_argument("--duration", type=float, default=60,
                        help="seconds of load; SIGTERM ends it early. All faults must have stopped by then")
    record.add_argument("--writers", type=int, default=RecorderOptions.writer_count)
    record.add_argument("--readers", type=int, default=RecorderOptions.reader_count)
    record.add_argument("--think-time", type=float, default=RecorderOptions.think_time,
                        help="mean seconds between a client's operations")
    record.add_argument("--seed", type=int, default=RecorderOptions.seed)
    record.add_argument("--token-file", type=Path, help="a token with the insert and query rights")
    record.add_argument("--ca-file", default=os.environ.get("WINTRAIL_CA_FILE"))

    add_fault = commands.add_parser("add-fault", help="append a fault that was injected by other means to a file")
    add_fault.set_defaults(run=run_add_fault)
    add_fault.add_argument("name")
    add_fault.add_argument("--output", type=Path, required=True)
    add_fault.add_argument("--start-time", type=float, required=True, help="Unix seconds")
    add_fault.add_argument("--end-time", type=float, required=True, help="Unix seconds")
    add_fault.add_argument("--effect", action="append", default=[], choices=FAULT_EFFECTS,
                           help="; ".join(f"{name}: {meaning}" for name, meaning in FAULT_EFFECTS.items()))
    add_fault.add_argument("--affected-url", action="append", default=[], help="a gateway that need not answer")

    check = commands.add_parser("check", help="judge one recorder's history; exit with 1 if a promise is violated")
    check.set_defaults(run=run_check)
    check.add_argument("paths", nargs="+", type=Path, metavar="FILE", help="the history, and files from add-fault")

    run = commands.add_parser("run", help="start a cluster, inject a scenario's faults under load, and check it")
    run.set_defaults(run=run_named_scenario)
    run.add_argument("scenario", choices=SCENARIOS,
                     help="; ".join(f"{name}: {scenario.description}" for name, scenario in SCENARIOS.items()))
    run.add_argument("--bin-dir", type=Path, required=True, help="the directory of wintrail and wintrail-bench")
    run.add_argument("--old-bin-dir", type=Path, help="the directory of an earlier release's wintrail, for upgrade")
    run.add_argument("--output-dir", type=Path, required=True, help="a new directory for the cluster and the results")
    run.add_argument("--base-port", type=int, default=25000, help="the first of up to 20 loopback ports")
    run.add_argument("--seed", type=int, default=1, help="selects the faults; their timing is not reproducible")
    run.add_argument("--duration", type=float, default=3600, help="seconds of the random scenario")
    run.add_argument("--short", action="store_true", help="use small counts, and apply no limit on speed")

    arguments = parser.parse_args()
    try:
        exit_code: int = arguments.run(arguments)
    except (OSError, ValueError, ScenarioError) as error:
        parser.exit(2, f"error: {error}\n")
    return exit_code
