# Counts of all services that nobody has run before

## Problem

With `--new-queries`, the two counts of all services took two thirds of the query workers in a short run, and 35% of all CPU. A shard request cost 2.1 ms for errors and 4.6 ms for statuses, and 21 and 29 ms on a full hour.
Each visited every run of every part, built its series key, and looked that up. For statuses it also resolved a label in each granule of the unmerged parts. In merged parts it went through every cell of the [rollups](stored-rollups.md).

## Design

**A summary is the result of an ordinary count without filters, for one part.** It counts by all the labels that a query filters or groups by: by minute in the part's largest time segment, and by exact timestamp outside it, if
those rows are at most 65,536. A later query evaluates its filters once for each combination of values (a profile) and once for each service, and then adds up the entries of the accepted profiles. Whatever a summary does not
decide becomes a scope with a shorter time range, and takes the ordinary path: a minute that the window cuts, the outliers of a large part, or all of the part if a value would set `__error__`.

The ordinary job builds it, so labels are resolved by the one implementation, rollups make a merged part cheap, and the work is sliced, charged and cancelled like any other.

| Other option | Why not |
|---|---|
| Run the count without filters through the cache of windows, and filter its series | Not built. It is far shorter, and would answer nearly every query of `--new-queries`, but only because the generator's windows stay the same for a minute. |
| Drop matchers that every line passes | Not built. It would only undo the generator's way of making a query new. |
| Totals by service and level only | Not built. Filters on fields, the larger half, would not gain. |
| Tuples of stored keys, presented as a granule | Not built. A scan pays about 55 ns for each run, and a part has as many runs as it has services. |

**When it is built.** A table is started after three scans, once their estimated cost has reached that of building it. It is abandoned at 16 times their cost, or with over a series for three rows. A request starts none after 20 ms of that work.
A dashboard's refreshes read a part once or twice, so the steady mix builds few.

**The key** holds the tenant, the label rules, the dialect, the names and the part. A part with masked rows, a tiered part, and a scope with only some of a part's blocks use no summary. Tables and the costs of scans take at most three quarters of
`--index-cache`, and the least recently used goes first.

## Results

Old and new ran at the same time on three cores of a shared EPYC VM at a load of about 50, once each. Huge pages were off, since their first touch took up to a third of the samples.

| Measure | `8788ccc4` | With summaries |
|---|--:|--:|
| `measure_ingest.py incident` with new queries, 3 shards, 60 s, before the shared list of services: lines per CPU-second | 131,000 | 183,000 |
| Its samples for top errors; top statuses | 3,097; 4,936 | 1,411; 715 |
| `measure_shard_mix.py --modes new --kinds top_errors top_statuses`: ms a request | 18.5 | 6.4 |
| The same shard, three sets of labels, random filters, and windows that end at random times: ms a query in the first, second and last 80 | 36, 39, 42 | 34, 27, 26 |
| 2.2M real lines in merged parts, likewise, before the last change below; two runs | 4.1, 3.8, 4.2; 3.7, 3.4, 4.5 | 3.9, 3.3, 4.3; 3.1, 3.1, 3.8 |

The last two rows compared the answers of both builds, and found no difference.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Tables of a shard share one list of services, so a series is found in an array and not by a hash | Samples for top errors; top statuses | 2,031; 1,284 | 1,229; 806 |
| A large part's table ends on whole minutes; the cost of scans outlives an evicted table; the cache has 48 MiB instead of 32. Measured together. | Random windows, ms | 42 to 57 | 26 |

## Wrong guesses

- **The first version was slower than none on random windows,** which the benchmark did not show. A table ended with its segment, so the scans beside it cut minutes that rollups had counted whole. And three sets of labels evicted each other,
  so each table was built again after three scans.
- **Alias rows have the least timestamp,** which at first kept all outliers of their part out of its table.
- **Counts by level alone built tables,** although the time histogram answers them.

## What stands in the way

**A window that cuts a minute of a large part** still decodes the granules of all small services, each of which spans the whole part. That is three quarters of the 26 ms, and nearly all of the time on real logs. Timestamps for that minute
would take 16 MB. In a short run, nearly half of a count's time is now the work for each of its thousand series: the key, the table's entry, and the encoding. Queries with a parser or a line filter use no summary.
