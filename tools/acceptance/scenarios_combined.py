"""One history with every feature: an upgrade under load, and then faults that each coincide with an operation."""

import json
import multiprocessing
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from harness import poll_until

from .client import Client
from .deployment import COORDINATORS
from .rules import TENANT as RULE_TENANT
from .rules import RuleChecker
from .scenario import Environment, FaultRun, register_on_request, run_faults
from .scenarios_backup import check_restored_cluster, restore_backup, start_backup
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import request_restore
from .scenarios_temporary_replicas import flap_machines, make_node_absent, restore_machines
from .scenarios_upgrade import create_previous_cluster, upgrade_machine, wait_for_format_version
from .tenant_client import LimitedTenantClient, TenantClient
from .tiering import enable_tiering

_SITES = ["a", "b", "c"] * 2
_INDEXES = list(range(len(_SITES)))
_NODE_FLAGS = "--merge-fan-in 4 --part-interval 500ms --log-retention-entries 40"
_UPGRADED_NODE_FLAGS = "--temporary-replica-after 2s --object-cache 16MiB"
_PLAIN_TENANT, _EXPIRING_TENANT, _LIMITED_TENANT = "team-a", "team-a2", "team-b"
_RETENTION_SECONDS = 30
# Tiered parts do not merge, so a shorter age leaves thousands, and the queries of all lines then overload the host.
_TIERING_AGE = "15s"
_COMMAND_SECONDS = 240

Operation = Callable[[FaultRun, random.Random], None]


def _send_command(run: FaultRun, generator: random.Random, command: str) -> None:
    """Repeats `command` at random nodes until it succeeds, as an operator would."""
    def send_command() -> bool:
        response = run.cluster.create_client().post_command(generator.choice(run.cluster.urls), command)
        run.cluster.note_action("admin", [command, response.url, response.status, response.body[:300]])
        return response.is_ok

    run.recorder.expect_at_most("OP12", f"seconds until {command} succeeds",
                                poll_until(send_command, _COMMAND_SECONDS, 1), _COMMAND_SECONDS)


def _add_shards(run: FaultRun, generator: random.Random) -> None:
    while not (status := run.workload.get_status()):
        time.sleep(1)
    _send_command(run, generator, f"add-shards?total={len(status['shards']) + generator.randint(1, 2)}"
                                  f"&shards_per_group={generator.randint(1, 3)}")


def _move_replicas(run: FaultRun, generator: random.Random) -> None:
    node = f"node-{generator.choice(_INDEXES)}"
    for command in [f"drain?node={node}", f"undrain?node={node}", "rebalance"]:
        _send_command(run, generator, command)
        time.sleep(generator.uniform(1, 6))


def _change_tenant_settings(run: FaultRun, generator: random.Random) -> None:
    for seconds in [3600, _RETENTION_SECONDS]:
        _send_command(run, generator,
                      f"set-tenant-retention?tenant={_EXPIRING_TENANT}&retention={seconds}s&confirm=true")
        _send_command(run, generator, f"set-quota?tenant={_LIMITED_TENANT}&ingest_rate={generator.randint(20, 40)}kB")
        time.sleep(generator.uniform(1, 6))


def _take_backup(run: FaultRun, generator: random.Random) -> None:
    """A backup may fail while the store has no quorum, and is then repeated."""
    start = run.recorder.get_time()
    run.recorder.expect_at_most("BK1", "seconds until a backup succeeds", poll_until(lambda: start_backup(
        run.cluster, "--bandwidth", "2MB", "--keep", "1", "--yes").wait() == 0, _COMMAND_SECONDS, 1), _COMMAND_SECONDS)
    directory = run.cluster.directory / "restored-objects"
    directory.mkdir()
    check_restored_cluster(run, start, f"--restore-tiering file://{directory}")


def _lose_site_and_machine(run: FaultRun) -> None:
    site = run.generator.choice(_SITES)
    run.cluster.cut_power(*[index for index in _INDEXES if _SITES[index] == site])
    time.sleep(20)
    run.cluster.cut_power(run.generator.choice([index for index in _INDEXES if _SITES[index] != site]))
    time.sleep(8)


def _inject_random_faults(run: FaultRun) -> None:
    inject_random_faults(run, round_count=1)


def _restore_log(run: FaultRun) -> None:
    time.sleep(4)
    run.recorder.expect_at_most("P8c", "seconds until restore-log succeeds", poll_until(
        lambda: request_restore(run, run.generator.choice(_INDEXES)) == 200, 60, 1), 60)


