# Retries lost lines after the restore of a backup that spanned a routing change

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `add-shards` ran during a backup. In the restored cluster, batches that were resent under their keys were
acknowledged but incomplete.

**Cause.** A piece that follows a fence omits the rows that a former shard has stored. The backup held such a piece and its
key, but an image of the former shard from before those rows.

**Fix.** After all images, the backup reads the map, and repeats each image that lacks the fence that this map requires, or
for shard 0 a recorded change. Comparing the map's routing version before and after would not do: a shard logs its fence
after the map changes. The rule covers automatic widening too. A new epoch repeats every image.

That first rule let a shard with one replica, which cannot log a fence, fail every backup, as another independent tester (a model)
showed. A pass that finds no new block now ends the repetition too: those images are newer than every piece in the backup.

**Cost.** A further pass over the affected shards, which copies only their new files.

**Tests.** `RepeatsAnImageUntilItHasTheFenceOfARoutingChange` and `TakesAShardThatCannotLogItsFenceOnceItHasStoppedGrowing` in
 `tests/unit/backup/backup_test.cpp`.
