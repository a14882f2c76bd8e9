# The last gap to ClickHouse on fields

## Problem

`measure_field_queries.py --cold --real-logs` has two targets for ClickHouse's CPU divided by ours: 4 in the geometric mean of the cold rows, and 1 in the worst warm row. On all 45 rows they are **2.4 and 0.54**.
[The manual](../docs/query-performance.md#queries-on-fields) has the table. An earlier cold mean of 1.54 was that of three inputs only, which are the least favourable ones.

## Profile

These are `perf` samples on 3M lines of `json`, at a load of 110 to 140. The cold ones leave out the scrub, which ran beside the query and was charged to it. The script now slows the scrub, as `measure_adhoc.py` does.

| Cold query | Samples | Clearing huge pages | Other page faults | Reads and prefetching | Other system calls | The rest |
|---|--:|--:|--:|--:|--:|--:|
| Equality | 625 | 44% | 9% | 12% | 5% | 30% |
| Grouping by method | 570 | 34% | 6% | 35% | 6% | 19% |
| Numeric comparison | 918 | 34% | 5% | 24% | 4% | 34% |

**A wrong guess:** the disk was thought to be the cost. The largest item is the first use of the heap in a process that has just started. One huge page took about 6 ms on that virtual machine, and a query touches six to ten.

| Warm query | Shares |
|---|---|
| Grouping by 50,000 addresses | Looking up series 34%, counting by group 12%, rendering values 9%, building keys 8%, hashing and comparing them 6%, finding equal values 4%, **decoding 4%** |
| Equality, from the rollups | Decoding tables 19%, and walking their counts 16%. With 30 rows for each service and minute, a table has nearly a count for each row. |

## Distance from the roofline

A cold query does at least the work of a warm one, and ClickHouse's cold runs cost about as much as its warm ones. So the cold mean cannot pass the warm mean of 4.7. It is 2.4, because a cold run takes 2.1 times
the CPU of a warm one. The target of 4 would leave a cold run 1.3 times.

The worst row takes 80 ns a line. Decoding its column takes about 5, and one prefetched cache miss about 10. ClickHouse takes 43.

## Attempts

`experiments/field-queries.patch` has the first four, each behind an environment variable. It applies to `4a511531`.

For the cold rows, each variant ran once on 37 rows, which are all but those of `nested`. A machine of 32 cores ran one input on each three of them. Two of the runs lost much time to other tenants, so compare the last column,
which is from one run and one binary.

| Attempt | Cold mean | Cold CPU over warm CPU | Verdict |
|---|--:|--:|---|
| None, two runs | 2.13, 2.09 | 1.86, 1.84 | |
| **Fewer threads:** one more for each 50 ms of CPU time instead of each 5 ms, so that fewer buffers are touched | 2.29 | 1.66 | Dropped. It saves a tenth, but a query of 100 ms would have two threads instead of eight. |
| **Sequential reads:** prefetch whole runs of granules with one request, as ClickHouse reads a column | 1.74 | 2.39 | Dropped. It reads far more bytes. This was one of the disturbed runs. |
| No huge pages (`MALLOC_CONF=thp:default`) | 1.87 | 1.92 | Dropped: no gain. |

The warm attempts ran alternately with the unchanged path, twice, on 3M lines at a load of 180. Each figure is the median of five runs in CPU ms, and all answers were equal.

| Attempt | Query | Before | After |
|---|---|--:|--:|
| **Count by short values:** a table of 24-byte slots holds values of up to 15 bytes with their counts, and builds each key once, at the end | Top addresses | 378, 324 | 222, 214 |
| | Top customers | 361, 362 | 312, 304 |
| **Scan instead of reading sparse tables:** a byte of a rollup's tables counts as 8 ns in the choice | Equality after `logfmt` | 25, 23 | 14, 12 |
| | Equality after `json` | 28, 17 | 14, 15 |
| | Top statuses of the incident mix, 4.8M lines | 7.1, 9.3 | **14.6, 16.0** |

With both, the worst of the 37 rows was 0.74, against 0.61 and 0.54 without them. That row is then `pattern` on nginx's lines, which neither changes.

**Neither was kept.** The short values were built for one bucket, which a query has only with `--count-cache 0`. With default caches, a window is counted in many buckets, and a slot for each value and bucket would lose the
gain. So it would have served this measurement and no user. The higher cost of tables doubles a query of the main job. At 4 ns a byte, single runs took 9.8 ms for that query and 11 ms for equality after `logfmt`, which was too little
evidence for a change.

## Ad-hoc queries on the same code

`measure_adhoc.py --lines 40000000` had given 4.1 ns a line, against a target of 6. Two runs of the last code on five shared cores, at a load of 70 to 120, gave **6.6 and 6.1**. Real logs gave 106 and 86, against 57 before.
The older code was not run beside them, so it is unknown whether the machine or the [compiler's profile](profile-guided-optimization.md) is the cause. That profile is newer than the 4.1, and its training has other queries.
The slowest query took 2.0 and 1.5 CPU-seconds, which would be 6.1 and 4.5 at 120M lines.

## What stands in the way

- **Cold:** a node could touch its workers' memory when it starts, but that only moves the cost out of the measurement. Fewer requests to the disk need a format that stores a column's sections together.
- **Warm:** `pattern` on real logs is at 0.63, because nearly every line is a template of its own. [query-columns.md](query-columns.md#first-runs) has that profile.

On a machine that ran nothing else, `measure_adhoc.py --lines 40000000` on `4a511531` then gave 5.64 ns a line with the compiler's profile (one run), and 5.98 and 6.04 without it. So the profile is not the cause of the rise from 4.1,
which remains unexplained.
