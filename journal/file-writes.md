# Writing part files

## Problem

Every part is written and synced on three replicas: 180 files of about 1 MB a second at the floor load, plus merges of up
to 1 GiB. At 1 ms each, the small files alone would take a tenth of the two-core goal.

## Method

`file_write_benchmark DIRECTORY --bytes N --rounds 1` creates, writes and fdatasyncs files with each strategy in turn,
then reads them back and removes them. It ran three times on ext4, on a shared virtual disk. The figures are the
process's CPU milliseconds per file, so the file system's journal thread is not counted. The rows with one write have the
whole file in an aligned buffer, which a streaming writer does not: they are lower bounds.

| Write and sync | 50 KB | 1 MB | 30 MB | 1 GiB (one run) |
|---|---|---|---|---|
| Buffered, 64 KiB writes | 0.32 to 0.41 | 0.72 to 0.86 | 14.6 to 16.0 | 492 |
| Buffered, one write | 0.28 to 0.42 | 0.63 to 0.69 | 113 to 122 | 1,535 |
| Buffered, `fallocate`, one write | 0.29 to 0.37 | 0.60 to 0.68 | 9.0 to 9.2 | 307 |
| `O_DIRECT`, one padded write, `ftruncate` | 0.32 to 0.57 | 0.31 to 0.51 | 1.6 to 2.5 | 58 |
| The same with `fallocate` | 0.36 to 0.50 | 0.40 to 0.50 | 1.6 to 2.6 | 55 |
| **`kBulk`, 64 KiB appends** | 0.30 to 0.42 | 0.47 to 0.63 | 4.9 to 7.5 | 152 |

| First read | 50 KB | 1 MB | 30 MB |
|---|---|---|---|
| After a buffered write | 0.01 | 0.06 to 0.09 | 2.3 to 4.1 |
| After a direct write | 0.07 to 0.12 | 0.47 to 0.64 | 8.6 to 10.0 |

One buffered write of 30 MB cost eight times as much as the same bytes in small writes, in every run, and `fallocate`
removed the effect. We did not find the cause.

## Decision

`WriteMode::kBulk` copies into a 2 MiB aligned buffer and writes whole blocks with `O_DIRECT`. That saves about a third
at 1 MB, and half to two thirds on larger files.

- **Under 256 KiB, writes are buffered.** The first version wrote a 50 KB file directly, and took 0.44 ms against 0.37 ms
  buffered, and 0.08 ms against 0.01 ms to read it. Creation and the sync are the whole cost at that size. The threshold
  is a guess between the two measured sizes.
- **The last partial block is buffered, not padded.** Padding and truncating may be 0.1 ms cheaper at 1 MB, but a crash
  between the two would leave zeros that were never appended, and a resumed transfer would trust that length.
- **No `fallocate`.** It gains nothing for direct writes, and a streaming writer does not know the size.
- A file system that refuses `O_DIRECT`, or this alignment, gets buffered writes.

## The trade-off

A direct write leaves nothing in the page cache, so the first read pays what the write saved, and more: 0.5 ms per MB
against 0.25 saved. With three replicas and one merging reader, a 1 MB part costs about 2.2 ms direct and 2.45 ms
buffered (derived from the medians). If queries read all of it on every replica, buffered wins, 2.6 ms against 3.3 ms.
Queries read a few granules of most parts, and large merge results do not evict hot pages this way, so direct stays.

The copy into the aligned buffer is the likely gap to the lower bound on large files. Closing it needs callers that
produce aligned buffers.

## Creating the file

In the whole cluster, `openat` took 49 ns per line, more than `fdatasync`. On ext4 without a journal, the inode allocator
skips every recently deleted inode of the group, and all shard directories shared one group in which 180 files a second
come and go. `FS_TOPDIR_FL` on the `shards` directory gives each shard its own group. `openat` fell to 5 or 6 ns, and the
cluster gained 4 to 5% by this alone (428, 432, 499 to 445, 453, 523 thousand lines per CPU-second, side by side).

Reusing deleted files would save as much. It was not built: an open reader would see new contents, and a power cut could
leave them under the old name.

## Reading past the page cache

On separate machines, while peers copied merge results after a preload, 27% of the storage nodes' CPU was the copy in `pread`. A file that
was written directly is read into new pages of the page cache, and their first touch is slow in a virtual machine. It was concentrated on
a few machines, and in a later profile with queries, the reads of transfers were 1.3% of the CPU.

Transfers, the scrub and merge sources from 8 MiB now read with `O_DIRECT` into heap buffers, which are reused. The scrub therefore also
checks the disk, and not a cached copy. The price is that each of two peers causes a disk read. The gain on separate machines was not
measured by itself; on one host, transfers went from 8.8 to 5.3 ns a line, together with replies that no longer copy their large fields.

At first, all merge sources from 256 KiB were read so. A merge of 48 parts then held 48 MB of read windows, and their page faults cost up
to 310 ns a line in a small cluster, though that figure varied fivefold between runs. Windows of 256 KiB cost 35 ns more in reads.

The write buffer now grows to what a file needs. With 2 MiB for each, its first touches took 17 to 42 ns a line in short runs.
