# After a routing change, a selector missed a line that had outlived its alias row

**Found by** an independent tester (a model) of the core.

**How it showed.** `add-shards` moved the value of a line's `service_name` field to a new shard. Once the alias row had expired, that field's selector answered 200 without the line.

**Cause.** Only the shard that held an alias row reports the [alias horizon](bug-alias-routing.md). The gateway skipped that shard, because its fence horizon covered only the rows that
it still had. Widening and narrowing had the same effect, and so had a lost alias row.

**Fix.** A reply with fence horizons also has the latest alias horizon of any alias. The gateway asks a former shard for every range that reaches it, and that shard's reply then selects
all shards if necessary. The gateway keeps the lowest value from replies without an alias row before the fence, so the bound does not follow the clock.
Raising the fence horizon itself would have made every tail need its former shards for good.

**Cost.** One trailing field in the reply. A query that begins among a former shard's expired or lost data needs every shard, as it does for a present shard.
Horizons from replicas of earlier releases are ignored, so former shards are asked until one upgraded replica has answered.

**Tests.** The three tests with `FormerShard` in their names in `tests/unit/query/changing_shards_test.cpp`.
