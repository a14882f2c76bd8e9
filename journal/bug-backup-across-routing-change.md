# Retries lost lines after the restore of a backup that spanned a routing change

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `add-shards` ran during a backup. In the restored cluster, batches that were resent under their keys were
acknowledged but incomplete.

**Cause.** A piece that follows a fence omits the rows that a former shard has stored. The backup held such a piece and its
key, but an image of the former shard from before those rows.

**Fix.** After all images, the backup reads the map, and repeats each image that lacks the fence that this map requires, or
for shard 0 a recorded change. Comparing the map's routing version before and after would not do: a shard logs its fence
after the map changes. The rule covers automatic widening too. A new epoch repeats every image.

**Cost.** A further pass over the affected shards, which copies only their new files.

**Test.** `RepeatsAnImageUntilItHasTheFenceOfARoutingChange` in `tests/unit/backup/backup_test.cpp`.
