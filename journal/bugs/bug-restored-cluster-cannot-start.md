# A restored cluster had no way to start after an early mistake

**Found by** a model, as two leads; then reproduced.

| How it showed | Cause | Fix |
|---|---|---|
| The store was lost before any node had started, and both `restore-log` and `bootstrap` refused. | The first needs a node with a map, and the second ran only once. | `bootstrap --repeat` runs again if every node answers that it has no map. |
| Every `restore-node` was forgotten. The status advised `restore-log`, whose runbook entry leads to an empty shard. | Replicas that were never seeded look like lost disks. | While the store's log ends at the restore, both name `restore-node`. |

**Rejected.** Without the flag, a start script could create an empty cluster while all disks are unmounted. A map that `restore-node` saves would make a
node report a lost store before the bootstrap.

**Cost.** None.

**Tests.** `test_bootstrap_is_repeated_if_the_store_is_lost_before_any_node_starts` and
`test_status_and_restore_log_advise_restore_node_if_it_never_ran` in `tests/cluster/test_backup.py`.
