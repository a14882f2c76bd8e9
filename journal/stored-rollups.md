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
