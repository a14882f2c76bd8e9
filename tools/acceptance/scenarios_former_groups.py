"""docs/internals/routing.md: a query may skip a service's former group but no line in it, whatever happened to it."""

import dataclasses
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import poll_until, wait_until

from .deployment import COORDINATORS, Deployment
from .local_cluster import LocalCluster
from .scenario import Environment, FaultRun, FaultScript, register_faults, register_scenario
from .scenarios_backup import restore_backup, start_backup
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import mix_snapshots
from .timeline import SERVICES, Timeline

_PERIODS = range(-3, 4)


def _create_timeline(environment: Environment, cluster: Deployment) -> Timeline:
    return Timeline(environment.recorder, cluster.create_client(), list(cluster.urls), environment.seed)


def _run_admin(environment: Environment, cluster: Deployment, *arguments: object) -> None:
    result = cluster.run_client("admin", *map(str, arguments))
    environment.recorder.expect_equal("OP35", f"admin {arguments}: {result.stderr}", result.returncode, 0)


def _regroup(environment: Environment, cluster: Deployment, total: int, group_size: int) -> None:
    _run_admin(environment, cluster, "add-shards", "--total", total, "--shards-per-group", group_size)


def _widen_service(environment: Environment, cluster: Deployment, service: str, urls: list[str]) -> None:
    """The lines that make the service busy lie outside every checked period."""
    timeline = _create_timeline(environment, cluster)
    timeline.key_prefix, timeline.urls = f"busy-{service}", urls

    def is_widened() -> bool:
        timeline.insert_period(500, [service], 5000)
        return bool(cluster.get_status()["widened_services"])

    environment.recorder.expect_at_most("CHECKER", "seconds until a service is widened", poll_until(is_widened, 60), 60)


def _list_quarantined_files(cluster: Deployment) -> list[str]:
    return sorted(map(str, cluster.get_data_directory("node-2").glob("quarantine/*.part")))


def _recover_quarantine(environment: Environment, cluster: Deployment) -> None:
    """Three runs overlap while a machine loses power. Each may fail, but a last one must succeed."""
    command = ["admin", "recover-quarantine", "--yes", *_list_quarantined_files(cluster)]
    with ThreadPoolExecutor(3) as executor:
        for _ in range(3):
            executor.submit(cluster.run_client, *command)
            time.sleep(0.3)
        cluster.cut_power(0)
        cluster.restore_power(0)
    cluster.wait_until_healthy()
    _run_admin(environment, cluster, *command[1:])


def _return_given_up_machine(environment: Environment, lost_group_sizes: list[int], new_group_sizes: list[int],
                             loses_widening: bool = False, widens_other_service: bool = False,
                             recovers_quarantine: bool = False) -> None:
    """Periods -3 and 3 are only on the given-up machine. The other nodes are queried for them before it returns."""
    cluster = environment.create_deployment(3, 6, "--merge-fan-in 3 --spread-threshold 20kB")
    timeline = _create_timeline(environment, cluster)
    wait_until(lambda: timeline.insert_period(0) and all(shard["rows"] for shard in cluster.get_status()["shards"]), 60,
               "every shard has lines")
    _regroup(environment, cluster, 6, 3)
    timeline.insert_period(-1)
    time.sleep(2)
    cluster.save_data("node-0")
    cluster.kill("node-1")
    keys = timeline.insert_period(-3) + timeline.insert_period(3)
    for group_size in lost_group_sizes:
        _regroup(environment, cluster, 6, group_size)
        keys += timeline.insert_period(2)
    if loses_widening:
        _widen_service(environment, cluster, SERVICES[0], timeline.urls)
        keys += timeline.insert_period(2) + timeline.insert_period(2) + timeline.insert_period(2)
    cluster.cut_power(0, 1, 2)
    cluster.roll_back_data("node-0")
    cluster.erase_data(*COORDINATORS)
    cluster.restore_power(0, 1)
    time.sleep(5)
    _run_admin(environment, cluster, "restore-log", "--give-up", "node-2")
    timeline.urls.pop()
    batches = timeline.forget_absent_batches(keys)
    for group_size in new_group_sizes:
        _regroup(environment, cluster, 6, group_size)
    if widens_other_service:
        _widen_service(environment, cluster, SERVICES[1], timeline.urls)
    timeline.insert_period(1)
    for _ in range(2):
        timeline.check_periods("OP35", "without the given-up machine", _PERIODS)
    environment.recorder.expect_at_most("OP35", "shards that queries read after the lines of the former groups",
                                        timeline.count_read_shards(3), timeline.count_read_shards(-3) - 1)
    cluster.restore_power(2)
    seconds = poll_until(lambda: cluster.get_status().get("health") == "healthy", 60)
    environment.recorder.expect_at_most("P3", f"seconds until healthy: {cluster.run_client('status').stdout[:400]}",
                                        seconds, 60)
    if seconds > 60:  # The scenario has failed. Follow the advice of `status`, to check the answers too.
        _run_admin(environment, cluster, "restore-log")
    time.sleep(10)
    timeline.urls.append(cluster.get_url(2))
    timeline.batches.update(batches)
    if lost_group_sizes or new_group_sizes or loses_widening:  # Only a routing change may quarantine a block.
        timeline.forget_absent_batches(keys)
        paths = _list_quarantined_files(cluster)
        exported = cluster.run_client("admin", "export-quarantine", *paths).stdout if paths else ""
        environment.recorder.expect_equal("OP32", "lines that are neither stored nor quarantined", [
            line for key in keys for line in batches[key]
            if line not in timeline.batches[key] and f'"{line["message"]}"' not in exported][:3], [])
    timeline.check_periods("OP35", "after the machine has returned", _PERIODS)
    timeline.batches.update(batches)
    if recovers_quarantine:
        _recover_quarantine(environment, cluster)
    else:
        timeline.send_batches(keys)
    timeline.insert_period(-2)
    timeline.check_periods("OP35", "after the lines were resent or recovered", _PERIODS)
    _run_admin(environment, cluster, "restore-log")
    cluster.wait_until_healthy()
    _regroup(environment, cluster, 6, 2)
    timeline.insert_period(-2)
    timeline.check_periods("OP35", "after another regrouping", _PERIODS)
    cluster.record_crashes()


