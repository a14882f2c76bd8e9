# Merge fan-in

## Problem

Every merge that repacks a row costs about as much as building it, and sends it to three disks again. Every part that is
left unmerged costs each query a lookup, and is 60% larger.

## Measurements

`part_benchmark --fan-in F 24` on 4.8M reference lines of 3,000 services, which is 144 inserted parts. The second merge
joins all results of the first. Single runs, side by side on a busy machine: `build_part`, which does the same work in
each, measured 341 to 408 ns. Part counts are calculated: the mean for one shard's last hour at a part a second, with
the same fan-in at each level and the cap of 1 GiB.

| Fan-in | First merge | Bytes a line after it | Second merge | Rewrites to reach the cap | Parts in an hour |
|---|---|---|---|---|---|
| 12 | 326 ns | 22.2 | 246 ns | 3 | about 19 |
| 24 | 368 ns | 21.6 | 220 ns | 2, stopping at 400 MB | about 30 |
| 48 | 287 ns | 21.1 | 137 ns | 2 | about 42 |
| 72 | 364 ns | 20.9 | 172 ns | 2 | about 48 |
| 144 | 283 ns | 20.6 | 103 ns, with one source | 2 | about 80 |

- The first merge costs the same at any fan-in, because it repacks nearly every row.
- The second gets cheaper as its sources grow, because more services then fill whole granules, which are copied.
  Neighbouring parts overlap in time, so each service's first and last granule are always repacked.
- Beyond about 32 the cap decides when the second merge happens: after 25 minutes of data, against 10 at a fan-in of 24.
- Wide rows go the other way. Their open granules exceed the cache, and 48 sources took 23.6 µs a row against 13.4 for
  25, until merges prefetched their fields (11.2 µs).

## In a cluster, with queries

`measure_ingest.py reference --shards 6 --nodes 3 --duration 100 --query-rate 50 --node-flags='--merge-fan-in F'`, one run,
all four at once on a Zen 3. Rewrites are how often the oldest rows have been merged after 100 s.

| Fan-in | Rewrites | Node CPU, s | Parts per shard at the end | Bytes per line | Newest-N p50 | Top errors p50 |
|---|---|---|---|---|---|---|
| 6 | 2 | 74.3 | 8.3 | 22.2 | 3.7 ms | 9.6 ms |
| 12 | 1 | 67.0 | 13.3 | 23.2 | 3.5 ms | 9.0 ms |
| 24 | 1 | 64.4 | 13.7 | 23.4 | 3.4 ms | 10.5 ms |
| 48 | 1 | 63.9 | 24.5 | 25.2 | 3.3 ms | 11.6 ms |

Three times the parts slow the cross-service query by a fifth, and a one-service query not at all. The second rewrite costs
a sixth of all CPU.

## Choice

48. It is where the second merge has become cheap, and a merged part is under 22 B a line with room for the inserted
parts that wait. Above it only the part count grows. An idle shard merges at a low fan-in after 10 seconds.

Not tried: cutting small granules at each service's time boundaries, so that the second merge could copy about 60% of
rows instead of 30%. It would cost a template dictionary for each extra granule.

## Taking turns

Shards with equal traffic reach the fan-in together. Shortening each shard's first merge separated them only until the
cluster paused for 10 s, since every shard then merged its tail and started counting from zero.

| Option | Verdict |
|---|---|
| Shorten the first merge after every pause | Not built. It needs to know of the pause, and makes runs as short as two parts. |
| A random delay | Not built. The mean fan-in grows, and the phases drift together as easily as apart. |
| **End each run at a block number, with an offset for each shard** | Chosen. It needs no state, and a late merge is followed by a shorter one. A run has 12 to 59 parts once, and then 48. |

Higher levels use a fan-in of 36 to 59, by shard. A result was also copied at the full send budget, which is as much again as
a busy machine receives. The peers now spread the copy over an eighth of the time that its rows span, at no less than 8 MB/s
and for at most 40 s. They do not when the shard is idle, when the merges are behind, or once the result is logged. Writes
follow the same pace on the peers; the merging replica writes as fast as one low-priority thread merges.

Ten separate machines with the load of one machine at the design target (200,000 lines/s, four nodes, six shards), for 115 s
after a short load and a pause of 17 s. One run each, with both changes together; peaks are of three seconds.

| | Disk writes, usual and peak | Bytes sent, usual and peak | Acknowledgement p99, maximum |
|---|---|---|---|
| Before | 222, 1,544 MB/s | 450, 1,326 MB/s | 1.24, 1.57 s |
| After | 340, 384 MB/s | 525, 555 MB/s | 1.17, 1.68 s |

The latencies are the first generator's, because the others' reports of the second run were not collected. The maximum did
not improve: ten machines never showed the 9 s of a hundred. In the second run no commit took over 0.5 s.
