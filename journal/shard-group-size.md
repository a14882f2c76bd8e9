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

A group of 1 was not run on 60 shards or with queries. It would make 240,000 pieces a second, at about 18 µs each for the
transport alone, which is four cores; and the busiest service would put 184,000 lines/s on one shard.
