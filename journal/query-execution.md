# Executing a query on a shard

## Problem

A shard-hour is 120M lines. The cheap queries must cost a few milliseconds, the expensive ones must not delay them, and
the same code must run in the seeded simulator.

## Design

**Three depths.** The planner moves every filter that it can ahead of the pipeline's stages, and sorts them by what they
need: the index (service, level, time, ids), single columns (fields, message substrings), or whole lines. A count takes
the shallowest path that decides it. Grafana appends `| drop __error__` to its volume histogram, which would force whole
lines, so trailing stages that cannot change the result are left out.

**Log queries search, then render.** A heap orders unopened parts and granules by their best possible timestamp. The
search keeps only row locations, and stops when no candidate can beat the worst hit. Only the winners' granules are
decoded in full.

**Windows are sums of buckets.** The time range is cut at each window's start and end, which takes at most two buckets
per step. Each line is counted once however the windows overlap, and shards send sparse integer counts, so the sum does
not depend on the order of replies.

**Slices are measured in estimated work**, not by a clock, so that a simulated run repeats. The estimates are rough, and
ignore cold caches, so outside a simulation a slice also ends by its CPU time. Parallelism starts at one slice and grows by one with each finished slice, up to 8.

## What each change gained

CPU time of all nodes on a shared, busy 32-vCPU machine. These are single runs, so only the large ratios mean much.

| Change | Workload | Before | After |
|---|---|---|---|
| A compiled plan for each running slice | `\|~ "(?i)timeout"` over 17.7M lines, 8 threads | 21.5 s | 6.4 s |
| Search the literals of a `(?i)` expression in folded templates. `k`, `s` and non-ASCII letters end a literal, since RE2 folds by Unicode | The same | 6.4 s | 0.30 s |
| Look for a hex id among a granule's hex values before rendering its rows | `\|= "<id>"` over 120M lines | 9.0 s | 2.0 s |
| The same, with a faster decoder of template indexes | Q5, whose false-positive granules were rendered | 4.2 ms | 2.5 ms |
| Cache of counts by granule | Q6, repeated | 1.4 s | 11 ms |
| Count levels in chunks with byte-wide sums | Per-minute histogram by level of 120M lines | 744 ms | 632 ms |
| No cap of 16,384 lines on a shard's reply | Export of 1M lines of 500 services, wall time | 12.7 s | 4.5 s |
| The same | Export of 1M lines of one service, wall time | 2.8 s | 2.6 s |

**A wrong guess:** that sharing one immutable `RE2` between threads is free. It takes a reader lock on its DFA cache for
each match, and `pthread_rwlock` was 73% of the profile.

**Why small replies were slow:** parts are sorted by service, so a page across 500 services decodes 500 granules whatever
its size. The cap was meant to protect the peer connection; large replies now use the bulk connection instead.

**Why cache counts.** In the main job's mix, 8% of queries count a substring in a service drawn by its traffic. That is
about 100M lines on average, so by extrapolation 40 such queries a second would need some 50 cores, far more than ingest.
Decoding is nearly all of it (44% zstd, under 3% in the query layer), so no tuning closes that gap. But incident queries
repeat over sliding windows, and parts are immutable. A cache of whole answers would miss as soon as the window moved, and
one by part would miss on the large part at the window's edge; one by granule misses only at the edges of buckets. It does
nothing for a first query, so the published Q1 to Q7 are measured with it off.

A new search term is the subject of `query-template-cache.md`.

## Later changes

| Change | Workload | Before | After |
|---|---|---|---|
| A histogram by second and level in each part | Per-minute histogram by level of 120M lines | 632 ms | 0.9 ms |
| Keep files open, keep the decoded granules of the four newest parts, cache the counts of whole parts, and write inserted parts through the page cache on a replica that answers queries | Query threads' CPU for each query of a mix on 12 shards with a minute of data; the four were measured only together | 10.1 ms | 5.6 to 6.3 ms |
| Cache the sum of a shard's merged parts | Repeated top errors of 3,000 services, 40 merged parts | 8.5 ms | 3.5 ms |
| Keep the last granule with a match decoded for rendering, and compare a hex id with the hex values of each row | Q5, four alternating runs | 2.66 to 3.15 ms | 1.80 to 2.44 ms |

## Where the main job's query CPU goes

CPU milliseconds on one shard with an hour of 3,000 services in 50 parts, through HTTP, with unique query texts. The
ranges run over services of 26M to 1,800 lines.

| Query | Shard requests a second in the cluster | CPU, ms |
|---|---|---|
| Newest lines | 1,650 | 0.6 to 1.3 |
| Newest errors | 450 | 0.6 to 9 |
| Count by level | 540 | 2.6 to 6.6 |
| Substring count | 240 | 6 to 12 |
| Top errors | 300 | 3.5 repeated, 120 the first time in each minute |
| Id lookup | 900 | 2.4 to 2.9 |

That is about 12 cores. What is left is flat: no function has more than a few percent, and the event loops take about
0.4 ms of each shard request, mostly in the kernel, for the call, the freshness probe and the two thread switches. A
quiet service costs as much as a busy one, because its few lines in each merged part share a granule with 8,000 others.

## Not tried

- Smaller granules for quiet services in merged parts. Each would need its own template dictionary.
- One request, and one probe, for all the shards that two nodes share. It helps only clusters with many shards on a node.

## Moving windows and cold files

The floor's top-errors p99 was 1.46 s, with a median of 182 ms. The benchmark's window moves once a minute, and its start
then cuts a run of nearly every service in the oldest part, so about 1,500 granules are decoded. A window that ends now
would pay that for every query. The cache now keeps the timestamps of a granule's rows of the accepted levels, if there
are at most 1,024.

CPU milliseconds on one shard-hour of 3,000 services in four parts, with TLS; three alternating runs, first queries included.

| The window moves by | Before | After |
|---|---|---|
| 0.2 s | 77, 85, 81 | 11.7, 9.8, 9.9 |
| A minute | 78, 88, 84 | 20, 21, 18 |

What remains for a minute includes the granules of busy services, which are new each time. Concurrent queries may still
decode the same granule.

The machines' readahead is 8 MiB, and merged parts are written past the page cache. Queries now turn readahead off. MB
read from the disk after a restart, in one run each, less the 250 MB that the nodes read soon after their start, where a run
included that:

| Queries | Before | After |
|---|---|---|
| 200 for newest lines | 47 | 10 |
| 400 for newest errors | 313 | 34 |
| 400 counts by level | 68 | 55 |
| 100 substring counts | 144 | 141 |
| 200 id lookups | 376 | 120 |

CPU and latency did not change beyond the noise, because this VM's host caches the disk.

**A wrong measurement:** the documented run of one shard under the main job's mix drew new service names, so its queries for
one service never read the stored hour. With the right names the p99s are 7 to 41 ms, and the nodes use 0.33 cores.

The warm profiles of the other queries are still flat. The floor's newest-N median of 27 ms is ten times what the same
query takes on one host, so most of it is waiting, in six network hops. Scanning while the freshness probe is in flight
would save the shorter of the two, 1 to 3 ms, and was not built.
