# Lines with a `service_name` field were missed, or out of order

**Found by** an independent tester (a model) of the core; the third by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A selector missed such a line shortly before it expired | The alias row is on another shard, which expires by itself | A shard that has expired blocks reports the insert time of its oldest part. A query whose range begins before that, plus an eighth of its age, asks every shard. |
| The line joined a streamed answer out of order | The aliases of a later round added a shard | Only a shard's first reply selects shards |
| `allow_partial` omitted the line without naming its shard | The missing shard had the alias row | A missing shard makes the query ask all others |

Keeping alias rows longer would have kept the other lines of their parts too, beyond the promised eighth of the retention.

**Cost.** A service's query that reaches back to the retention needs every shard, as a query of all services does.

**Still open.** Once its retention has passed, a line can still be missed if its timestamp is later than its insert by more than
that eighth. One of the tests expects this failure.

**Failed attempt.** With an unbounded horizon that test passed, but after a shard's first expiry every selector read every shard. One
unavailable shard would then fail the queries of all services. A narrower horizon needs the timestamps of expired aliased lines, which neither
alias rows nor the replicated state hold.

**Tests.** `tests/unit/query/changing_shards_test.cpp`.
