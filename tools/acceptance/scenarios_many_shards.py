"""With 16 or more shards on one node, a query's requests share their messages and their proofs of freshness."""

from .scenario import TENANTS, Environment, FaultRun, register_faults, register_on_request, run_faults
from .scenarios_network import isolate_one_machine
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import mix_snapshots
from .scenarios_upgrade import create_previous_cluster, upgrade_machine, wait_for_format_version

_SHARD_COUNT = 72
_register_with_deletions = register_faults("P7 DEL1", machine_count=4, shard_count=_SHARD_COUNT,
                                           node_flags="--merge-fan-in 4 --temporary-replica-after 2s",
                                           tenants=TENANTS[:2], deletion_probability=0.3)


@_register_with_deletions
def query_many_shards_through_random_faults(run: FaultRun) -> None:
    inject_random_faults(run)


@_register_with_deletions
def query_many_shards_through_mixed_snapshots(run: FaultRun) -> None:
    mix_snapshots(run)


@register_faults("P7", machine_count=4, shard_count=_SHARD_COUNT, tenants=TENANTS[:1])
def query_many_shards_at_isolated_machine(run: FaultRun) -> None:
    isolate_one_machine(run)


@register_on_request
def upgrade_many_shards(environment: Environment) -> None:
    """The previous release does not know the shared messages."""
    def upgrade(run: FaultRun) -> None:
        for index in range(3):
            upgrade_machine(cluster, index)
            run.recover()
            run.observe(f"{index + 1} upgraded machines", 10, ["inserts_succeed", "queries_succeed"])
        wait_for_format_version(cluster, environment)

    environment.recorder.add("scenario", promises=["OP30"])
    cluster = create_previous_cluster(environment, "--merge-fan-in 4", _SHARD_COUNT)
    run_faults(environment, cluster, upgrade, environment.create_model_clients(cluster, [""]))
