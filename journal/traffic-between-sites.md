# Traffic between sites

## Problem

With three sites, a 464 B line sent 502 B between them, which a cloud bills at more than the disks. The aim was 350 B for at most 10%
more CPU. No metric showed it.

| Item | B a line | Why |
|---|--:|---|
| Rows from the gateway to the writer | about 220 | Two thirds of 325 B, because the writer is in the gateway's site once in three |
| The inserted part | about 125 | To two peers |
| The results of two merges | about 120 | Each to two peers |

## Options

| Option | Verdict |
|---|---|
| A writer in each site, or routing by the gateway's site | The batch key fixes the shard, so that a retry through another site is stored once. Three writers would also triple the parts. |
| Reproduce merges on each replica | It saves 60 B a merge for twice its CPU: 17 ns for each byte saved by the first, and 9 by the second. |
| Seal with high effort | It saves 40 B for about 450 ns, and makes recent lines six times as slow to read. |
| Send only the merged parts to the third replica | It would end the promise of three copies. |
| **Compress the rows** | Chosen. It costs about 3 ns for each byte saved with LZ4, and 6 with zstd. |

We timed codecs on the messages that one gateway sends to six writers of 60 shards: 256 KiB each, with 324 B a row. All ran in one process, message
by message in turn, at a load average of 90, so the times are about a third too high.

| Codec | B a row | Compression, ns | Decompression, ns |
|---|--:|--:|--:|
| The seal's LZ4 match finder for word starts | 189 | 224 | 87 |
| LZ4 with acceleration 4 | 162 | 497 | 96 |
| **LZ4** | 148 | 568 | 98 |
| zstd −3 | 133 | 761 | 191 |
| zstd −15 with Huffman-coded literals | 143 | 677 | 243 |
| **zstd 1, matches from 7 bytes, 2¹⁴ slots** | 99 | 945 | 261 |

A zstd stream for each connection, with a window of 1 MiB, gave 88 to 96 B against 98 on one shard's rows, in no less time. It would also tie
compression to the order of a connection's frames.

zstd landed first, on the guess that the saved cipher and socket work would pay for half of it. It pays for little of it.

**No codec meets both limits.** In a [cluster](../docs/scale.md#traffic-between-sites) without queries, LZ4 gives about 351 B for 11 to 14% more CPU, and
zstd 318 B for 28 to 30%. The seal's match finder would give an estimated 380 B. LZ4 is the default, because the traffic costs far more than the CPU:
at 2 cents a GB, its 0.4 cores for each million lines a second save $8 an hour.

## What remains

The row table (20 B a row) and hex values (19 B) hardly shrink under LZ4. Differences of timestamps and packed digits would save an estimated 20 B a
row, or 13 B between sites, but need a second layout of row batches. A second merge could send only the granules that it does not copy.

[A codec of our own](row-compression.md) has since replaced LZ4.
