# Answering new queries from stored counts

## Problem

Nine in ten queries of the benchmark repeat. Without cached results a shard request of the incident mix cost 53 ms instead of 2.9, and a
word in all services cost 3,550 ms for a shard-hour after a restart, while it built the [template cache](query-template-cache.md). Six of the
mix's eleven kinds are counts or percentiles by a few keys, and decoded every granule.

## Design

**A rollup is keyed by time segment, service and minute, never by granule.** Summaries of granule ranges would have made the fallback to a scan
simpler, but each merge level would have had to decode its rows for them, at the cost of the first level (below).

**Labels are resolved by the code that resolves them on granules.** A table's distinct tuples are presented as the rows of a granule
(`TupleColumns`), so stream labels, aliases, `json` errors, the two dialects and `line_format` need no second implementation. Any read that only a real
granule can serve throws, and the rollup's rows are scanned. The keys that a query needs are not derived from its plan either: resolving
runs once, records the names that it asked for, and runs again with those.

| Other option | Why not |
|---|---|
| A resolver for "simple" labels | Not built. It repeats the precedence rules, which have had dozens of bugs, and would have left out Loki's stream labels. |
| Run the stages on one synthetic row for each tuple | Not built. About 1 µs a tuple by estimate, and a synthetic row does not prove that the dropped keys are irrelevant. |
| A Bloom filter of each service's other keys | Not built. One false positive on the busiest service would scan it for the life of the part. Names that no table of the rollup has are listed once instead, and the others by service. |
| One table for each key | Not built. `status >= 500` by `route` needs both in one. |

**Bytes are reproducible.** `recover_part` repeats a merge when no peer has its result, and requires the logged checksum. So the part's format version
says whether it has rollups, a replica repeats a merge in the logged version, and nothing that is written depends on the order of a hash table.

## Results

All figures are from a shared 32-vCPU AMD EPYC VM at a load of 60 to 130, on tmpfs, and are single runs unless they have a range. The earlier figures are those of
the design study, on another processor and 120M lines, so the ratios are rough. An attempt on a quiet machine ran out of time while loading, and old and new were not alternated.

| Measure | Before | Now, 90M lines | Target, 120M lines |
|---|--:|--:|--:|
| A word in all services, just after a restart | 3,550 ms | 228 ms; 133 on 60M lines | 150 |
| The same, again with another word | 359 ms | 84 (70 to 123) | |
| A shard request of the mix, `--count-cache 0` | 53 ms | 10.4 | 10 |
| The same with default caches | 2.9 ms | 1.55 | 1.8 |
| `--new-queries`, aligned; unaligned | | 12.5; 19.7 with 869 failed queries | |
| Ingest CPU | | +7%, and about +1% in the second merge | 6% |
| Stored bytes after the first merge; the second | | +5.2%; +2.2% | 4% |

On 10M lines of `collect_real_logs`, the median of three first runs of a word took 400 ms against 964 in commit `48aca504`. That includes other changes to the scan; it was not
determined how many of those services have fragments. Their rollups add 9.4% and 3.4% to the bytes, nearly all of it the text of fragments, and 147 ns to 1,067 in `part_benchmark`.

**Short runs show more bytes than a shard keeps.** A small part may spend an eighth of its sources' bytes, up to 2 MiB, beyond the 4%, because it repeats the
text that a large part stores once. Runs of 35 s end with only such parts, so rollups can explain their 4 to 9% more bytes; that was not measured separately.

| Bytes a line, `incident`, 6.4M lines | Cells | Fragments | Postings | Keys | Values | Tables | Part without rollups |
|---|--:|--:|--:|--:|--:|--:|--:|
| First merge | 0.08 | 0.33 | 0.47 | 0.10 | 0.14 | 0.56 | 32.2 |
| Second merge, of four parts | 0.05 | 0.13 | 0.31 | 0.06 | 0.02 | 0.13 | 30.7 |

## What each change gained

| Change | Before | After |
|---|--:|--:|
| Add up the sources' rollups in the second merge, instead of building them from rows | Not measured; the first merge's cost | About 45 ns a line |
| Take templates and variables from the encoder, reject keys before interning their values, and cache the words of stack traces, together | About 365 ns a line | About 245 |
| Select cells by time and level, without a branch, before making tuples: top errors; a word; on 60M lines | 27; 86 ms | 18; 67 |
| Scan only the minute of a row that the stages must judge, in a test of 200,000 rows | The whole service | At most 3 granules |

The ingest share is that of `perf` samples in nodes and etcd at 100,000 lines/s on 3 shards: 7.0%, of which a twelfth writes granules that were held back.

## Wrong guesses

- **The cache of accepted timestamps looked redundant, and is not.** A window that slides by less than a minute cuts the same granules again, and a test caught its removal. The cache of counts by
  granule stays for the same reason, also for unmerged parts. Only the template cache went.