def _roll_back_store_and_disk(run: FaultRun) -> None:
    """The store returns to a snapshot of the previous release or of this round, or is lost."""
    cluster, generator = run.cluster, run.generator
    absent_index, damaged_index = generator.sample(_INDEXES, 2)
    names = [*COORDINATORS, f"node-{damaged_index}"]
    cluster.save_data(*generator.choice([names, names[-1:]]))
    time.sleep(generator.uniform(0, 5))
    cluster.kill(f"node-{absent_index}")
    time.sleep(generator.uniform(3, 8))
    generator.choice([cluster.roll_back_data, cluster.roll_back_data, cluster.erase_data])(*names)
    time.sleep(4)
    cluster.start(*names)
    time.sleep(generator.uniform(0, 5))
    request_restore(run, damaged_index)
    restore_machines(run)
    _restore_log(run)


def _remove_unnamed_objects(run: FaultRun, paths: set[Path]) -> None:
    """Follows docs/tiering.md until the scenario ends, but only for `paths`, so that any other such object fails it."""
    client = run.cluster.create_client()
    poll_until(lambda: run.workload.get_status().get("health") == "healthy", _COMMAND_SECONDS, 1)
    while True:
        for tenant in [_PLAIN_TENANT, _EXPIRING_TENANT, _LIMITED_TENANT]:
            time.sleep(1)
            body = client.send("GET", random.choice(run.cluster.urls), "/api/v1/admin/deletions",
                               headers={"X-Scope-OrgID": tenant}).body.decode()
            names = re.findall(r"the log does not name[^;]*? such as ([\w/.-]+)", body)
            for path in filter(Path.exists, paths & {run.cluster.directory / "bucket" / name for name in names}):
                run.recorder.add("measurement", text=f"removed {path.name}, whose upload the give-up had interrupted")
                path.unlink()


def _give_up_machine(run: FaultRun) -> None:
    """One machine stays down after a power cut of all, and returns with its disk once it has been given up."""
    cluster, absent_index = run.cluster, run.generator.choice(_INDEXES)
    time.sleep(run.generator.uniform(0, 5))
    cluster.cut_power(*_INDEXES)
    object_paths = set(cluster.directory.glob("bucket/*/*/*"))
    cluster.restore_power(*set(_INDEXES) - {absent_index})
    time.sleep(7)
    run.recorder.expect_at_most("P8a", "seconds until the give-up succeeds", poll_until(lambda: cluster.run_client(
        "admin", "restore-log", "--give-up", cluster.machines[absent_index].address).returncode == 0, 60, 1), 60)
    time.sleep(8)
    restore_machines(run)
    _send_command(run, run.generator, "set-retention?retention=30d&confirm=true")
    threading.Thread(target=_remove_unnamed_objects, args=(run, object_paths), daemon=True).start()


def _link_object_storage(run: FaultRun, target_name: str) -> None:
    """The tier's location is a symbolic link, so that one rename makes it unreachable for every node."""
    run.cluster.note_action("link_object_storage", target_name)
    link = run.cluster.directory / "next-objects"
    link.symlink_to(target_name)
    link.rename(link.with_name("objects"))


def _interrupt_object_storage(run: FaultRun) -> None:
    """A node loses its disk during the outage."""
    name = f"node-{run.generator.choice(_INDEXES)}"
    _link_object_storage(run, "absent")
    time.sleep(run.generator.uniform(0, 5))
    run.cluster.erase_data(name)
    run.cluster.start(name)
    time.sleep(8)
    _link_object_storage(run, "bucket")


def _run_round(run: FaultRun, inject_fault: Callable[[FaultRun], None], operation: Operation) -> None:
    run.cluster.note_action("round", [inject_fault.__name__, operation.__name__])
    generator = random.Random(run.generator.random())

    def run_operation() -> None:
        time.sleep(generator.uniform(0, 8))
        operation(run, generator)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_operation)
        inject_fault(run)
        restore_machines(run)
    future.result()
    run.recover()


def _upgrade_cluster(run: FaultRun, rules: RuleChecker) -> None:
    """The mixed cluster grows, moves replicas and loses power on one machine at a time."""
    cluster, generator = run.cluster, run.generator
    operations = generator.sample([_add_shards, _move_replicas, None, None, None], 5)
    for count, index in enumerate(generator.sample(_INDEXES, len(_INDEXES))):
        upgrade_machine(cluster, index)
        run.recover()
        if count == 1:
            start = time.time()
        if count < len(operations) and (operation := operations[count]):
            operation(run, generator)
        elif count < len(operations):
            victim = generator.choice(_INDEXES)
            cluster.cut_power(victim)
            time.sleep(3)
            cluster.restore_power(victim)
        run.recover()
    wait_for_format_version(cluster, run.environment)
    time.sleep(10)
    rules.check_completeness("during the upgrade", start, time.time())


def _survive_second_failure(run: FaultRun, rules: RuleChecker) -> None:
    """No operation runs, so the guarantees' table promises service."""
    start = time.time()
    index = run.generator.choice(_INDEXES[3:])
    voters = run.generator.choice(make_node_absent(run, index))
    time.sleep(20)
    rules.check_completeness("while one machine is absent", start, time.time())
    second_index = run.generator.choice(voters)
    run.cluster.cut_power(second_index)
    time.sleep(3)
    run.observe("a second failure", 6, ["inserts_succeed", "queries_succeed"], index, second_index)
    restore_machines(run)
    run.recover()


