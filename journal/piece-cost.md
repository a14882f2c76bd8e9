# The cost of a piece

## Problem

Without TLS, the nodes took 14 to 19% more CPU than release 0.1.0 for the reference load, and nobody had profiled why. Then new
clusters got groups of 2 shards, which turned a batch of 500 lines from 10 pieces into about 32, and that excess into 41%.

## Method

Both builds run `measure_ingest.py --profile` at the same time, so a busy host slows them equally: three clusters had decode stages
of 232, 230 and 231 ns a line. Page faults are taken out of each stage. The first touch of a huge page cost up to 10 ms in these
virtual machines, and that varies more between runs than any change here does.

| ns a line on a busy Zen 5, one run each | 0.1.0 | Before, 10 pieces | The same without widening | | 0.1.0 | Before, 32 pieces |
|---|--:|--:|--:|---|--:|--:|
| Load | 20 shards | | | | 60 shards | |
| Event loop, user | 253 | 375 | 353 | | 221 | 511 |
| Event loop, kernel | 320 | 363 | 338 | | 258 | 302 |
| Seal and merge | 412 | 460 | 447 | | 336 | 351 |
| Decode | 232 | 227 | 229 | | 192 | 233 |
| Disk | 113 | 136 | 133 | | 49 | 87 |
| Page faults | 141 | 165 | 147 | | 67 | 133 |
| etcd | 132 | 229 | 220 | | 44 | 89 |

We had suspected more frequent seals and format version 2. The largest share was bookkeeping on the event loop, in functions of
under 22 ns a line, nearly all cache misses. The writer split each message by shard, and gave each shard two coroutines, a timer, a
callback and two lists of outcomes. A widened service added a key lookup to every mixed batch ([service-spread.md](service-spread.md)).

## Changes

| Change | Gain by itself | |
|---|---|---|
| One compact list of outcomes for a message (`InsertCall`), which the inserters fill without a coroutine. Prefetches for outcomes and keys, a smaller piece at the gateway, fewer clock reads, and decoding in place. | Measured together. The event loop's user time went from 2.3 times that of 0.1.0 (Zen 5) to 1.7 to 1.8 (Zen 3, three runs). `record_outcome` went from 22 to 3 ns, and the writer's outcomes from 20 to under 2. | Kept |
| One row builder for a batch, which is split by group at the end | Decoding in `ingest_decode`, two runs on one processor: +5% at 10 groups, 0 to −6% at 30, −28 to −33% at 300. Batches of 20,000 or more `incident` lines: +22% at 10 groups, −16% at 30. | Kept. At 2 groups the split takes 52 ns a line in a cluster, against 20 for the copy that it replaced. |
| A pushed message is full by its rows, not by its charged bytes. A routing change splits only the pieces that it affects. Direct writes allocate what they need instead of 2 MiB. | Measured together with the return to the default thread cache: largest node 387 to 288 MB, node CPU 39.5 to 39.0 s, one run. By arithmetic, a quarter fewer messages. | Kept |
| A read buffer of 32 KiB instead of 128, so that less of a large frame is copied | Not measured by itself | Kept |
| A larger thread cache in jemalloc, trimmed after 16 MiB instead of 64 KiB | The allocator's samples fell by 10 to 14 ns a line, but three runs on the quiet Zen 3 showed no gain, and nodes held up to 110 MB more. | Dropped |
| `lg_extent_max_active_fit:64` | 39.3 against 39.0 s, and the same memory | Dropped |
| `narenas:1` | A small cluster's nodes hold 66 MB instead of 90, with no less CPU | Dropped |
| Static jemalloc, LZ4, zstd and libstdc++ | 1,386 against 1,388 ns | Dropped |
| The same, with the program's text in huge pages | 1,374 ns | Dropped. We had taken the event loop's flat profile for instruction misses. |

On the quiet Zen 3, after the first two rows, three runs of 30 s:

| | 0.1.0 | Groups of 2 | Groups of 6, in the following run |
|---|---|---|---|
| Nodes' CPU seconds | 90.8, 87.8, 82.6 | 114.9, 103.5, 98.2 | 91.2, 91.0, 94.1 |
| Event loop, user, ns a line | 212, 222, 213 | 379, 385, 362 | 245, 238, 253 |

So an additional piece cost about 3 µs there, against 7 before on the Zen 5. Those figures include the first widening of the busy
services, which refuses and resends all batches in flight, over a million lines. [ingest-cost.md](ingest-cost.md) has the result.

Three clusters of 2M lines/s at once overloaded the quiet machine in each of three runs of 90 s, with either build. Those runs were discarded.

## What remains

- A piece still passes through five lists: decoded, requested, delivered, held and buffered. Each copy of its rows' reference is an
  atomic operation.
- `rank_replicas` runs for every piece, at 11 ns a line, and the positions of a response are a tree with a node for each.
- The key index has an entry for each piece, so groups of 2 triple it.
- A call to the gateway's own node joins its segments, which copies a sixth of the rows with six nodes.
