# Field queries on columns

## Problem

Release 0.1.0 needed 3.7 times ClickHouse's CPU on 33 field queries, in the geometric mean, and 390 times at worst. It decoded every
shape to read one key, and rendered and parsed every line for `| json`.

## Design

The stages, run a line at a time, define a query's result. A filter, `unwrap` or grouping also gets a form that works on columns,
which gives each row one of three verdicts: rejected, accepted, or undecided. Undecided rows, such as malformed JSON or a key that
occurs twice, go through the stages. So the columns need to handle only ordinary rows, and a property test compares both paths.

A value stays at the scope of its column: the granule, a record, a template or a row. A filter on container metadata therefore
touches no row, and a count by it adds the stored row counts of records.

## What each change gained

CPU milliseconds of `measure_field_queries.py`'s queries, as medians, on a shared 32-vCPU VM at a load of 40 to 130. Runs of one
build differ by up to 1.5 times there, so smaller differences mean nothing.

| Change | Query | Before | After |
|---|---|---|---|
| Format version 2 and columns, together | Equality on a nested field, 3M lines | 1,173 | 17 |
| | Equality after `json`, 5M lines | 12,470 | 27 |
| | Top addresses after `json` | 14,236 | 1,944 |
| Series looked up 64 at a time, with prefetching and a faster hash | Top addresses, 50,000 series | 2,254 | 922 |
| | Top customers after `logfmt`, 200,000 series | 2,441 | 824 |
| | Top hosts, 5% skewed | 190 | 143 |
| The same when tables are merged, and a table stays on its thread | Top addresses; top customers | 922; 824 | 743; 776 |
| Verdict loops compiled for AVX2 and AVX-512; `unwrap` decodes its column once | Errors by route after `logfmt` | 62 | 44 |
| | Equality, and p99, after `json` | 17; 120 | No gain |
| `pattern` adds only the labels that the query reads; all variables are decoded at once if many lines are read | nginx by status | 893 | 866: no gain |

**A wrong guess:** the high-cardinality groupings were expected to be slow because every value is rendered. Four fifths of their
time was cache misses in the series index, three dependent ones for each lookup.

**A wrong answer** that the model found: Loki's `ip()` passes every line on which a parser has failed, but its column form rejected
lines without the label. It now leaves them undecided.

## Misses

The target was 3 times ClickHouse's efficiency in the geometric mean, with no query below 1. Five of 45 are below 1 warm, and 21 cold.

| Queries | Ratio | Roofline and cause |
|---|---|---|
| Grouping by 50,000 or 200,000 parsed values | 0.65 | A lookup in a table that fits the L2 cache takes about 30 ns a line, against 150. ClickHouse has the value as a column and one table. Here the value is rendered from its numbers, wrapped in a series key, and each of up to 8 threads builds a table, which are then merged. Keys of packed numbers were not tried. |
| `pattern` and `regexp` on the logs of real programs | 0.40 to 0.65 | ClickHouse decompresses text and splits it. Here a line is first reassembled from its template and variables, which by itself (45% of the time) costs about as much as ClickHouse's whole query. Matching a pattern once for each template would approach the cost of `json` columns, and was not built. |
| Cold, any query of under 200 ms | From 0.25 | Not profiled. The likely cause: a query reads each granule's column with its own small read, with readahead off, where ClickHouse reads one file sequentially. The figure also includes what three nodes do just after a start. Prefetching a part's sections in one batch was not tried. |

Filters on parsed numbers reach only 1.1 to 2.5 times: 3.5 to 9 ns a line, of which decoding the prefix code takes a quarter, and
turning digits into numbers up to a third. ClickHouse pays for its typed columns at insert, with 4 to 7 times the CPU.

## The reference queries against 0.1.0

They were to get no more than 10% worse. CPU milliseconds on the shard-hour of `measure_queries.py`, without reused results, with both
builds running at once at a load of 150 to 290. Q1, Q3 and Q7 are medians of five runs, and the others of three.

| | Q1 | Q2, busiest | Q2, median | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 |
|---|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 0.55 | 2.68 | 2.55 | 5.33 | 1.74 | 1.69 | 448 | 7.19 | 6,983 |
| Now | **0.80** | 2.39 | 2.27 | **6.05** | 0.77 | 0.56 | 16 | 6.64 | 2,357 |

Q7 was 35% worse, until a scan stopped reading the clock, testing each level's name and looking up the same service for every
granule. Q1 and Q3 still miss. Q1's profile has more time in decoding the one granule that it returns, and Q3's in making a key for
each level of each granule. Neither was changed.

## First runs

