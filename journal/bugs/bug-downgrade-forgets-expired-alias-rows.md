# After a downgrade, a selector misses a retried line again (open)

**Found by** an independent tester (a model) of the [fix for retried lines](bug-retried-line-outlives-alias-row.md).

**How it shows.** A retry stores a line later than its alias row, and that row expires. After a downgrade to `1eb9553` and a new upgrade, a selector that begins between the two attempts misses the line.

**Cause.** `1eb9553` drops `expired_aliases` from its checkpoints, and a missing entry means that no alias row has expired. Rows that an earlier release has expired have the same effect.

**Why it is open.** No fix was built. A shard could assume that alias rows have expired whenever its [record is incomplete](bug-alias-horizon-of-empty-shard.md). But every upgraded shard with expired data starts in that state.
The selectors of quiet shards would then [need every shard](bug-alias-horizon-of-idle-shard.md) after each upgrade, also in clusters without any such line.

**Test.** `RetriedLineIsFoundAfterADowngrade` in `tests/unit/query/changing_shards_test.cpp` is expected to fail.
