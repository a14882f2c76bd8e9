# A shard with 30 days of parts

## The part count

A shard of the floor stores 33,333 lines a second at 30.6 B, or 2.64 TB in 30 days. Merges stop at a limit of 0.6 to 1 GiB, by shard, in steps of
49 MB. That leaves 2,500 to 4,400 parts, and a third more on the fullest shard.

`measure_many_parts.py` inserts 4,400 parts of 100 lines, with the timestamps of 30 days and their outliers, and then the 47 parts of an hour. A second
cluster gets only the hour. A part's log entry and its memory do not depend on its size. Its index does, but is read only by a query that overlaps
it, into a cache of fixed size. The tool leaves out:

- The hour's batch keys, which a writer loads after a restart. They do not depend on the retention.
- The size of the last hour, of which it has 1M lines instead of 120M. Its queries are cached and cheap, so the ratios are the worst case.
- The larger indexes that the first query reads after a restart, if every part has alias rows.

## What grew with the parts

Ratios of the CPU time of four last-hour queries, on a 32-vCPU host with a load average of 60 to 110. Each is the median of seven alternating rounds.
Single rounds ranged from 0.3 to 2.2 in the last two rows, so those do not resolve 10%.

| Version | Newest 100 | Search | Histogram | All services |
|---|--:|--:|--:|--:|
| With alias rows, at first | 15.3 | 11.9 | 12.6 | 1.56 |
| With alias rows, remembered for each shard | 2.02 | 2.10 | 1.74 | 1.77 |
| Without alias rows | 1.85 | 1.70 | 1.63 | 1.50 |
| Snapshots reuse their leading parts, and scans skip them; with alias rows | 0.94 | 0.87 | 1.13 | 1.10 |
| The same without alias rows, on a disk instead of tmpfs | 1.11 | 1.05 | 1.14 | 1.18 |

- Alias rows have no time, so each query for one service read the index of every part.
- Each snapshot copied every part's description, and each scan tested every part. Those two changes were not measured apart.
- The remainder is at most 0.1 ms a query, where a query of the floor takes several milliseconds on each shard. The floor of the ratio is 1. Still linear
  are the replica's status, the count of unmerged parts, merge selection, and a shard's horizon. A part's insert takes 3 to 35% longer, under 1 ms a second.
- One row far in the future makes scans test all later parts again. If its segment also has a row from the past, they open its part too.

Memory grows by 1.0 to 1.9 kB for each part, which is held in the log's state, the part set and the snapshot. Only paging those out would make it constant. `ShardStateSize.DoesNotGrowWithTheNumberOfParts` is expected to fail.