@register_scenario
def return_given_up_machine_to_regrouped_shards(environment: Environment) -> None:
    _return_given_up_machine(environment, lost_group_sizes=[], new_group_sizes=[])


@register_scenario
def return_given_up_machine_after_regrouping(environment: Environment) -> None:
    _return_given_up_machine(environment, lost_group_sizes=[], new_group_sizes=[1])


@register_scenario
def return_given_up_machine_with_lost_regrouping(environment: Environment) -> None:
    _return_given_up_machine(environment, lost_group_sizes=[1], new_group_sizes=[])


@register_scenario
def return_given_up_machine_after_repeated_regrouping(environment: Environment) -> None:
    _return_given_up_machine(environment, lost_group_sizes=[1], new_group_sizes=[1])


@register_scenario
def return_given_up_machine_after_other_regrouping(environment: Environment) -> None:
    """The returning machine knows the current routing version with another meaning."""
    _return_given_up_machine(environment, lost_group_sizes=[1], new_group_sizes=[2])


@register_scenario
def recover_quarantine_beside_tiering(environment: Environment) -> None:
    _return_given_up_machine(dataclasses.replace(environment, is_tiered=True), lost_group_sizes=[1],
                             new_group_sizes=[2], recovers_quarantine=True)


@register_scenario
def return_given_up_machine_with_lost_widening(environment: Environment) -> None:
    """The returning machine has a service's lines on shards that the kept history never gave to that service."""
    _return_given_up_machine(environment, lost_group_sizes=[], new_group_sizes=[], loses_widening=True)


@register_scenario
def return_given_up_machine_after_other_widening(environment: Environment) -> None:
    _return_given_up_machine(environment, lost_group_sizes=[], new_group_sizes=[], loses_widening=True,
                             widens_other_service=True)


@register_scenario
def roll_back_regrouping_beside_running_gateway(environment: Environment) -> None:
    """Every replica and the store forget a regrouping. A drained node keeps running, with all that it has learned."""
    cluster = environment.create_deployment(4, 6, "--merge-fan-in 3")
    timeline, names = _create_timeline(environment, cluster), cluster.get_names(0, 1, 2)
    _run_admin(environment, cluster, "drain", "node-3")
    poll_until(lambda: not any("node-3" in shard["placement"] + shard["retiring"]
                               for shard in cluster.get_status()["shards"]), 60)
    timeline.insert_period(0)
    time.sleep(2)
    cluster.save_data(*names)
    _regroup(environment, cluster, 6, 1)
    keys = timeline.insert_period(1)
    for _ in range(2):
        timeline.check_periods("OP35", "before the rollback", _PERIODS)
    cluster.kill(*names)
    cluster.roll_back_data(*names)
    cluster.start(*names)
    time.sleep(5)
    _run_admin(environment, cluster, "restore-log")
    cluster.wait_until_healthy()
    timeline.forget_absent_batches(keys)
    for period, group_size in [(-3, 1), (3, 3), (2, 2)]:
        timeline.insert_period(period)
        _regroup(environment, cluster, 6, group_size)
        timeline.check_periods("OP35", f"after the rollback and period {period}", _PERIODS)
    cluster.record_crashes()


