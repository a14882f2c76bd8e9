# A shard that a give-up had removed returned with the next add-shards

**Found by** an independent tester (a model) of the core.

**How it showed.** A give-up lost an `add-shards`. The returning machine neither appended nor quarantined that shard's blocks, and a deletion completed beside them.
A repeated `add-shards` failed, and the `restore-log` that status asked for brought back deleted lines and duplicates. If the machine returned after the new shard had been trimmed and had
run a deletion, it took its blocks for a prefix and deleted them.

**Cause.** Nothing handled a replica whose shard the map lacks. The new shard had the epoch and the genesis of the old one, so the old log passed for its continuation.

**Fix.** Once shard 0 has confirmed the restored map, the holder quarantines the blocks and deletes the replica. Deletions wait for those files. A shard that is added
after a restore begins with a `StartEpoch` in the map's epoch. `restore-log` also joins no branch that has a fence after the fork, even an equal one.

**Cost.** `1eb9553` cannot start such a shard from the store, so during an upgrade one of its replicas must be upgraded. `add-shards` [checks that](bug-added-shard-never-starts.md).

**Test.** `tests/simulation/given_up_shard_test.cpp`.
