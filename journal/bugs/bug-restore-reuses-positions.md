# A restored cluster accepted the old cluster's later positions

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** After a backup, a `restore-log` and a restore from that backup, an old tail cursor was accepted and
skipped lines.

**Cause.** `restore-log` and every restore of a backup all continued at the first position of the next epoch.

**Fix.** A restore skips 100 epochs, and one position for each microsecond of the backup's age, so a later restore starts
beyond an earlier one. `restore-log` keeps that offset within the epoch. A cluster id in cursors would not have covered
`min_positions`, and an epoch from a hash would collide once in a few thousand restores.

**Cost.** Positions grow by about 10^14 with each restore. An earlier restore refuses the positions of a later one only as
`replica_behind`.

**Test.** `RestoredLogRefusesThePositionsOfLaterEpochsAndOfAnEarlierRestore` in `tests/unit/backup/backup_test.cpp`.

**Second fix.** A shard that was added after the backup started at position 0 in both clusters. The restored map now has `first_position`,
and an added shard's log begins with a `StartEpoch` there, in the matching epoch, so that a later `restore-log` still skips positions. That takes two more
store operations, so a transaction adds 19 shards instead of 25. A cluster that `1eb9553` restored has no such field.
Test: `tests/cluster/test_restored_positions.py`.

**Third fix.** In such a cluster the map's epoch exceeds its count of `restore-log` runs by more than one. An added shard then starts in the middle of epoch 1,
at 5 × 10^11. A later epoch was rejected, because nodes of `1eb9553` take an added shard's first epoch to be 1. An interrupted `restore-log` can
cause the same start, which only skips positions. A shard that `1eb9553` itself added has given its positions out already, and keeps them.
`Routing.ShardThatAnEarlierReleaseAddedAfterItsRestoreRefusesAnOldPosition` is expected to fail.

The test found that a replica kept such a log when a rollback made `add-shards` place the shard again on other nodes, because only a log at position 0 counted
as empty. One without a block and with only its `StartEpoch` now does too. Test: `AddedShard` in `tests/simulation/routing_test.cpp`.

`1eb9553` would drop `first_position`, so it [refuses such a map](bug-downgrade-after-lost-part.md).
