# The tail of cheap queries

## Problem

The newest-N p99 of a lone peer rose 2 to 4 times while it served a clone, against a limit of 1.2, and nobody knew why. On separate machines
that p99 was 21 ms without ingest and 33 ms with it.

## Method

A traced build logged each shard request over 5 to 8 ms with its probe time, CPU time and slices, and `perf` recorded the samples and
context switches of both nodes in the clone's first three seconds.

| Cause | Evidence | Change |
|---|---|---|
| Each seal acknowledges hundreds of inserts in one turn of the event loop | Turns of 17 to 52 ms with up to 170 `sendmsg` calls, and slow probes every 0.9 s | The writes go out eight at a time, more on a saturated loop |
| A search queued all parts oldest first, so each rose to the top of its heap | 38% of the query threads' time at 1,400 parts a shard, and one node now served all shards | Newest first |
| The scan waited for the freshness probe, and the probe for an earlier one | By the code: up to two round trips | The scan runs meanwhile, and is repeated if the snapshot changes. Two probes may be in flight. |
| Until the returning replica is current, each read asks the store twice | 0.3 to 0.5 s, or 4% of the clone's queries. Single reads took 18 to 50 ms on a quiet machine, probably behind the store's fsyncs. | The replica no longer sleeps 200 ms before it asks for a checkpoint. It still waits up to 350 ms for the store's lease. |
| The survivor encodes the batch keys of 1,400 parts for the returning standby | Turns of 9 to 17 ms on both nodes | None |
| The first query for a quiet service opens every part of a shard that it has taken over | 50 to 77 ms of CPU, against 14 | None |
| The first read without a peer acquires the store's lease | 330 ms, before the measured window | None |

A count also left its cached result for a cold replica whenever its own had missed one progress reply of 14 ms. Now only urgent queries move.

Wrong guesses: that the 20 ms of the slow probes were the period of the batched poller, which peer connections do not use, and that the
rebuilding node's first touches of memory stalled its loop, in which the trace found no gap over 6 ms.

## Result

The changes were not measured one by one. With the first three, on a quiet 32-core machine, with the parts built in a minute instead of 20,
four clones had a p99 of 13, 10, 9 and 11 ms against 5, 4, 7 and 8 ms before them. Earlier clones had reached 37 and 65 ms, against 17 and 15.
**So the tail is shorter on both sides, and the ratio is still missed.**

The whole scenario at `8ec56c7`, on a quiet 8-core machine, gave **1.196, 2.53 and 5.67** (9.1 to 23.1 ms, and 9.9 to 55.9 ms), while the medians fell. The slowest
queries of the first two seconds took 23, 39 and 110 ms, and single seconds before a clone reached 15 to 29 ms. That run was not traced. In the traced ones, the
slowest queries of the first second on a quiet machine were those that asked the store. Not tried: asking for the lease while the replica starts, reading the
store's evidence and log in one request, and keeping a standby's parts open.

The p99 of a clone rests on its ten slowest queries, and the limit allows them about 1 ms more than before. The p99 before a clone itself
varies twofold. To pass, no query could ask the store, which the protocol requires while a shard has no current peer, and a commit could
not take longer on a disk that takes 100 MB/s and 700 fsyncs a second from the clone.

## Deletions and backups

The same changes, with transfers that bypass the page cache, left one kind of query in twelve above the limit of 1.2 for each, where there had been five and three.

| Beside | Kind above the limit | Its p99 in ms, without | With |
|---|---|---|---|
| A deletion | Id lookup, 1.75 | 20.5, 13.1, 15.5 | 17.3, 27.1, 28.5 |
| A backup | Status by route, 1.24 | 16.7 to 56.4 | 16.9 to 118.4 |

The noise floor is above the limit. Comparing alternate runs without a backup, three against three, gives ratios of 0.54 to 2.7, and three of the twelve kinds
exceed 1.2. A kind has 4 to 1,300 queries in a run, so most p99s are the slowest one to four. The id lookup may still be real: it reads the id index of every
part, and a deletion replaces every part with one that no cache holds. That was not traced, and warming the new parts was not tried.