def _read_tenant(client: Client, url: str, tenant: str) -> dict[str, Any]:
    def get_json(target: str) -> Any:
        return client.send("GET", url, target, None, {"X-Scope-OrgID": tenant}, 60).require_success().parse_json()

    usage = get_json("/api/v1/usage")["tenants"][0]
    lines = get_json("/api/v1/query?query={}&limit=100000&start=1971-01-01&end=2200-01-01")["lines"]
    return {"usage": {name: usage[name] for name in ["received_bytes", "received_lines", "stored_lines",
                                                     "retention_seconds"]},
            "line_count": len(lines), "line_hash": hash(json.dumps(lines, sort_keys=True))}


def _audit_features(run: FaultRun, rules: RuleChecker) -> None:
    """The model clients have verified their tenants, so the live cluster is the reference for the last backup."""
    cluster, recorder = run.cluster, run.recorder
    rules.check_results()
    recorder.expect_at_most("TEN3", "seconds until all lines of the expiring tenant are gone", poll_until(
        lambda: not _read_tenant(cluster.client, cluster.urls[0], _EXPIRING_TENANT)["line_count"], 90, 1), 90)
    recorder.expect_equal("BK1", "exit status of the last backup", start_backup(cluster).wait(), 0)
    restored = restore_backup(run.environment, f"--restore-tiering file://{cluster.directory / 'objects'}")
    for tenant in [_PLAIN_TENANT, _EXPIRING_TENANT, _LIMITED_TENANT, RULE_TENANT]:
        recorder.expect_equal("BK1", f"the restored tenant {tenant}",
                              _read_tenant(restored.client, restored.urls[0], tenant),
                              _read_tenant(cluster.client, cluster.urls[0], tenant))
    restored.run_cluster_command("down")
    audit_lines = [line for path in run.environment.log_directory.glob("node-*.log")
                   for line in path.read_text(errors="replace").splitlines() if " audit {" in line]
    recorder.expect_equal("SEC6", "commands without an audit line, and audit lines with a deletion's query", [
        [command for command in ["set-tiering", "set-quota", "set-tenant-retention", "delete", "restore-log"]
         if not any(f'/api/v1/admin/{command}"' in line and '"status":200' in line for line in audit_lines)],
        [line for line in audit_lines if "service=" in line][:1]], [[], []])


@register_on_request
def upgrade_and_combine_all_features(environment: Environment) -> None:
    """Six machines in three sites. With an even seed, the links have 2 ms of delay each way and lose 1% of packets."""
    recorder = environment.recorder
    recorder.add("scenario", promises="OP30 OP33 OP11 TEN3 DEL1 BK1 TIER1".split())
    cluster = create_previous_cluster(environment, _NODE_FLAGS, 4, len(_SITES), "--sites", ",".join(_SITES))
    for machine in cluster.machines if environment.seed % 2 == 0 else []:
        machine.degrade_link(2, 1)
    rules = RuleChecker(cluster, recorder)
    cluster.upgraded_node_flags = [*_UPGRADED_NODE_FLAGS.split(), *rules.node_flags]
    rules.start()
    is_upgraded = multiprocessing.get_context("fork").Event()
    clients = [client_class(is_upgraded, recorder, cluster.create_client(), list(cluster.urls), tenant,
                            environment.seed, retention_seconds, deletion_probability=0.4)
               for client_class, tenant, retention_seconds in [(TenantClient, _PLAIN_TENANT, None),
                                                               (TenantClient, _EXPIRING_TENANT, _RETENTION_SECONDS),
                                                               (LimitedTenantClient, _LIMITED_TENANT, None)]]

    def run_script(run: FaultRun) -> None:
        cluster.save_data(*COORDINATORS)
        _upgrade_cluster(run, rules)
        (cluster.directory / "bucket").mkdir()
        _link_object_storage(run, "bucket")
        enable_tiering(cluster, recorder, _TIERING_AGE)
        _change_tenant_settings(run, run.generator)
        is_upgraded.set()
        _survive_second_failure(run, rules)
        faults = [_lose_site_and_machine, flap_machines, _inject_random_faults, _roll_back_store_and_disk,
                  _give_up_machine, _interrupt_object_storage]
        operations = [_add_shards, _add_shards, _move_replicas, _move_replicas, _change_tenant_settings, _take_backup]
        for fault, operation in zip(run.generator.sample(faults, 6), run.generator.sample(operations, 6)):
            _run_round(run, fault, operation)

    run_faults(environment, cluster, run_script, clients, insert_rate=10,
               audit=lambda run: _audit_features(run, rules))
