"""docs/deletion.md: model clients delete lines while the other scenarios' faults happen. The rest must all stay."""

import time

from .scenario import TENANTS, Environment, FaultRun, register_faults, register_scenario
from .scenarios_backup import restore_backup, start_backup
from .scenarios_disks import damage_files
from .scenarios_growth import add_shards_behind_old_gateway, grow_in_background
from .scenarios_models import run_through_expiry
from .scenarios_random import inject_random_faults
from .scenarios_snapshots import give_up_machine_after_power_cut, mix_snapshots, restore_all_but_one_disk

_SHORT_LOG = "--merge-fan-in 3 --part-interval 200ms --log-retention-entries 25"


@register_faults("DEL1", node_flags=_SHORT_LOG, tenants=TENANTS, deletion_probability=0.4)
def delete_through_random_faults(run: FaultRun) -> None:
    inject_random_faults(run)


@register_faults("DEL1", shard_count=2, tenants=TENANTS, deletion_probability=0.4)
def delete_through_restored_disks(run: FaultRun) -> None:
    restore_all_but_one_disk(run)
    give_up_machine_after_power_cut(run)


@register_faults("DEL1 OP33", machine_count=4, shard_count=2, node_flags=_SHORT_LOG, tenants=TENANTS[:2],
                 deletion_probability=0.4)
def delete_through_growth_and_snapshots(run: FaultRun) -> None:
    with grow_in_background(run, 10):
        mix_snapshots(run)


@register_faults("DEL1 OP33", machine_count=4, shard_count=2, tenants=TENANTS, deletion_probability=0.7)
def delete_behind_old_gateway(run: FaultRun) -> None:
    add_shards_behind_old_gateway(run)


@register_faults("DEL1", shard_count=2, tenants=TENANTS, deletion_probability=0.5)
def delete_with_damaged_masks(run: FaultRun) -> None:
    """While merges are paused, only the masks hide the lines. Each node loses its files, or returns to old ones."""
    run.run_admin("DEL1", "merges", "pause")
    run.cluster.save_data("node-2")
    time.sleep(8)
    for name in ["node-0", "node-1", "node-2"]:
        run.cluster.kill(name)
        if name == "node-0":
            damage_files(run, name, "shards/*/*.part")
        else:
            (run.cluster.erase_data if name == "node-1" else run.cluster.roll_back_data)(name)
        run.cluster.start(name)
        time.sleep(5)
        run.recover()
    run.run_admin("DEL1", "merges", "resume")


@register_scenario
def delete_through_expiry(environment: Environment) -> None:
    run_through_expiry(environment, deletion_probability=0.3)


@register_scenario
def restore_backup_with_masks(environment: Environment) -> None:
    """A backup between the acknowledgement and the completion, whose files an earlier backup already holds."""
    cluster, recorder = environment.create_deployment(3, 2), environment.recorder
    clients = environment.create_model_clients(cluster, TENANTS, deletion_probability=1)
    cluster.run_client("admin", "merges", "pause")
    for client in clients * 6:
        client.insert_batch()
    for _ in range(3):
        for client in clients:
            client.delete_lines()
        recorder.expect_equal("DEL1", "exit status of the backup",
                              start_backup(cluster, "--keep", "1", "--yes").wait(), 0)
    restored = restore_backup(environment)
    for client in clients:
        client.client, client.urls = restored.client, restored.urls
        client.check_all_lines("DEL1")
    restored.run_client("admin", "merges", "resume")
    for client in clients:
        client.audit_tenant()
