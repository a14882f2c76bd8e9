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
  granule stays for the same reason. Only the template cache went.
- **The size limit first ignored the directory**, which outgrew the rollups with one tenant for each row.
- **The first property test that compared rollups with the stages found a bug in the columns instead**: a field hid a parsed label whose non-ASCII name folds to the same.

## What stands in the way

- **Building** has a flat profile: interning fragments 10%, refining groups 7%, interning values 5%, words of stack traces 5%. Tables are over half of it. The next step is to take the field
  columns from the encoder, which has just transposed them, instead of decoding them.
- **The uncached mix** spends 20% in rollups. Label filters on granules take 21%, mostly in unmerged parts, where a filter on one key decompresses whole records. Counts from index pages and
  timestamps take 12%, and log queries 10%. Rollups in inserted parts would cost the first merge's price again.
- **Window edges.** A small service has one run in a large part, so each cut minute decodes a fifth of the part's rows: top errors took 66 ms instead of 18, and a word 193 instead of 67.
  A range query whose steps are all unaligned cuts every minute, and gains nothing. Untried: slots of 15 s in the cells alone, and cutting the granules of small services by time.
- **A cold search** costs over twice a warm one. That difference, which includes decoding index pages and the first use of each thread's memory, was not profiled.
- **Coverage.** A key on under an eighth of a service's rows gets no table. Neither does a pair such as a route and a duration. One source that lacks a service's table or fragments removes them
  from the merged part, where building that service from its rows could keep them. A word of a stack trace's frames scans each service that has it.

No second design has been built for the missed targets, and the alternatives named here are unmeasured.
