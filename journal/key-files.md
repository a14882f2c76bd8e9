# Older batch keys in files

## Problem

A key took 14.6 bytes on the writer and again on the standby. With 242 pieces for a batch, 20M lines/s on 600 shards give each shard 58 million keys an hour, and the cluster 1 TB. The target was a tenth, which is 2.9 bytes a key on both replicas together.

## Options

| Option | Memory | Verdict |
|---|---|---|
| Groups of 20 at 600 shards | 30 pieces instead of 242, so 124 GB by arithmetic | Needs no code (`--shards-per-group`), but a query for one service asks 20 shards instead of 2. [shard-batches.md](shard-batches.md#measurements) has its CPU time. |
| Short fingerprints, checked against the keys in the parts | 3.5 bytes, twice | Not built. A false match reads a page of 256 KiB, so the fingerprints must stay long. |
| Files, with filters on both replicas | 9 bits for each filter | Not built. About 6% of the lookups would read the disk. |
| **Files, with filters only where keys are looked up** | 2.84 bytes | Chosen |
| Skip the blocks whose rows are all older than the piece's | Nearly none for current, dated lines | Not built. One sender with a fast clock spoils a block's range, so each key needs its own time, in the parts and in `ReadKeys`. Undated and late lines would still need the files. It is the way to the goal of 10 GB. |

`key_window_benchmark DIRECTORY --files N`: one shard with 4,000 blocks of 14,500 keys, on a host with a load average of 50 to 130. Times are CPU nanoseconds for each key, from one or two runs.

| Files in a window | Bytes a key, on both replicas | Lookup | Addition | Reads of the disk for a block |
|--:|--:|--:|--:|--:|
| None | 28.85 | 1,113, 1,174 | 249, 263 | 0 |
| 16 | 3.13 | 608 | 317 | 56 |
| 24 | 2.84 | 828 | 322 | 85 |
| 32 | 2.69 | 936 | 309 | 113 |

24 is the smallest of these that meets the target. It extrapolates to 99 GB. We had expected the files to cost time, but the old index scanned an unsorted 64th of a table for each lookup, which at this size was slower still.
Sorting a block's keys by bucket before the search gained nothing (839 ns), and was removed. Compacting the newest keys by copying runs then cut an addition from 289 and 325 ns to 218 and 287, in two pairs of runs at once.

**A lookup is still expensive at this size:** with the two additions it is 1.5 µs a piece, or 700 ns a line at 242 pieces a batch. No cluster run has had a full window of such keys, so the figures of
[shard-batches.md](shard-batches.md) lack most of it. The next steps are one filter for several files, and a hash table for the newest keys, whose compaction is most of an addition.

## Design

- The files are a cache of the keys in the parts. They are unlinked once written, so they need no format, no recovery and no cleanup. Entries and filters have checksums. After any error the replica drops its index, refuses the pieces, and loads the keys again.
- A lookup was synchronous, and its callers rely on the log not changing between it and their decision. So the disk is searched first, into an `ArchivedKeys`, and `find_block` stays synchronous. A caller searches again if a file was added meanwhile.
- A standby reads the filters when it takes over: 130 MB for 58 million keys. That was not timed at this size. On real processes with 900,000 keys in three files, the writer held 2.3 MB and the standby 0.3 MB. After a kill of the writer, all of 20 old retries were recognised, each within 66 ms.
- A shard that has files sends gateways no Bloom filter after a routing change. It has more than the 262,144 keys at which those ended anyway.

A third of the simulator's seeds write a file every few blocks. It finds `skip-key-files` and `skip-unwritten-keys` at the second seed. With files in every seed, 7,999 of 8,000 passed. The other lacked a tiered object after a choice of lineage.