@register_scenario
def restore_backup_of_regrouped_shards(environment: Environment) -> None:
    """The backup spans a regrouping. Clients resend everything, and the restored cluster is regrouped again."""
    cluster = environment.create_deployment(3, 6, "--merge-fan-in 3")
    timeline = _create_timeline(environment, cluster)
    for period, group_size in [(0, 1), (-3, 3), (1, 2)]:
        timeline.insert_period(period, lines_per_service=40)
        _regroup(environment, cluster, 6, group_size)
    timeline.check_periods("OP35", "before the backup", _PERIODS)
    process = start_backup(cluster, "--bandwidth", "20KB", "--concurrency", "1")
    keys = timeline.insert_period(3)
    _regroup(environment, cluster, 8, 1)
    keys += timeline.insert_period(-2)
    environment.recorder.expect_equal("BK1", "exit status of the backup", process.wait(150), 0)
    restored = restore_backup(environment)
    timeline.client, timeline.urls = restored.client, restored.urls
    batches = timeline.forget_absent_batches(keys)
    timeline.check_periods("OP35", "after the restore", _PERIODS)
    timeline.batches.update(batches)
    timeline.send_batches(list(timeline.batches))
    timeline.insert_period(2)
    timeline.check_periods("OP35", "after the batches were resent", _PERIODS)
    result = restored.run_client("admin", "add-shards", "--total", "9", "--shards-per-group", "3")
    restored.expect_equal("OP35", f"add-shards: {result.stderr!r}", result.returncode, 0)
    timeline.insert_period(-1)
    timeline.check_periods("OP35", "after the restored cluster was regrouped", _PERIODS)


def _regroup_through_faults(run: FaultRun, inject_faults: FaultScript) -> None:
    """Each insert goes further into the past or future than all before it, and races with a regrouping."""
    timeline, client = _create_timeline(run.environment, run.cluster), run.cluster.create_client()
    with ThreadPoolExecutor(2) as executor:
        faults, count = executor.submit(inject_faults, run), 0
        while not faults.done():
            count += 1
            period = (count + 20) * (-1)**count
            executor.submit(client.post, run.cluster.get_url(count % 3),
                            f"/api/v1/admin/add-shards?total=6&shards_per_group={[1, 3, 2][count % 3]}")
            keys = timeline.insert_period(period)
            timeline.check_periods("OP35", f"in round {count}", [period, -period + (-1)**count])
            timeline.send_batches(keys)
    faults.result()
    timeline.check_periods("OP35", "at the end", [(index + 20) * (-1)**index for index in range(1, count + 1)])


@register_faults("OP35", machine_count=4)
def regroup_through_random_faults(run: FaultRun) -> None:
    _regroup_through_faults(run, inject_random_faults)


@register_faults("OP35", machine_count=4)
def regroup_through_mixed_snapshots(run: FaultRun) -> None:
    _regroup_through_faults(run, mix_snapshots)


@register_faults("OP34 OP35", shard_count=12, node_flags="--merge-fan-in 6 --spread-threshold 2kB")
def widen_services_with_late_lines(run: FaultRun) -> None:
    """One service after the other becomes busy, with timestamps ever further from the present."""
    timeline, periods = _create_timeline(run.environment, run.cluster), list[int]()
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_random_faults, run)
        while not faults.done():
            periods.append((len(periods) + 1) * (-1)**len(periods))
            service = SERVICES[len(periods) // 3 % len(SERVICES)]
            keys = timeline.insert_period(periods[-1]) + timeline.insert_period(periods[-1], [service], 8000)
            timeline.check_periods("OP35", f"in round {len(periods)}", periods[-2:])
            timeline.send_batches(keys)
    faults.result()
    timeline.check_periods("OP35", "at the end", periods)
    run.recorder.expect_at_least("CHECKER", "widened services", run.cluster.get_status()["widened_services"], 1)


@register_scenario
def regroup_services_with_other_labels(environment: Environment) -> None:
    """A selector finds the same lines as a regular expression, which asks every shard, whichever label it names."""
    cluster, now = LocalCluster(environment, "--merge-fan-in 3", "--shards 6"), time.time_ns()
    offset_hours = [-5, -3, 0, 24 * 365 * 50, 2]

    def compare_selectors(stage: str) -> None:
        line_count, differences = 0, []
        for label, service, hours in itertools.product(["service", "service_name"], SERVICES, offset_hours):
            exact, expected = (cluster.read_lines(selector, start=now + hours * 3600 * 10**9) for selector in [
                f'{{{label}="{service}"}}', f'{{{label}=~"{service}|absent.*"}}'])
            line_count += sum("timestamp" in line for line in expected)
            differences += [[label, service, hours, len(exact), len(expected)]] * (exact != expected)
        cluster.expect_equal("OP35", f"differences {stage}", [differences[:5], line_count > 0], [[], True])

    for hours, group_size in zip(offset_hours, [1, 3, 2, 1, 3]):
        for index, service in enumerate(SERVICES):
            labels = {"service": service, "service_name": SERVICES[(index + hours) % len(SERVICES)]}
            cluster.post("/loki/api/v1/push", json.dumps({"streams": [
                {"stream": labels, "values": [[str(now + hours * 3600 * 10**9), f"{service} {hours}"]]}]}).encode(),
                {"Content-Type": "application/json"}).require_success()
        compare_selectors(f"after the lines of hour {hours}")
        result = cluster.run_client("admin", "add-shards", "--total", "6", "--shards-per-group", str(group_size))
        cluster.expect_equal("OP35", f"add-shards: {result.stderr!r}", result.returncode, 0)
        for _ in range(2):
            compare_selectors(f"in groups of {group_size} after hour {hours}")
