# Where ingest CPU goes

## Problem

Three durable copies should cost a third of ClickHouse's one: about 1,850 ns per line against its 5,560. The roofline for
parsing, compressing and indexing a message once is 461 ns.

## Stages

`measure_ingest.py reference --profile FILE`: 60 shards on 6 nodes, 2M lines/s, all server processes with their kernel
time, on a 32-vCPU AMD EPYC VM. Nanoseconds per line, from one run each. The first column ran at a load average of 36
and the second on an otherwise idle machine, so part of the difference is not the code's.

| Stage | First | End of the first round | Building block alone | Bytes per line |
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
| Transparent huge pages | 292,000 against 293,000 | Dropped then; see the second round. |
| Routing by batch | See `shard-group-size.md` | Dropped |

Shards that start together seal and merge together. With 16 merge threads per node, 60 merges took 24 cores for three
seconds, and all six event loops ran at 100%.

## The second round

Nanoseconds per line again, one profile each. The Zen 5 was oversubscribed; the Zen 3, which has no AVX-512, was quiet.

| Stage | Zen 5, 80 s, before | Zen 3, 60 s, halfway | Zen 3, 20 s, after |
|---|---|---|---|
| Decode | 354 | 590 | 377 |
| Seal | 346 | 489 | 363 |
| Event loop, kernel | 321 | 340 | 260 |
| Event loop, user | 406 | 314 | 222 |
| Merge | 280 | 232 | 73, since few were due |
| Disks | 172 | 102 | 53 |
| etcd | 64 | 55 | 42 |
| Transfers | 58 | 34 | 4 |

| Change | Gain by itself | |
|---|---|---|
| Shard directories in their own inode groups | 4 to 5% | Kept; `file-writes.md` |
| Huge pages | 3 to 5% | Kept; `allocator.md` |
| One buffer per batch | 1 to 3% | Kept; `transport.md` |
| Sparse flushes; gathering writes | None measurable | Kept; `transport.md` |
| ThinLTO | 456, 443, 506 to 434, 447, 514 thousand lines per CPU-second | Dropped |
| ThinLTO with a profile of two workloads | The same to 434, 411, 477 | Dropped. We had expected 10%, and lost 5 to 7%; the cause was not found. |

The largest finding was an accident. The quiet machine was slower than the busy one, and its decode stage twice as slow:
all tuning had been done with AVX-512, and the portable path copied each short text to the stack before loading it. The
two Zen 3 columns ran on different hosts, so not all of their difference is that fix.

A `perf` recording is no place to judge latency: with it the newest-N p99 at 500 queries/s was 152 ms, and without it 29 ms.

## What remains

The roofline of 461 ns assumes one pass in one process. The pipeline makes three, and moves each line through the kernel.

- **Three passes**, about 970 ns: decode, seal and the first merge. An inserted part holds 11 rows per service, so the
  merge can copy nothing. Only a durable format that needs no sorting, such as the row batches themselves, would remove a
  pass; at 175 B per line instead of about 40, it would quadruple disk and replication traffic, and slow recent queries.
- **Sockets**, 260 ns in the kernel for about 550 B per line in and between nodes. Clients that sent each service straight
  to its writer would save a third of those bytes.
- **Requests and pieces**, 220 ns, with no function above 25. It is cache misses on state that waited a second.
- **simdjson's first stage** takes 86 ns with AVX2 and 32 with AVX-512. A separate parser for flat lines was estimated to
  save 50 ns on AVX2 and nothing on AVX-512, and was not built.
