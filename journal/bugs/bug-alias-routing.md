# Lines with a `service_name` field were missed, or out of order

**Found by** an independent tester (a model) of the core; the third by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A selector missed such a line shortly before it expired | The alias row is on another shard, which expires by itself | A shard that has expired blocks reports the insert time of its oldest part. A query whose range begins before that, plus an eighth of its age, asks every shard. |
| The line joined a streamed answer out of order | The aliases of a later round added a shard | Only a shard's first reply selects shards |
| `allow_partial` omitted the line without naming its shard | The missing shard had the alias row | A missing shard makes the query ask all others |

Keeping alias rows longer would have kept the other lines of their parts too, beyond the promised eighth of the retention.

**Cost.** A service's query that reaches back to the retention needs every shard, as a query of all services does.

**Lines ahead of their insert** by more than that eighth were still missed. A piece with alias rows now carries its batch's latest timestamp. If that is
ahead of the writer's clock, the part's entry records it under one of 256 hashes of each alias. The shard's state keeps it for one more retention after the
part expires, and it extends the horizon of only those aliases. So one line dated far ahead makes its alias's selector read every shard for that
long. Batches that an earlier release has routed, written or merged lack the bound.

**Lost alias rows.** `--allow-data-loss` on the alias's shard hid intact lines of other shards. The horizon now also reaches the insert time of a lost
part with alias rows, and the time of a restore that may lack entries (`tests/cluster/test_lost_alias_rows.py`).
Another tester (a model) showed the same after a plain give-up (`GiveUp.MayHaveLostAliasRows`). So after any give-up, a service query for earlier times asks every shard.
A tester (a model) of recovery showed the cost: such a query gets 503 while any shard is down, even after the machine has returned and nothing was lost.
That is accepted as the cost of not missing a line. Lifting the horizon when the machine returns with a prefix of the log was considered, and not built: its disk may be
an old one, which nothing shows, and the outage would then become a wrong answer. `GiveUp.LeavesNoAliasHorizonOnceTheNodeHasReturnedWithoutLostEntries`,
which checks the horizon, is expected to fail.

**Why no rule can lift it.** In that test, A returns and nothing was lost. In `GiveUp.KeepsTheAliasHorizonIfTheNodeReturnsWithAnOldDisk`, A and B acknowledge one more entry, B and the store go back to before it, and the
given-up A returns from an image of the same moment. All three logs and the store then hold the same entries in both runs, so a rule gives both the same horizon, and the second needs it if that entry had an alias row.
Only the assumption that a given-up machine returns with its latest disk separates them. A lost machine often returns from an image, so a lift would trade a 503 for a missed line. It would also need a log entry that `1eb9553` rejects.

**Still open.** An unacknowledged batch can [store a line without its alias row](bug-line-without-alias-row.md).

**Failed attempt.** With an unbounded horizon, every selector read every shard after a shard's first expiry. One
unavailable shard would then fail the queries of all services.

**Tests.** `tests/unit/query/changing_shards_test.cpp`, and `test_selector_asks_every_shard_for_a_future_line_whose_alias_row_has_expired` in
`tests/cluster/test_retention.py`.
