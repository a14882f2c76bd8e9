# Word searches on a full hour

## Problem

On a full hour of the main job, word searches and newest-N scans took half of the query workers. A search of all services decompressed and searched the same 289 fragment sections of
[rollups](stored-rollups.md) each time, which are 47 MB of text, and 35 MB of LZ4 in unmerged parts. A search of one service did that for a rollup or a granule of each time segment, mostly for the text
of other services.

## Method

All figures are from a shared AMD EPYC VM at a load of 50 to 110, where repetitions differ by 20% or more. The steps were measured on one shard of 40M `incident` lines in 1 large, 10 small and 28 unmerged parts,
with `--count-cache 0`, as the workers' CPU for one request. Each figure is two runs of 12 to 300 requests, for services drawn by their traffic. All builds gave the same answers. The totals are from
`tools/compare/measure_shard_mix.py` on the full hour.

## Design

**Rollups repeat each other.** Seven parts of the first merge had 315,000 entries with 11.7 MB of text, of which 20,500 texts with 0.83 MB are distinct. So a cached rollup is only an array of indexes into a dictionary that
the node shares, and a query matches each entry of that dictionary at most once, when a rollup first needs it. Logs with paths repeat less: the rollups of two parts of `collect_real_logs` have 23 MB, and about 6 MB in each part are distinct.

| Question | Answer |
|---|---|
| Memory | Entries, postings and dictionaries are values of the index cache, so `--index-cache` bounds them. The text of a shard-hour takes about 12 MB and its postings 22 MB, by extrapolation from 40M lines. |
| Eviction | Least recently used. Each use of a rollup also uses its dictionary, which is therefore evicted after the last of them. A dictionary takes no more rollups at an eighth of the cache, or 16 MiB, so dead text goes too. |
| A search larger than the cache | It uses at most a third of the cache for entries and a third for postings, hits included, and reads the rest from the files. With plain LRU, its repetition would have no hit, and no index would remain. |
| Searches of one service | They scan granules until all such queries together have spent on a rollup what it costs to load. The lists of each service's entries are built by the same rule. |
| The key | The part and the rollup's offset. A value depends only on those bytes. Masks are applied afterwards, as before, and tiered parts are not cached. |

| Other option | Why not |
|---|---|
| Keep each rollup's decoded text with the open part | A prototype took a search of all services from 131 to 77 ms, with 65 MB outside every budget and no eviction. It still searches 47 MB for each word, and a part closes after two idle seconds. |
| Cache the matches of each word | It would win only because the benchmark has six words. |
| Postings by service instead of by entry | Not built. A search of all services would visit all 12M postings instead of the few percent that match. Both together do not fit the cache. |
| Keep the decompressed text of unmerged granules | Not built. It is 35 MB on average and twice that before a merge, for about five uses. |

## What each change gained

| Change | Request | Before, ms | After, ms |
|---|---|--:|--:|
| The cache with a shared dictionary | A word in all services | 105, 121 | 46, 50 |
| | A word in one service | 8.8, 8.2 | 4.3, 4.0 |
| Lists of each service's entries; postings that add up without a sort, and end at the service | A word in all services | 46, 50 | 36, 37 |
| | A word in one service | 4.3, 4.0 | 2.4, 2.0 |
| The words of an unmerged granule's stack traces (`LineWords`), with the next row | A word in all services | 36, 37 | 44, 29 |
| | The share of LZ4 in it | 26% of 60 ms | 21% of 30 ms |
| A log query of one service asks the rollup at once, and postpones a granule to its last possible minute | Newest errors with a word | 4.1, 4.1 | 3.7, 3.4 |
| | Its reads | 103, 86 | 87, 68 |
| The same for a sparse run that spans the start of the scan, from the cells alone | Reads for the newest lines; CPU showed no gain | 42, 46 | 40, 44 |
| Test the bytes beside a template's literal with vectors | An IP address on 10M real lines | 2,950, 3,090 | 2,210, 2,000 |
| | The same, at the end | 2,140, 2,640 | 1,710, 1,520 |
| Compare a substring's middle byte before `memcmp`, with the cache | Three words without case, there; within the noise | 644, 718 | 656, 614 |

On the full hour, with ingest and only these four kinds at their rates, `8788ccc4` and the result ran at the same time on the same cores, both without huge pages. In seconds 30 to 90 the workers took **74 ms a second before and 40 after**,
and a request read 84 and 51 times. That includes the other changes of that hour to a request's path. The aim was 26. With four times the index cache, the reads stayed the same, so the hour fits the default, though barely: 73 MB were in use
after 70 s, with the pages of parts that had been merged.

Of Q1 to Q9 on 6M lines, Q6 fell from 4.2 to 1.0 ms, and none rose by more than 0.1 ms. On real logs only the address gained: the geometric mean of 14 queries was 392 and 473 ms before, and 420 and 387 after.

## Wrong guesses

- **Event markers do not make newest-N slower.** On the same lines, with identical answers, 0.4.0 and a draft of 0.5.0 took 0.68, 0.61 and 0.66 ms against 0.58, 0.67 and 0.66 on the workers in unmerged parts, and 0.76 to 0.79 ms
  both in a merged one. The event loops, with the gateway's merging, took 0.30 to 0.44 ms in both. A p99 of 50 ms is a wait. The profiles show one: the first touch of a huge page stopped a thread for 30 to 40 ms.
- **A cache can make the first search slower.** From empty caches a search of all services took 0.32 to 0.99 s against 0.19 to 0.76, and half of its samples cleared new pages. So the first search of a rollup no longer keeps its postings. With that, and without huge pages, it takes 143, 136 and 103 ms against 133, 97 and 115, from files outside the page cache and without unmerged parts. The next word takes 32 to 40 ms against 55 to 73.
- **`LineWords` first hashed only a word's first eight bytes and its size,** into one slot. `AbstractWorker` and `AbstractWriter` then replaced each other, and the list was as long as the text.

## What stands in the way

- **Newest-N is the decoding of granules for a few rows.** For newest errors, reading the returned rows is 53% of the workers' samples that have a stack, finding them 30%, and JSON 8%. No function has over 7%. A merged granule costs about 0.3 ms
  for one row, because [every section is coded and checksummed as a whole](reading-rows.md). That also explains the 1.1 MB that are read for a reply of 127 kB. The roofline of about 0.4 ms needs smaller sections, which cost stored bytes.
  Keeping each granule decoded from the search to the rendering was estimated to save a quarter, for 24 readers of up to 2 MB on each thread, and was not built.
- **The templates of unmerged granules** are over half of a search of all services: LZ4, `pread` and the search itself. A summary built by queries would be used about five times before the merge, and cost about two scans.
- **Real logs remain 50 to 500 times the roofline of 0.9 ns a line.** Their paths make nearly every line a template, so busy services have no fragments. A word then costs 45 to 55 ns a line, of which 81% is zstd. An address costs 200 ns: 24% renders ranges, 21% is zstd,
  19% finds the ranges and 15% derives the columns of numbers. Both need templates whose varying words are variables, which is a new format. Storing only the words of such a service would help two of the 15 queries of `measure_adhoc.py`, and was not built.
