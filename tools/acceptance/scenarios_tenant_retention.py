"""docs/tenants.md: one tenant's lines expire from the parts that it shares, and every other tenant keeps all of its."""

from harness import poll_until

from .scenario import Environment, FaultRun, FaultScript, register_scenario, run_faults
from .scenarios_growth import grow_in_background
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import mix_snapshots

_NODE_FLAGS = "--merge-fan-in 3 --part-interval 200ms --log-retention-entries 40 --temporary-replica-after 2s"
_RETENTION_SECONDS = 10


def _run_beside_expiry(environment: Environment, script: FaultScript) -> None:
    environment.recorder.add("scenario", promises=["TEN3"])
    cluster = environment.create_deployment(4, 2, _NODE_FLAGS)

    def set_retention() -> bool:
        return cluster.run_client("admin", "--tenant", "team-a", "set-retention", f"{_RETENTION_SECONDS}s",
                                  "--yes").returncode == 0

    def run_script(run: FaultRun) -> None:
        script(run)
        run.recorder.expect_at_most("TEN3", "seconds until a node has expired lines", poll_until(lambda: any(
            cluster.get_metric(index, "wintrail_expired_lines_total") for index in range(4)), 60), 60)

    environment.recorder.expect_at_most("TEN3", "seconds until the retention is set", poll_until(set_retention, 30), 30)
    run_faults(environment, cluster, run_script, [
        *environment.create_model_clients(cluster, ["team-a"], _RETENTION_SECONDS, deletion_probability=0.3),
        *environment.create_model_clients(cluster, ["team-a2"], deletion_probability=0.3)])


@register_scenario
def expire_tenant_through_random_faults(environment: Environment) -> None:
    _run_beside_expiry(environment, inject_random_faults)


@register_scenario
def expire_tenant_through_growth_and_snapshots(environment: Environment) -> None:
    def grow_through_snapshots(run: FaultRun) -> None:
        with grow_in_background(run, 10):
            mix_snapshots(run)

    _run_beside_expiry(environment, grow_through_snapshots)