The expensive kinds of the incident mix took 9 to 27 ns a line from the page cache, and every profile was flat. The host's load of
50 to 110 moved single timings by 1.5 times, so the changes below are given as shares of the profile (`perf`, `cpu-clock`), and
the totals are in [query-performance.md](../docs/query-performance.md#first-runs).

| Change | Query | Share before | After |
|---|---|---|---|
| Levels are tested 64 rows at a time, and groups are looked up only for selected rows | Errors by host | 12% | 4% |
| A value that no row has needs no row templates | One customer's lines | 38% | 0 |
| A single integer needs no division | Status by route | 11% | 5% |
| A column that nearly all rows have is copied in runs, and per-template bytes expand with `vpermi2b` | Status by route | 16% | 8% |
| Integers are assigned to histogram slots by vectors | Percentile | 12% | 7% |
| Timestamps are summed by vectors | Top errors | 15% | 7% |
| A series shares a cache line with its key | Top customers, 200,000 series | 174 ns a line | 105 |
| Single lines look their series up in batches, and a granule stays decoded between steps | nginx top paths | 1,670 ns a line | 930 |
| `regexp` reuses the offsets of a line that differs only in digits | p99 by verb | 1,530 ns a line | 790 |

Together, in medians of three alternating runs of `measure_first_runs.py` on the same files, at a load of 25 to 200. The aim was several
times, and from the page cache it is 1.0 to 1.5:

| Query | Warm CPU, ms | Cold CPU, ms | Cold latency, ms |
|---|---|---|---|
| Errors by host | 318 to 250 | 1,183 to 523 | 767 to 289 |
| Status by route | 395 to 283 | 1,340 to 498 | 567 to 289 |
| Percentile | 511 to 363 | 1,299 to 688 | 531 to 342 |
| One customer's lines | 275 to 183 | 986 to 613 | 528 to 277 |
| Top statuses | 35 to 35 | 216 to 131 | 156 to 114 |
| Top errors | 75 to 62 | 284 to 234 | 260 to 162 |
| New word in all services | 367 to 285 | 4,918 to 3,181 | 2,404 to 1,013 |

**Failed: a cursor in a register** for columns with one pattern. The store-to-load dependency was expected to be the cost, but the
share only went from 13% to 10%; the loads were. Copying runs replaced it.

**Little gain: the prefix decoder.** Hoisting its bounds check, a variant without extra bits, and stopping the compiler from
spilling lengths left it at 20 to 30% of these queries.

**Roofline.** A filter and a grouping on parsed labels must decode two prefix-coded columns (2 to 3 ns a line on this host) and
copy their sections from the kernel (2 ns). The prototype's 0.04 to 4 ns had neither. Less needs bit-packed columns, which are
larger, or counts that merges store.

**`pattern` stays below ClickHouse.** In real access logs nearly every line is its own template. Decompressing those and locating their
numbers is a quarter of the query, and about equals all that ClickHouse needs. So matching once for each template would reach a
ratio of about 1 at best, and was not built.

**High cardinality.** What is left is two cache misses for each row, in one table for each of up to 8 threads, which all grow to the
full size and are then merged (about 30% together). Partitioning the keys by hash would remove both, and was not built.

**A wrong answer** that a longer run of the property test found: a parsed label replaces a stream label with the placeholder value
`unknown_service`, but its column form kept the placeholder.

**Q1 and Q3 against 0.1.0.** On 30M lines in one merged part, their ratios are now 1.03 and 0.95. On the shard-hour Q3 passes, but
Q1 still measures 1.4 to 2.0, for two reasons that the first comparison missed. The last part that a load leaves behind differs by chance, and
0.1.0 caches the decoded granules of new parts even with `--count-cache 0`. With the same newest part, the median of paired ratios is 1.08 without
any such cache, 1.10 with default caches, and 1.37 with only that one. In merged parts it is 0.89 and 1.19 in two runs. Keeping one decoded granule
on each thread would close the gap, but would serve only this measurement, since the cached lines serve real repetitions. Fully cached Q3 and Q6 took
0.37 and 0.25 ms against 0.25 and 0.17, which was not profiled.

Q1 had put every granule of the service into its heap, as entries that had grown; it now holds groups of 32. Q3 made a key for each level of
each granule; levels now keep their series.

**Still below ClickHouse** are 4 of 45 queries warm and 19 cold. A cold scan is 55% kernel even with
[prefetching](cold-reads.md): it makes one or two requests for each granule, where ClickHouse reads a column as one file.

**Skewed equality** stays at 10 times the plain one. The likely cause, not profiled: the host has rows in the outlying granules of each part, whose
dictionaries hold the hosts of all services. **The refresh of `topk` rates** stays at a tenth of its first run: most of its profile is decoding, encoding and
evaluating 540,000 cells. With counts encoded in batches it takes 24 ms, against 29 in an earlier run.
