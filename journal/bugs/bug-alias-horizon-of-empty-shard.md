# An empty former shard made a selector need every shard

**Found by** an independent tester (a model) of the [fix for former shards](bug-alias-horizon-of-former-shard.md), which had made it last longer than one query.

**How it showed.** All parts of a service's former shard had expired, and a gateway restarted. Its last-hour queries for that service then got 503 while an unrelated shard was down.

**Cause.** The alias horizon comes from the insert time of a shard's oldest part. A shard without parts reported the present time, and the gateway recorded that. A present shard without parts had the same effect.

**Fix.** The shard's state keeps the latest insert time of its expired parts, under a second reserved key of `expired_aliases`. A shard without parts uses that time.
An earlier release records nothing, and may have expired alias rows. So a record that began after block 1 counts only once a block from after its start has expired.

**Regression.** A further tester (a model) showed that one insert under a clock 40 days fast then kept a former shard in its selectors. It is still open (`ShardAliasHorizon.IgnoresAnInsertTimeOfAFastClock` is expected to fail).

**Undone.** Counting the recorded time only up to the present fixed that. But the next tester (a model) let a replica answer while an hour slow. Gateways kept that low horizon, and missed a line until they restarted, which is worse than a 503.

**Open, and older.** The same tester showed that a selector misses such a line while the answering replica's clock is slow, because `find_alias_horizon` is limited to the local time. Using the shard's agreed time bounds might fix
both cases, and was not built. The last check of `CoversExpiredInsertsUnderASlowClock` is expected to fail.

**Cost.** One entry in the state, and no format change.

**Not covered.** An empty shard whose record does not count yet, or [whose alias rows have expired](bug-alias-horizon-of-idle-shard.md), still reports the present time.

**Tests.** `RecentRangeNeedsOneShardIfAnEmptyShardHadNoAliasRows` and `RetriedLineIsFoundIfAnEmptyShardHasAnIncompleteRecord` in `tests/unit/query/changing_shards_test.cpp`.
