# A rollback let the retention be shortened without confirmation

**Found by** an independent tester (a model) of replication, as a lead; then reproduced.

**How it showed.** The retention was 90d, and the store was rolled back to 30d. `set-retention 60d` counted as a lengthening, and
applied after `restore-log`.

**Cause.** The command compared the value only with the store's map, while the shards' logs held the later setting.

**Fix.** It exchanges maps with the other nodes first, and is refused while a replica needs a restore or has a later setting.

**Cost.** The retention cannot be changed until `restore-log` has run.

**Test.** `tests/cluster/test_late_administration.py`.
