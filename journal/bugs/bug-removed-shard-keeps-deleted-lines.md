# A deletion completed beside the objects of a removed shard

**Found by** a model's review of the places where deleted data remains.

**How it showed.** A give-up removed an added shard from the map. Its tiered objects stayed in the bucket, and a later deletion of their lines was reported as complete.

**Cause.** Each shard lists only its own directory before it completes a deletion, and a removed shard has no replica to do so.

**Fix.** After a give-up, shard 0 also lists the directories of the shards that the map lacks. As for any object that no log names, the deletion waits and names it, and only the
operator removes it: it may be the last copy of the given-up lines.

**Cost.** In a cluster that has had a give-up, each completion lists the cluster's directory once more. In a bucket, that doubles the names that a deletion lists.

**Test.** `TieredGivenUpShard.DeletionWaitsForItsObjects`.
