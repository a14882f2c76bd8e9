# Continuing a query from its last result

## Problem

Dashboards and log panels repeat a query over a window that slides. Release 0.1.0 cached counts by part and granule, and a
refresh still cost 35 to 95% of the first run once 5% of the timestamps were skewed: the window's edge cut every part, which
changed its key, and every merge discarded what was cached for its sources.

Log queries had no cached result. On a shard-hour of the incident mix, 29 newest lines cost 5.7 to 8 ms. Lines from clocks
that run ahead are a busy service's newest ones, and they lie in every part of the hour: by calculation, 60 granules are searched and
10 rendered. A rare filter spreads its lines in the same way.

## Design

A result is cached with the **blocks and times** that it covers. A merge changes neither. A repetition scans newer blocks, and
the times that the result lacks. `Snapshot::history_id` changes whenever the rows of a block may have.

| | Counts | Newest lines |
|---|---|---|
| Holds | Each series in each time bucket | The rendered page, and the time down to which it is complete |
| Reused | Buckets that lie within one bucket of the new query | Lines in the new range, as the search's first hits |
| Edge | Buckets are divided ahead, at the bounds that the last shift predicts | Older times are searched only if the page is not full |

## What each change gained

Worker CPU for one shard request, on one shard-hour of the incident mix (3,000 services, 130M lines, under ingest). The host was
a shared 32-vCPU VM at a load of 40 to 110, and each figure is one run.

| Change | Query | Before | After |
|---|---|---|---|
| Cached lines, together with a cheaper `read_row` | Newest lines, back to back | 5.7 ms | 1.2 ms |
| | Newest errors with a word | 9.9 ms | 2.0 ms |
| | One customer's lines | 15.6 ms | 1.6 ms |
| Removing the cache of decoded granules | Both newest kinds at their real rate, as cores at 60 shards | 2.4 | 2.3 |

The first three rows flatter the cache: they ran 15 to 90 times as often as a shard sees them, and the benchmark always asks for
the same customer. At the real rate the two newest kinds take 1.8 ms a request, against 6.7 ms before.

Not measured by themselves:

- **The last answer is kept**, because merging 3,000 series into the query's buckets was 9% of the mix's CPU, and most
  repetitions come before the next part does.
- **Checkpoints.** A long count caches its finished parts after each 100 ms of work. Otherwise a query that is slower than its
  client's timeout starts from nothing each time, and never answers.
- **An overtaken request takes a newer snapshot.** Requests do not run in the order of their snapshots. One that found a newer
  result in the cache could not use it, and counted the whole hour.

## Windows that end now

The benchmark and Grafana align their windows to the step. With windows that end at the present millisecond, the same mix took
**about 190 cores instead of 15**, because no bucket of a range query is ever the same twice. The counts of single granules
should have helped, but a busy service's hour has 9,000 granules, percentiles are not cached that way, and neither are more than
32 series.

An expensive range query now caches cells of a fixed length, and a refresh scans the cells that its bounds cut. One scope for
each of the 60 gaps would open each part's skewed lines 60 times, so they share one pass, and what falls in a reused bucket is
dropped. The four range kinds then took 39 cores, against about 120 before (estimated as the total less the other kinds). One run
of 40 s each, at a load of about 110.

| Still slow at arbitrary times | Median time of a shard request | Cause |
|---|---|---|
| A range query | 10 to 300 ms | A granule of any but the busiest services spans several cells, or a whole step |
| Top errors of all services | 17 ms | The start cuts a run of every small service. Their error timestamps are cached. |
| Top services by a field, over 5 minutes | 58 ms | The same, with nothing cached for the edge |

The roofline is the matching rows near the bounds, which are few. So a count that repeats at arbitrary times now caches **the timestamps
of its matching rows**, if they are under about 100,000, and gets any buckets from them. An instant query with more keeps those of three cells
at its ends, and its middle becomes an aligned query. The first run is unchanged, so a query that never repeats pays nothing.

Mean CPU milliseconds of a refresh, on 54M incident lines without ingest, for a window that moves by 0.31 s. One run at a load of 60,
with the changes of [query-columns.md](query-columns.md#first-runs):

| Query | Before | After | Cached as |
|---|---|---|---|
| Top statuses | 28.6 | 0.7 | Timestamps |
| Top errors | 3.4 | 1.7 | Timestamps at the ends |
| Errors by host, a service of 1.6M lines | 26.7 | 3.4 | Timestamps |
| Status by route, the same | 7.9 | 0.7 | Timestamps |
| Errors by host, a service of 11.5M lines | 24.5 | 22.4 | Cells |
| Status by route, the same | 15.8 | 10.3 | Cells |

Making a bound of each timestamp would have needed no new structure, but planning sorts all bounds on each request. Percentiles, and
range queries with more matches, still scan a cell at each step. The whole mix was not measured again with such windows.

## Refreshes that miss their target

A refresh was to cost a twentieth of the first run, or 2 ms. Of the ten in `measure_field_queries.py`, four do in the
median, and three in the mean. None of these causes was profiled.

- `topk` of rates (a seventh): each refresh copies, sends and evaluates 3,000 series of 180 points, however few are new. Only a
  cache of evaluated steps in the gateway would avoid that.
- Totals over 45 minutes have medians near or below the target, but an occasional refresh costs half a first run: a cached bucket
  that the window's start reaches is divided by scanning it again.
- Cheap queries (3 to 5 ms) pay for the 62,500 new lines of each refresh, in inserted parts that have no key index.

## Identical concurrent requests

| Option | Verdict |
|---|---|
| Share the reply | Not built. Requests a millisecond apart differ in their snapshots and often in their windows. |
| A lock for each query, so that repetitions run one after the other | Built, and dropped before it was committed. On a busy machine a cheap request takes 70 ms, and the busiest query arrives 15 times a second, so its queue would grow without bound. |
| **A request that has used 5 ms waits for an earlier one that is still running, and starts again** | Chosen. Cheap requests never wait. Each repetition wastes 5 ms, and takes over if the first is cancelled. |

## Which caches remain

| Cache | Verdict |
|---|---|
| Decoded granules | Removed, as above. |
| Counts by granule, and the timestamps of a rare level | Kept. They serve a query whose step or length has changed, and the edge of an instant query at arbitrary times. The timestamps have since moved to a [cache that no query owns](steady-mix.md). |
| [Template summaries](query-template-cache.md) | Kept, since a new word has no last result. |
| Part indexes | Kept. |

## Wrong guesses

- Dropping the cached lines of the last timestamp, in case more share it, left a page one line short, and the search then
  opened every part again. The search now records whether it skipped a row of that timestamp.
- `scanned_lines` exceeded a tenant's lines, because a granule is scanned once on each side of the cached times.
- An overload test used `| logfmt` as its expensive query, which had become cheap.

## What remains

Caches belong to a replica. After a failover or a restart, each query pays its first run again.
