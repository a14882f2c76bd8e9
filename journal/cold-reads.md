# Scanning files that are not in the page cache

## Problem

In the main job's first 90 s, 2,754 queries failed, and the cluster used about four times the CPU that the same scans take from
the page cache. Merged parts are written past that cache, so a first run reads the disk. Cold figures were down to 0.25 of
ClickHouse's efficiency, and had never been profiled.

The profile of a cold scan was 44 to 60% kernel: context switches, wake-ups and notifications of the virtual disk. Readahead was
off, so each of a granule's three or four sections waited for its own request.

## Options

A test program read three pieces of 8 KB from each of 2,000 granules of 130 KB, and computed for 30 µs on each. Microseconds for a
granule, including those 30, in two runs on a loaded VM:

| Option | Elapsed | CPU |
|---|---|---|
| No readahead | 333, 403 | 155, 165 |
| The kernel's readahead, which this pattern does not start | 295, 286 | 151, 141 |
| `POSIX_FADV_WILLNEED` on whole granules | 106, 95 | 92, 91 |
| On each piece | 70, 76 | 70, 76 |
| **On each piece, joining near ones** | 61, 71 | 60, 71 |

Whole granules would also fill the page cache with five times the bytes. Advice on cached bytes costs 0.7 µs a range, or 5 to 10%
of a warm scan, so it is given only after a miss, which `RWF_NOWAIT` detects without another system call.

The prefetcher is in the granule reader, not in the jobs. It predicts from the sections that the previous granule needed, so counts,
line searches and the building of summaries all use it, and none has to list its sections in advance. Its price is that it does not
know which granules the index has ruled out; it stops when more than three in a row are skipped. For it to see a sequence, a slice
now takes up to 128 consecutive granules.

## Gain

CPU milliseconds on 54M incident lines, of which the busiest service has 11.5M. One run each at a load of 50 to 65, together
with the first row of changes in [query-columns.md](query-columns.md#first-runs), which by itself saves 60 to 170 ms of each of the first three.

| | Before | After |
|---|---|---|
| Errors by host | 636 | 272 |
| Status by route | 808 | 236 |
| Percentile | 940 | 337 |
| The first search for a word in all services | 3,471 | 1,802 |

## What remains

A request still costs about 13 µs. `io_uring` could submit a window with one notification, and was not tried. Index pages, id
pages and the single granule that a small service has in each part are read one at a time.
