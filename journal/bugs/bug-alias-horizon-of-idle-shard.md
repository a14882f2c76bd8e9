# After alias rows expire on an idle shard, its selectors need every shard (open)

**Found by** an independent tester (a model) of the [fix for retried lines](bug-retried-line-outlives-alias-row.md), which caused it.

**How it shows.** One line with a `service_name` field expires, and the shard gets no further block. A selector of any of its services then gets 503 for the last second while an unrelated shard is down.

**Cause.** A retry may have been deduplicated until the expiry, but the state does not have the expiry's time. `find_last_retry_time` takes that of the next block, or else the present time.

**Why it is open.** No fix was built. A time in the `DropRange` entry would be that of its proposal, and a writer that applies the entry later can deduplicate until then. So that time could hide a line.
The time at which a replica applies the entry looks safe, but a restart would lose it. The earlier fix stays, because it replaced a missed line with this refusal. Any insert into the shard bounds the range.

**Test.** `RangeAfterTheExpiryOfAliasRowsOnAnIdleShardNeedsOneShard` in `tests/unit/query/changing_shards_test.cpp` is expected to fail.
