# The storage nodes' CPU for the steady mix

## Problem

Queries took a third of the main job's CPU on the workers alone, and [rollups](stored-rollups.md) had not changed that, because they cover only merged parts. The aim was a third of that CPU.

## Method

Six shards on three nodes took 200,000 `incident` lines/s and each shard's share of the main job's queries, for 100 to 120 s:

```sh
tools/compare/measure_ingest.py incident --nodes 3 --shards 6 --query-rate 140 --without-clickhouse --scratch-directory /dev/shm \
  --bench-flags='--zipf 1.1 --query-mix 33,10,11,5,15,25,9,10,6,10,6' --profile mix.perf
```

A temporary patch put a function for each kind of query on the workers' stacks. Figures are `perf` samples of 2 ms, from single runs on a shared AMD EPYC VM at a load of 2 to 270. Variants
that are compared in one table row ran at the same time on the same cores. The figures for a shard-hour are from `measure_shard_mix.py`'s load on 120M lines, at 40 queries/s for 30 s.

## The profile before

Of 70,100 samples the workers had 22,500, which is 0.83 ms for a shard request.

| Step | Samples |
|---|--:|
| Reading and decoding granules of unmerged parts: LZ4 4,000, `pread` 3,000, keys, shapes and columns 4,000 | 11,000 |
| Finding a service in the index pages of each part | 2,200 |
| Waking a worker, reading its CPU time, and waking the event loop | 2,000 |
| One id page for each time segment of each part | 1,900 |
| Rendering and encoding lines | 1,500 |
| Parsing and planning | 1,000 |

Without LZ4 and the wake-ups, whose stacks have no kind: id lookups 2,870, newest lines 2,510, newest errors 1,560, status by route 1,470, percentiles 1,410, a word in one service 1,230, errors by host 1,110,
a word in all services 1,090, a customer's lines 960, levels 530, top statuses 510, and top errors 350.

**Window edges were not the cost**, as had been assumed: the mix's windows are on whole minutes. Most of it is the first run of a query for a small service, which visits about 25 unmerged parts, and in each
decoded a granule of 1,100 rows and 470 KB to use a few dozen rows. Nearly all of that memory is cold, so a binary search cost 5 µs.

## What each change gained

| Change | Measure | Before | After |
|---|---|--:|--:|
| An exact repetition on unchanged rows is answered on the event loop (`ReplyCache`) | Top errors; top statuses, without their wake-ups | 328; 512 | 148; 336 |
| A part is asked for an id once, not once for each time segment, and a small one gets a bitmap of its hashes (`IdFilter`) | Id lookups | 2,229 | 1,104 |
| A hash table of services in each index page | `find_granules` for errors by host, at 1,100 and 256 rows a granule | 198 | 106 |
| These three together | Workers | 19,200 | 14,800 |
| Granules of inserted parts end after 256 rows instead of 1,024 | Workers; seals and merges | 14,800; 11,400 | 13,100; 11,800 |
| Columns of unmerged parts, timestamps of a rare level, and cells of rollups are kept with the open part (`DecodedCache`) | A request on a shard-hour, ms: uncached; all new | 11.0; 27.9 | 7.2; 22.6 |

Granules of 512 rows were chosen. In `part_benchmark`, an inserted line takes 64.4, 66.0 and 67.9 B at 1,024, 512 and 256 rows, and building takes about 4% longer at either of the smaller sizes, which a cluster
without queries pays too. At 64 rows the workers took more than at 256, because a search of all services pays for each granule. A granule also ends before a large service. That does nothing for the generator,
whose names are in the order of their traffic, and its gain was not measured.

All changes together, against `458ca2e8` at the same time, took the workers from **17,600 to 11,600** samples. That includes a change that lets a request wait for an awake worker.
A node's resident memory rose from 720 to 970 MB. On real logs, with the six kinds of query that a replay allows, the workers went from 4,060 to 3,370, and the stored bytes did not change.
The steady mix hardly gains from `DecodedCache`, because a column of a granule of 512 rows is rarely asked for twice. Queries that are all new do.

`DecodedCache` has no eviction. A query of all unmerged parts is a cyclic scan, under which LRU keeps nothing, and the parts die together within a minute anyway. It replaces the timestamps in the cache of counts, which were kept
for each query.

## What failed

| Attempt | Result |
|---|---|
| Keep every decoded granule of the unmerged parts, without a limit | 22,500 fell to 18,700, of which 1,500 were page faults. A granule was used 19 times, but a shard's 48 parts took 550 MB. Release 0.1.0 had such a cache, and lost it for the same reason. |
| Merge after 24 parts instead of 48 | The workers fell from 14,800 to 13,000, and first merges rose from 7,900 to 9,000, so the job gained about 1%. It stored 36.0 B a line instead of 38.3 after 120 s. Over an hour there would be twice as many parts of the first level to visit, which was not measured. |

## What stands in the way

**The aim was missed: the workers take two thirds of their earlier CPU, not a third.** That is about 0.5 ms for a request, and the roofline of 0.2 ms is the cost of one on an empty shard.

| Samples of 11,600 | Step |
|--:|---|
| 1,450 | LZ4, for the templates and records of unmerged granules that a search or a rendered line needs |
| 1,570 | `pread` of cold pages |
| About 650 | Waking threads |
| The rest | Flat. No function of ours but the decoding kernels has 2%, and the largest only wait for memory. |

The cost is now the number of first visits: distinct queries times unmerged parts, at about 25 µs each. Only fewer unmerged parts or an earlier rollup would lower that, and each costs ingest about what it saves.
Untried: mapping small parts instead of reading them, one request that shares its plan among a node's shards, and keeping a granule decoded from a log query's search to its rendering.

With an hour of lines, a request of the mix took 1.3 ms at a load of 50 to 170. A quarter of that is the search for a word in all services every 5 s, of which a third decompresses the fragments of rollups.
