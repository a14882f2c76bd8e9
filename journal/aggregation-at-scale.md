# Aggregation at scale

## Problem

`topk(10, sum by (service) (rate({}[1m])))` over an hour of 30,000 services at a 5 s step has 22M cells. At 16 bytes each they
passed the memory limit of 256 MiB. A `topk` over a million users was refused by the series limit. Exact percentiles kept a
hash map for each cell, and evaluation sorted all values and searched for each one twice.

All figures are from `tools/compare/measure_aggregations.py`: three nodes and 12 shards on one 32-core host, whose load from
other work was between 20 and 70. "Uncached" is `--count-cache 0`. The tables are from single runs, with 900,000 users.

## Counts

| Step, uncached | Services | Users, instant | Users, each minute |
|---|---|---|---|
| Sorted vectors of 16-byte cells | Refused | Refused | Refused |
| A log of about a byte a cell, and no series limit | 1.9 s, 3.8 CPU s | 2.3 s, 3.8 CPU s | 3.9 s, 6.0 CPU s |
| Replies sorted by hash, and merged as they are evaluated | 0.95 s, 3.1 CPU s | 0.76 s, 3.1 CPU s | 0.92 s, 3.5 CPU s |

- **A series is an append-only log.** Adding needs no search, whatever the order of parts. A log that fills its capacity is
  compacted, and then gets twice its size. The newest bucket stays outside it, so an instant query allocates nothing for a series.
- **The first guess was that the gateway could use the shards' table**, since merging two logs is a copy. But one thread
  then looks up 3.9M keys in a table of nearly a million, with up to four cache misses each. Sorting moves that random access to the shards,
  which run in parallel on smaller tables. The order is that of a 32-bit hash, because integers sort with SIMD and merge
  without branches; equal hashes are told apart by their keys. It also makes the rounding of a sum over series independent of the
  order of replies, which used to need a sort and held only up to 50,000 series.
- **The series limit applies to the answer.** Memory already bounds everything before it.
- **Not built: top-k on the shards.** A series is spread over six shards, so a shard's own top 10 can miss the winner. A threshold
  algorithm is exact, but takes three rounds, and at 721 steps its candidates are a union over all of them.
- **Not built: evaluation on several threads**, by ranges of hashes. It is the next step: for the services, about 0.5 s is the gateway's
  one thread, at 20 ns a cell, against perhaps 3 ns for a dense array that is summed and compared with a threshold.

What remains on the shards for users is their hash table (a quarter of all CPU) and page faults for its growth (a fifth).

## Percentiles

The alternatives to exact counts of distinct values were weighed on paper. A sketch changes answers. Refining a histogram in a second
round is exact in bounded memory, but scans twice and cannot use the window cache.

| 18M samples, uncached | Hash maps | Sorted distributions |
|---|---|---|
| Integers, p99 each minute | 0.57 CPU s | 0.32 CPU s, of which a plain sum costs 0.28 |
| Integers, p99 of 5 min every 15 s, by 30 routes | 3.0 CPU s | 0.91 CPU s |
| Three decimals, p99 each minute | Refused for memory | 2.0 CPU s |
| Three decimals, median of the hour | 4.7 CPU s | 2.1 CPU s |

- **Values are counted in batches**: small integers in an array, and all others by a SIMD sort.
- **A distribution is stored as differences of scaled integers.** Replies shrank 4 times for integers, and 9 times for decimals.
- **A window merges nothing.** Its cells are split at one value, which moves until it has the right rank. A cached refresh of the first
  row fell from 61–69 to 9–12 ms of CPU, and of the second from 1,004–1,081 to 79–90 ms.
- **Failed: fusing the search for the exponent into the encoding pass** gained nothing beyond noise (2.0 to 1.9 CPU s), and was kept
  only because it is shorter. Decimals cost 100 ns a sample, because nearly all are distinct and each compaction decodes, merges and
  encodes them again.

Memory follows the distinct values of each step on each shard, at 1 to 2 bytes each, or about 7 if they are no short decimals. By that
calculation, an hour of 200,000 lines a second fits with whole milliseconds, and is refused with microseconds.

## Cancellation

Merging, encoding and evaluation poll a flag for each series, and for each value of a distribution. In 45 disconnects, 50 to 700 ms into five of these queries, no thread of the gateway's node
used more than 5 ms of CPU afterwards.
