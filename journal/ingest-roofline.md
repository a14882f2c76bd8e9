# Where ingest CPU goes

## Problem

Three durable copies should cost a third of ClickHouse's one: about 1,850 ns per line against its 5,560. The roofline for
parsing, compressing and indexing a message once is 461 ns.

## Stages

`measure_ingest.py reference --profile FILE`: 60 shards on 6 nodes, 2M lines/s, all server processes with their kernel
time, on a 32-vCPU AMD EPYC VM. Nanoseconds per line, from one run each. The first column ran at a load average of 36
and the second on an otherwise idle machine, so part of the difference is not the code's.

| Stage | First | Now | Building block alone | Bytes per line |
|---|---|---|---|---|
| Decode JSON | 296 | 263 | 80 to parse | 252 in |
| Event loop: socket calls and page faults | 399 | 269 | | 252 in; rows once and parts twice between nodes |
| Event loop: HTTP, pieces, timers, copies | 586 | 447 | | |
| Sort and encode the inserted part | 1,001 | 489 | 381 to compress and index | 33 out |
| First merge | 539 | 322 | 0 if granules could be copied | 21 out |
| Writes and fsyncs, three replicas | 172 | 127 | | 3 x 33 |
| Transfers and deletion | 76 | 49 | | 2 x 21 |
| etcd | 84 | 34 | | |
| Sum of the samples | 3,174 | 2,001 | 461 | |
| From `/proc` | 3,536 | 2,163 | | |

The encoder's gains are in `part-encoding.md`. The second merge comes too late for these runs.

## What was tried here

| Change | Gain by itself | |
|---|---|---|
| Decode bodies up to 256 KiB on the event loop, instead of 64 KiB | 443,000 to 485,000, 450,000 to 492,000 and 460,000 to 488,000 lines per CPU-second, side by side | Kept. It is limited to a quarter of the loop's time, as a precaution after the collapse below; that limit was not measured by itself. |
| Timers in a slot array and a lazily cleaned heap, instead of a B-tree and a hash table | 18.4, 18.6, 18.9 to 17.8, 17.2, 17.8 µs per peer call | Kept |
| One small-merge thread per node, instead of half the cores | With 500 queries/s: newest-N p99 from 2,208 to 220 ms, acknowledgement p99 from 2,087 to 1,315 ms (one run each) | Kept |
| Transparent huge pages | 292,000 against 293,000 | Dropped. We had expected TLB misses to explain the cost of sorting. |
| Routing by batch | See `shard-group-size.md` | Dropped |

Shards that start together seal and merge together. With 16 merge threads per node, 60 merges took 24 cores for three
seconds, and all six event loops ran at 100%.

## What remains

- **Pieces.** 40,000 pieces a second each wait a second in about ten small allocations, which have left the cache when
  the reply comes. No single function is above 1% of the total. One message per batch and node would remove most of it
  on small clusters.
- **The first merge** encodes nearly every row again, because an inserted part holds 11 rows per service on average.
- **Creating files** is 52 ns, in part ext4's search past recently deleted inodes.
- **TLS** adds about 0.95 µs per line (20.1, 20.8, 20.7 s of node CPU against 29.7, 30.6, 30.4). libcrypto is 22% of that
  profile, and the rest is one system call per 16 KB record.
- **Nested events** are the worst input: of 35 µs per line in an early profile, sealing took 11, merging 8 and decoding 5.
  ClickHouse stores their objects as text there; its JSON column type ran out of file descriptors on the first insert.
- **Acknowledgement p99** is 1,260 ms on an idle machine. A batch waits for the slowest of ten shards, up to four 20 ms
  coalescing delays come on top of the interval, and all shards seal at once. Staggering seals and merges was not tried.
- **Congestion collapse.** At a load average of 60, the start of the query load during a round of merges left the cluster
  using 13 cores and acknowledging almost nothing for 35 s, until the clients stopped. No line was lost or duplicated.
  Gateways did not answer probes, clients retried elsewhere, and pieces timed out. Routing by batch did the same on an
  otherwise idle machine. Nothing sheds queries or retries when an event loop is saturated.
