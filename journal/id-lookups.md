# Looking up an absent id in a full hour

## Problem

In the main job, id lookups were a third of all shard requests and a quarter of the query workers' CPU time. From empty caches they
caused 68% of the waits for the disk. 59 of 60 shards lack the id, and each read about 92 id pages, one after another, and 1.7 wrong granules to
find that out. The aims were 0.3 ms for such a request, and a tenth of the waits.

## Method

`measure_shard_mix.py --kinds id_lookup`: one shard with 120M `incident` lines in 3 large and about 17 smaller merged parts, and about 24 inserted ones.
Each format has a data set of its own. Variants ran at the same time on three cores of a shared VM at a load of 50 to 100, except for the cold runs, which ran in turn.
"Before" is `8788ccc4`, for the cold runs with the late lease of [bug-expiry-during-read.md](bugs/bug-expiry-during-read.md).

## Result

| | Before | New reader, old parts | New reader and format |
|---|--:|--:|--:|
| Worker ms for an absent id, median of 760 | 0.62 | | 0.27 |
| Worker ms a request, mean of the mix in which 1 of 60 ids is found | 1.08, 0.79, 0.94 | 0.89, 0.72, 0.82 | 0.62, 0.50, 0.56 |
| Reads a request, with those of merges | 98 | 79 | 33 |
| First 10 s from an empty page cache: worker ms a request | 2.30, 2.19 | 1.65 | 0.97, 1.06 |
| There, sleeps of the query threads for a request | 49, 65 | 6 | 1, 4 |
| There, latency p50; p99, ms | 5.6; 26 and 5.2; 212 | 3.0; 20 | 1.8; 9 and 2.1; 13 |
| There, MB/s from the disk | 22, 33 | 58 | 41, 42 |

A request for a time range without parts takes 0.06 ms. The sleeps are the threads' voluntary context switches, so they only estimate the waits.

## The changes

| Change | Gain by itself | Cost |
|---|---|---|
| Segments of 34M entries instead of 4M | A part of 950 MB has 2 instead of 15 or 16 | Up to 160 MiB in a large merge, instead of 40. The second merge takes 391 ns a line instead of 385. |
| 30-bit hashes instead of 27 | 0.042 wrong granules for 45M entries, as calculated, instead of 0.34 | 0.4 B a line (1.3%); 0.02 B or less on the logs of `collect_real_logs` |
| An inserted part keeps 3 more bits of its shortened hashes | By calculation, 0.03 wrong granules in 24 parts instead of 0.24. Those had been a fifth of the profile, but the means did not differ beyond the noise. | About 0.5 B a line until the first merge, by calculation |
| The index cache holds a copy of a small part's id pages, instead of a bitmap | About 19 reads fewer | About 100 KB a part, instead of 256 KB |
| A probe does not wait for the disk until 64 parts have started their reads, and reads 64 KiB ahead in a part that is probed often | The third column of the cold runs, with the previous row | More bytes from the disk at first |

The first merge takes the same time (939 against 938 ns a line). Merges were timed by `part_benchmark` with `--format-version 3` and 4, on one processor at once.

The bitmap had to decode every entry, so it was built only after about 200 lookups, which is a third of an inserted part's life. It also passed 3 to 6% of the
absent ids. The pages need no decoding, so a copy costs as much as six lookups, and is exact.

A large segment is collected in runs of 4M entries. Each run is divided by the top 12 bits of the hash, after which the rest and the granule's index fit in 4 bytes.
At the end, each of the 4,096 buckets is gathered from all runs and sorted within the processor's cache.

## Why no answer changes

- The 27-bit hash is the top of the 30-bit one, so an older page is one whose hashes lack three more bits. A writer and a reader shorten a hash by the same function,
  and a page states how many bits it lacks.
- A merge cannot hash a copied granule again. If its entries have 27 bits, they go to a segment that says so.
- A pending probe decides nothing. Its part stays in the queue, and the third attempt waits.
- Merges write version 4 only in a cluster of format version 5. `part_format_upgrade_test.cpp` checks that. The simulator's random seeds write version 4, but they neither
  look up ids nor start at an older format, so no planted bug covers these points.
- In a cluster with one node of release 0.4.0, that node found all 526 sampled ids in the parts that the newer nodes had written. After the raise and
  further merges, all 1,008 were found.

## Not built

| Option | Why not |
|---|---|
| One segment for every part, through a temporary file | It saves 3 of 23 reads. A large merge would write a fifth more, and could fail in new ways. |
| Merging the sources' sorted indexes as streams | The rows of a repacked granule spread over many new ones, so its entries name no granule. |
| 31-bit hashes | By calculation, 0.04 cores at full size for another 0.5% of the stored bytes |
| A bitmap of 1 MiB for each part of the first merge | It would save about 13 reads, but the mix already fills the index cache. |

## Wrong guesses

- The wrong granules were taken to be those of merged parts. With 30-bit hashes, the profile's top entry was LZ4 for the wrong granules of inserted parts.
- The fixed cost of a part was expected to matter in other requests. In the whole mix, `find_granules` has 5% of the workers, the index cache 1% and making a log job 2%.

## What stands in the way

The mean of the mix is still about 0.5 ms, because it includes the found ids, wrong granules and misses of the page cache. In its profile, 24% is the kernel's work for
about 25 reads, 15% the copies in memory, 12% granules, and 8% parsing and planning. All of it waits for memory: a cached page takes about 1.5 µs, and a read 3 to 4.
Only fewer parts would lower that.

Granules that were already copyable in an inserted part, as when one sender has a busy service to itself, keep 27-bit hashes. Such a part has one more segment,
and the former rate of wrong granules for those entries. Parts of older versions gain only when they are merged.
