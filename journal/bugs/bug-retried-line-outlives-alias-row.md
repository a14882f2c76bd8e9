# A selector missed a retried line that had outlived its alias row

**Found by** an independent tester (a model) of the core.

**How it showed.** A line had a `service_name` field and no timestamp, and the first attempt stored only its alias row. The retry stored the line with a later arrival time, and the
piece with the alias row was a duplicate. Once that row had expired, a selector that began after the first attempt missed the line.

**Cause.** The [alias horizon](bug-alias-routing.md) assumed that a line arrives when its alias row is inserted.

**Fix.** The shard's state records that alias rows have expired, under a reserved key of `expired_aliases`. The horizon then reaches the end of their deduplication window (an hour
and 3,600 blocks), or the first block after their expiry if that is earlier. It reaches an hour beyond a lost part with alias rows, and beyond batch keys that have outlived such rows.

**Cost.** No format changes, and shards without alias rows are unaffected. On the others, a selector of any service needs every shard if it begins in that window. Usually the
existing eighth of the retention is longer. But if alias rows expire steadily, last-hour queries need every shard with a retention of about two hours or less, or on a shard that holds fewer than 3,600 blocks.

**Not covered.** Rows that an earlier release expired, and a retry more than an hour after an alias row that is later lost. Storing the alias rows again on every retry would cover both without
that cost, but would change the insert path.

**Tests.** `RetriedLineIsFoundAfterItsAliasRowHasExpired` and the three tests after it in `tests/unit/query/changing_shards_test.cpp`, and `tests/unit/shard_state/expired_aliases_test.cpp`.
