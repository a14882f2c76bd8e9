"""docs/internals/replication.md: two commands write one version of the cluster map, before and after a rollback."""

import time

from harness import poll_until

from .deployment import COORDINATORS
from .scenario import TENANTS, FaultRun, register_faults
from .scenarios_snapshots import request_restore

_QUARANTINE_RUN = "quarantine/begin"


def _send_command(run: FaultRun, index: int, command: str, timeout: float) -> int:
    response = run.cluster.create_client().post_command(run.cluster.get_url(index), command, timeout)
    run.cluster.note_action("admin", [command, index, response.status, response.body[:300]])
    return response.status


def _fork_map(run: FaultRun, first_command: str, second_command: str) -> None:
    """Only the first command is acknowledged for certain. The node with the old disk gets the second."""
    cluster, indexes = run.cluster, list(range(len(run.cluster.machines)))
    old_index, *other_indexes = run.generator.sample(indexes, len(indexes))
    names = [*COORDINATORS, f"node-{old_index}"]
    cluster.save_data(*names)
    run.recorder.expect_at_most("P8c", f"seconds until {first_command} succeeds", poll_until(
        lambda: _send_command(run, other_indexes[0], first_command, 20) == 200, 30), 30)
    time.sleep(2)
    cluster.kill(*[f"node-{index}" for index in other_indexes])
    cluster.roll_back_data(*names)
    time.sleep(4)
    cluster.start(*names)
    time.sleep(6)
    _send_command(run, old_index, second_command, 3)
    cluster.restore_power(*indexes)
    time.sleep(4)
    run.recorder.expect_at_most("P8c", "seconds until restore-log succeeds", poll_until(
        lambda: request_restore(run, run.generator.choice(indexes)) == 200, 60), 60)
    run.recover()
    run.recorder.expect_at_most("P8c", "seconds until every node reports a healthy cluster", poll_until(lambda: all(
        cluster.client.get_status([url]).get("health") == "healthy" for url in cluster.urls), 30), 30)


@register_faults("P8c TEN3", machine_count=4, shard_count=2, tenants=TENANTS[:2], deletion_probability=0.2)
def restore_log_with_forked_map(run: FaultRun) -> None:
    """The tenant's lengthened retention must survive each fork."""
    def format_retention(days: int) -> str:
        return f"set-tenant-retention?tenant={TENANTS[1]}&retention={days}d&confirm=true"

    for _ in range(2):  # Which run has the higher id is random.
        _fork_map(run, _QUARANTINE_RUN, _QUARANTINE_RUN)
    for days, second_command in [(40, f"set-quota?tenant={TENANTS[1]}&ingest_rate=1GB"), (50, format_retention(45))]:
        _fork_map(run, format_retention(days), second_command)
        run.recorder.expect_equal("TEN3", "the tenant's retention at each node, in days", [
            run.cluster.client.send("GET", url, "/api/v1/usage", headers={"X-Scope-OrgID": TENANTS[1]}).require_success(
                ).parse_json()["tenants"][0]["retention_seconds"] // 86400 for url in run.cluster.urls], [days] * 4)
