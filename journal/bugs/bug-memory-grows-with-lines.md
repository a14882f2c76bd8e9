# Live memory rose by 4.6 MiB for 12 million lines

Found by the measurements in [allocator.md](../allocator.md), and not traced then. Most of it has a bound, so nothing was changed.

## Trace

One shard with minimal caches took 12 million lines at a time, each followed by 15 s with 8 queries a second. Live MiB, one run each:

| Million lines | 0 | 12 | 24 | 36 | 48 |
|---|--:|--:|--:|--:|--:|
| The replica that answers queries, 32 threads | 21.8 | 42.9 | 50.2 | 55.4 | 55.6 |
| The same with 2 threads | 14.6 | 27.9 | 28.3 | 31.4 | 31.2 |
| Another replica, 32 threads | 3.4 | 5.6 | 6.2 | 6.4 | 6.8 |

In jemalloc's profiles of the first row, 94% of the growth from 12 to 48 million lines was allocated by query slices, and 83% by
`columnar::Buffer::grow_capacity`. Each query thread keeps three `GranuleReader`s (`ThreadReaders`), whose buffers grow to the
largest granule that they have read. Fuller granules enlarge them, but the number of granules does not.

At 60 million lines, the replicas without queries were about 2.5 MiB higher in both runs. That step, and their slow rise,
were not profiled. The key index accounts for 0.06 MiB in each step.
