# Shard group size

## Problem

A service's lines spread over one group of shards. Small groups split a mixed batch into many pieces; large groups make
each query ask many shards, and give each part more services with fewer rows each.

## Measurements

`measure_ingest.py reference --cluster-flags=--shards-per-group=N`, on a shared 32-vCPU VM. All are single runs, most on a
busy machine, so differences under about 10% mean nothing.

First version, no queries. The 18-shard runs were simultaneous, and the 60-shard runs consecutive. Stages are in ns per
line, from profiles.

| Shards | Group | Pieces per batch | Lines per CPU-second | Event loop | Bytes per line |
|---|---|---|---|---|---|
| 18 | 1 | 18 | 302,000 | 1,068 | 22.4 |
| 18 | 6 | 3 | 300,000 | 671 | 22.2 |
| 18 | 18 | 1 | 275,000 | 642 | 22.7 |
| 60 | 6 | 10 | 283,000 | 985 | 23.8 |
| 60 | 60 | 1 | 324,000 | 549 | 24.5 |

A later version, 60 shards on 6 nodes at 2M lines/s: server cores over one round of merges without queries, and then over
one with 500 queries a second.

| Group | Without queries | With queries | Newest-N p50 | Failed queries |
|---|---|---|---|---|
| 6 | 4.46 | 12.4 | 35 ms | 0 |
| 60 | 4.52 | Collapsed | 1,651 ms | 12,177 |

At a load average of 60, groups of 6 and 20 took 4.56 and 4.47 cores without queries, and both collapsed with them.

## Choice

6. We expected routing by batch to win clearly without queries, since it makes a tenth of the pieces. It won by 14% in one
comparison and tied in the other; the likely reason is that parts with 30,000 services cost more to merge. With queries
it asks ten times as many shards, and the cluster did not sustain the load.

A group of 1 was not run on 60 shards at that time. We reckoned that it would make 240,000 pieces a second, at about 18 µs each for the
transport alone, which is four cores; and the busiest service would put 184,000 lines/s on one shard.

## Measured again

With shared calls, the cheaper encoder and the query caches: 60 shards on 9 nodes at 2M lines/s, on a quiet 32-vCPU Zen 3.
Single runs of 20 s, which include only the first few merges; group 6 with queries is a 40 s run, so about a tenth of its
gap to group 1 is merges.

| Group | Lines per CPU-second | With 500 queries/s | Newest-N p50, p99 | Acknowledgement p99 with queries | Bytes per line, mostly unmerged |
|---|---|---|---|---|---|
| 1 | 533,000 | 434,000 | 2.6, 18 ms | 1,110 ms | 28.8 |
| 6 | 629,000 | 292,000 | 4.8, 29 ms | 1,108 ms | |
| 60 | 585,000 | 123,000 | 35, 810 ms | 1,439 ms | 39.7 |

The estimate of four cores for a group of 1 was wrong once pieces shared calls: it costs 0.6 cores more than 6, and saves
about two with queries. A group of 60 no longer collapses, and no longer wins even without queries.

6 stays the default, because it is cheapest for ingest and spreads one service's 3M lines/s over six writers. A cluster
that is queried constantly and has no such service is better off with `--shards-per-group 1`. Groups of 2 and 3 were not run.

Groups of 2 became the default once busy services widened by themselves; see [service-spread.md](service-spread.md#groups-of-2-placed-by-load).