- **The size limit first ignored the directory**, which outgrew the rollups with one tenant for each row.
- **The first property test that compared rollups with the stages found a bug in the columns instead**: a field hid a parsed label whose non-ASCII name folds to the same.

## Second round

One shard held 120M lines in four parts, and took 33,333 lines/s where a mix ran. Old and new ran at the same time or alternately, at a load of 50 to 85. [steady-mix.md](steady-mix.md) has the cache of decoded data.

| Measure | `458ca2e8` | Now | Target |
|---|--:|--:|--:|
| A shard request with `--count-cache 0`, ms | 10.8 | 7.4 | 10 |
| The same with `--new-queries`, aligned | | 9.5 | |
| The same, unaligned; neither had a failed query | 33.2 | 17.9 | |
| A word in all services just after a restart, CPU ms | 156 | 121; four more runs took 116 to 225, with a median of 130 | 150 |
| All services' errors from empty caches, with 2 ms for each read from the disk, elapsed ms | 530 to 720 | 200 to 255 | 1,000 |

| Change | Measure | Before | After |
|---|---|--:|--:|
| **Move rows**: a minute that a step divides is counted whole in one bucket, and only its shorter side is scanned and subtracted | A request with `--new-queries`, ms | 22.6 | 16.1 |
| | Its samples for status by route; errors by host; percentiles | 2,450; 1,840; 3,090 | 1,060; 570; 2,050 |
| Prefetch index pages, rollups, and the footers of the next 64 parts | The elapsed time above, with the cache of decoded data | 530 to 720 | 200 to 255 |
| Count all services from the rollups without listing granules | Reads from empty caches: errors; a word | 740; 830 | 510; 540 |
| | Warm CPU, ms: errors; a word | 18; 100 | 13; 95 |
| Prefer a scan where whole granules are counted by their templates | A count by a parsed key over 3,000 small services, ms | 32 | 8 |

The last was a regression that rollups had brought: with 30 rows for each service and minute, a table has nearly a count for each row.

**Why errors took 2.7 s after a failover.** A preloaded library delayed each read of a page that had been neither read nor advised by 2 ms. The query then made about 600 reads, one after another, on six minutes of lines.
After 400 ms with little CPU time, its replica counted as starved, so the gateway also asked the next replica, which was as cold. The second run of the query took 500 ms again, and so did the third, on the last replica.
With prefetching the first run stays below that limit, and the second takes 7 ms. This was not run on separate machines, and prefetching does not help a disk whose requests per second are the limit. A search for a word or a
filter on a field still takes 370 to 480 ms there, in the granules of unmerged parts.

A first run just after a restart varies by three times on this VM, mostly in the kernel's clearing of new pages. Without huge pages the word took 151 to 187 ms, so they are not the cause.

## What stands in the way

- **Building takes 165 ns a line, about 8% of ingest, against a target of 6%.** Its roofline is estimated at 40 ns: one hash probe for each fragment of a new template, and one increment for each table. Tables take 60%: reading and
  interning columns 30%, grouping 23%, and listing keys 8%. Fragments take 13%, and words of stack traces 6%. Interning fragments and values in batches, with vector code for tuples, changed the share of a merge from 33 and 31% to 31 and 33%.
  Tables only in the second merge would meet the target by that profile, but would leave up to 25 minutes of each shard to scans; that was not built. The next step is to take the field columns from the encoder.
  [Four later attempts](cost-of-an-incident-line.md#rollups-and-stored-bytes) include the one without tables.
- **Bytes** are unchanged: 2.2% of a part of the second level, which is what a shard keeps, and 3.7 to 5.2% of one of the first.
- **Window edges.** A small service has one run in a large part, so a cut minute decodes a fifth of the part's rows. Only the timestamps of a rare level are cached for that. Top statuses take about 30 ms at an unaligned time instead of 13.
  Moving rows needs three granules a minute, and exact subtraction, so sums, extremes and byte counts do not get it.
- **Queries on fields** miss both targets. On `json`, `logfmt` and real logs at 3M lines, before the last change above, ClickHouse's CPU over ours was 2.05 warm and 1.54 cold, and 0.63 at worst. The other inputs were not run again.
  The worst rows group by 50,000 parsed values, at 85 ns a line: 29 to look up the series, 15 to build keys and add counts, 15 to decode and render the value, and 5 to merge tables. ClickHouse takes 44. One table
  instead of four saved 13%, at 1.5 times the latency. Hashing and comparing are only 6%. Keys of packed numbers remain untried. `pattern` on real logs spends a third rendering variables, and a fifth each in matching templates and in zstd.
- **Coverage.** A key on under an eighth of a service's rows gets no table. Neither does a pair such as a route and a duration. One source that lacks a service's table or fragments removes them
  from the merged part, where building that service from its rows could keep them. A word of a stack trace's frames scans each service that has it.
