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
| ThinLTO with a profile of two workloads | The same to 434, 411, 477 | Dropped. We had expected 10%, and lost 5 to 7%; [the likely cause](profile-guided-optimization.md) was found later. |

The largest finding was an accident. The quiet machine was slower than the busy one, and its decode stage twice as slow:
all tuning had been done with AVX-512, and the portable path copied each short text to the stack before loading it. The
two Zen 3 columns ran on different hosts, so not all of their difference is that fix.

A `perf` recording is no place to judge latency: with it the newest-N p99 at 500 queries/s was 152 ms, and without it 29 ms.

## The third round

The machine was a Zen 5, but the figures that count come from a Zen 3. So every run set `WINTRAIL_DISABLE_AVX512=1`,
`SIMDJSON_FORCE_IMPLEMENTATION=haswell` and `GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW`; only xxHash kept
AVX-512. Old and new ran at once on the same eight cores: 3 nodes, 32 s, three rounds, ns per line. The reference load had
10 shards in groups of one, so that a batch still makes ten pieces; the others had 12.

| Input | Stage | Before | After |
|---|---|---|---|
| Reference | Decode | 385, 381, 396 | 246, 256, 248 |
| | Event loop, kernel | 350, 346, 338 | 307, 304, 309 |
| | Event loop, user | 301, 293, 317 | 235, 228, 242 |
| | Those with disks and transfers | 1,184, 1,180, 1,208 | 935, 939, 945 |
| | MB per CPU-second, with the encoder's gains | 122, 122, 119 | 143, 145, 140 |
| One sender per service | Decode | 295, 295, 297 | 183, 184, 184 |
| | Event loop, kernel | 700, 637, 651 | 628, 562, 583 |
| | Event loop, user | 808, 735, 800 | 575, 544, 569 |
| | Those with disks and transfers | 1,981, 1,831, 1,914 | 1,537, 1,425, 1,479 |
| | MB per CPU-second, with the encoder's gains | 88, 92, 90 | 106, 113, 108 |
| Nested events | Decode | 4,887, 4,706, 4,850 | 2,908, 2,716, 2,873 |
| | Event loop, kernel | 3,007, 2,986, 3,503 | 2,850, 2,667, 3,041 |
| | Event loop, user | 2,203, 2,283, 2,698 | 1,742, 1,781, 1,960 |
| | Those with disks and transfers | 11,366, 11,177, 12,565 | 8,728, 8,370, 9,303 |
| | MB per CPU-second, with the encoder's gains | 94, 95, 86 | 124, 128, 114 |

Each change by itself is in `json-parsing.md` (one pass), `transport.md` (the cost of a request), `allocator.md` (no purge
while busy) and `etcd-cpu.md` (a dropped one). File writes were left alone: their cost is the three syncs of each part.

Earlier profiles attached as the load began. `perf` then missed some worker threads and left others unnamed, and the
summary counted part of those as the event loop. Both are fixed, the first only after the table above, whose rows do not
depend on the seal threads.

### The latency of 10 MB batches

Their p99 exceeded 1.2 s in every run, and the cause was the load generator. It built each batch after it was due, for
40 ms, on the one thread that also sends. Latency counts from the due time, so that queue was part of it. The scenario now
reads the same lines from separate processes.

| Lines come from | Generator's lag, p50; p99 | Acknowledgement p99 |
|---|---|---|
| The sending thread | 49, 42; 432, 238 ms | 1,552, 1,215 ms |
| Other processes | 3, 3, 4; 50, 21, 34 ms | 1,088, 1,077, 1,075 ms |

The second run of the first row and the first of the second used the same servers' binary.

## The result of the third round

Commit `0b9ae1e` on the quiet Zen 3: the reference load for 600 s, alternated with 90 s of commit 0abe5a7.

| Run | Lines per CPU-second | ns per line | ClickHouse, ns per line | Ratio | Acknowledgement p99; maximum | Commit 0abe5a7, ns per line |
|---|---|---|---|---|---|---|
| 1 | 608,780 | 1,643 | 5,419 | 3.30 | 4.69; 21.2 s | 2,149 |
| 2 | 618,907 | 1,616 | 5,236 | 3.24 | 1.11; 1.28 s | 2,122 |
| 3 | 644,282 | 1,552 | 5,053 | 3.26 | 1.11; 1.28 s | 2,088 |

The target of 3 is met and the goal of 6 is not; the cost is 3.4 to 3.6 times the roofline. The first run missed both
latency limits. Only its summary was kept, so we cannot tell a stall of the host's disk from a fault of ours. Its vCPUs
waited 9.7 s for the host, against 2.9 and 3.0 s. The largest node held 1.8 to 2.2 GB, against 1.6 to 1.7 before the third
round. A line took 21.7 bytes in each replica against ClickHouse's 29.8; the target was 22. Commit 0abe5a7 had ratios of 1.84
to 2.06, which its shorter runs make incomparable.

Ratios to ClickHouse, three runs each. The two columns ran on different virtual machines, and ClickHouse too was faster on
the second for the six small clusters, so compare the ratios and not the rates.

| Input | Before the third round | After |
|---|---|---|
| Reference, 600 s | 2.80 to 2.97 | 3.24 to 3.30 |
| 10 MB batches | 2.50 to 2.56 | 2.57 to 2.68 |
| Container logs | 2.34 to 2.51 | 2.67 to 2.83 |
| Real programs | 2.09 to 2.14 | 2.21 to 2.37 |
| Stack traces | 1.84 to 1.97 | 2.07 to 2.16 |
| Nested events | 1.64 to 1.71 | 2.06 to 2.15 |
| One sender per service | 1.76 to 1.84 | 2.04 to 2.06 |
| One-line requests, against the 18.16 server | 6.1 to 6.4 | 7.31 to 7.38 |

Three inputs exceed the target of 2 by only 2 to 8%. Nested events now take 312 bytes per line instead of 297.

## The incident mix

Three nodes with TLS and 10 shards took 333,333 `incident` lines a second (459 B) for 70 s, on a Zen 5 at a load average of 95. In
one profile, decoding took 475 ns a line, sealing 822 and the first merge 712. The last column adds the profile's items that
this design cannot avoid.

| Stage | Measured | Unavoidable |
|---|---|---|
| Decode | 475 | 310: scanning 212, one copy into the piece 61, UTF-8 and the body's hash 24, timestamps 12 |
| Seal | 822 | 310: LZ4 119, the tokenizer 68, reading the cold row 48, two dictionaries 43, hashing ids 29 |
| First merge | 712 | 240: moving the row 67, zstd 59, dictionaries 49, entropy coding 40, LZ4 25 |

The rest is page faults (about 160 ns in that run, whose heap was still growing) and some eighty functions of under 25 ns. So
the three stages are 2.3 times their roofline, and no single change is worth more than 3% of them. Format version 2 first added
7.5% to them. Escapes ([json-parsing.md](json-parsing.md)) and the merge's cache misses ([column-tables.md](column-tables.md))
brought that to 2 or 3%.

A piece of 50 such rows takes 328 B a line: 169 of message and hex values, 86 of record, 31 of shapes, 20 of row table, 11 of
services and 11 of levels and sizes. With TLS, we estimate a byte between nodes at 1.3 ns.

| Option for pieces | Verdict |
|---|---|
| LZ4 | 167 B instead of 328, which saves about 210 ns. It measured 678 ns to compress and 152 to decompress. |
| A row table of 8 bytes a row, and packed hex values | About 20 B, or 26 ns before the work of packing. Not built, since nodes would need both layouts during an upgrade. |
| Split messages into templates at the gateway | Moves the tokenizer and saves no lookup, because the rows of a piece come from different services and share few templates. Not built. |

## The target with TLS

The target became 4 times ClickHouse with TLS on every link. Commit `11d8412` reaches **2.06 to 2.07** in runs of 100 s on the
quiet Zen 3, alternated with release 0.1.0 ([figures](#figures-from-between-010-and-156d725)). Nanoseconds per line:

| | Nodes | Coordinators and etcd | ClickHouse |
|---|---|---|---|
| TLS, 100 s, `11d8412` | 2,068, 2,052, 2,180 | 82, 84, 93 | 4,443, 4,407, 4,677 |
| TLS, 100 s, 0.1.0 | 2,285, 2,025, 2,094 | 65, 58, 60 | 5,490, 4,644, 4,758 |
| Plain, 40 s, `11d8412` | 1,443, 1,443, 1,453 | 76, 75, 79 | 3,457, 3,435, 3,465 |
| Plain, 40 s, 0.1.0 | 1,280, 1,233, 1,268 | 48, 46, 48 | 3,517, 3,360, 3,442 |

The target allows 1,100 to 1,170 ns. The roofline is 461 ns, plus an estimated 150 to 250 for the cipher on this processor, so
the cost is about three times the roofline. Plain ingest alone exceeds the allowance, even in a run with few merges: the cause
is the three passes and the sockets of the next section, and free TLS would not remove it. The stages of a TLS profile, and
what was tried for TLS, are in [tls-records.md](tls-records.md). That profile's run gave 1.80, in 45 s with `perf` attached.

ClickHouse's cost grows with the length of a run, from 3,450 ns at 40 s to over 5,000 at 600 s. So the ratio of 3.24 to 3.30 above
cannot be compared with these, nor do the two lengths here give the cost of TLS. No run of 600 s was made with this commit.

**Plain ingest has regressed**: by the medians, a line costs 204 ns or 15% more than in 0.1.0, and the ranges do not overlap.
About 175 ns are in the nodes, and 29 in the coordinators and etcd. The nodes' share was neither profiled nor bisected. Format
version 2 and the store lease have known costs ([ingest-cost.md](ingest-cost.md)), but a cluster of four shards showed only 1 to 6% in
its nodes. The median acknowledgement also came 80 ms earlier, so more frequent seals or flushes are an untested guess. The
single heartbeat writer came after this commit, and so did more frequent flushes under congestion.

## What remains

The roofline of 461 ns assumes one pass in one process. The pipeline makes three, and moves each line through the kernel.

- **Three passes**: decode, seal and the first merge. An inserted part holds 11 rows per service, so the
  merge can copy nothing. Only a durable format that needs no sorting, such as the row batches themselves, would remove a
  pass; at 175 B per line instead of about 40, it would quadruple disk and replication traffic, and slow recent queries.
- **Sockets**, 260 ns in the kernel for about 550 B per line in and between nodes. Clients that sent each service straight
  to its writer would save a third of those bytes.
- **Requests and pieces**, about 180 ns on Zen 5, with no function above 25. It is cache misses on state that waited a second.
- **Kernel time per request**, about 14 µs for a response on loopback, where the sender also runs the client's TCP input.

## Figures from between 156d725 and release 0.4.0

They are from a 32-vCPU Zen 3, and of commit `156d725` on ext4 unless a section says otherwise. **Bold** marks a missed target.

### The main job at c54be4b

60 shards on 9 nodes take 2 million `incident` lines of 464 B and 500 queries a second for two minutes, with TLS on every link.
One node and its coordinator are killed after 40 s, and another pair is frozen after 80 s, for 15 s each. The data is on tmpfs,
so an fsync costs almost nothing. It needs about 30 GB.

```sh
make build
tools/compare/measure_ingest.py incident --nodes 9 --shards 60 --duration 120 --query-rate 500 --faults \
  --cluster-flags=--secure --without-clickhouse --scratch-directory /dev/shm --output-directory results
```

| Three runs each, alternately, on a 32-vCPU AMD EPYC VM (Zen 3) | `c54be4b` (0.4.0) | 0.3.0 | Target |
|---|---|---|---|
| Thousand lines per CPU-second, queries included | 147, 162, 180 | 108, 136, 138 | |
| Bytes per line in each replica | 37.5, 37.8, 37.8 | 36.1, 36.2, 36.1 | |
| Lines lost or duplicated, of 240 million a run, and wrong answers | 0, 0, 0 | 0, 0, 0 | 0 |
| Failed queries, of 59,000 a run | 0, 0, 0 | 0, 0, 0 | 0 |
| Acknowledgement p99, s | 1.44, 1.18, 1.08 | 16.5, 1.62, 1.41 | |
| Acknowledgement maximum, s | 2.43, 2.12, 2.18 | **28.9, 10.7, 10.7** | 2.5 |
| The same for requests whose own gateway failed, with the client's timeout | 2.85, 2.80, 2.71 | 15.7, 2.79, 2.79 | |
| Inserts refused with 503, whose retries succeeded | 343, 176, 239 | 3,803, 2,135, 2,234 | |
| Newest-N query p99, ms | **85**, 45, 44 | **538, 95, 90** | 50 |
| One service's aggregation or search p99, ms | 117, 79, 66 | 623, 159, 131 | 1,000 |
| Cross-service aggregation or lookup p99, ms | 355, 344, 293 | 994, 497, 516 | 1,000 |
| Largest node, resident GB | 2.7, 2.9, 2.5 | 2.2, 1.9, 1.8 | |
| Seconds that the vCPUs waited for the host | 198, 8, 1 | 490, 93, 10 | |

By the medians, a CPU-second of 0.4.0 takes 1.19 times the lines of 0.3.0. It stores 4 to 5% more bytes. The host became quieter from run to run, and 0.3.0 ran first in each pair, so the pairs
favour 0.4.0. The two runs with the most similar waits, 8 and 10 s, differ by 1.18 times. In its first run, 0.3.0 fell behind the load.

### Lines of 250 B at 156d725

60 shards on 6 nodes take 250 B lines from 4,000 agents, with TLS on every link and no queries.

```sh
scripts/install-dependencies && scripts/build release wintrail wintrail-bench
tools/compare/measure_ingest.py standard --duration 60 --cluster-flags=--secure
```

For another commit, build its `wintrail` and add `--bin-directory`. Each table is one virtual machine, on which the two builds
alternated, the older first. Runs are listed in order.

| Against the first working version | `156d725` | `0abe5a7` | Target |
|---|---|---|---|
| Thousand lines per CPU-second | 427, 531, 532 | 319, 395, 359 | |
| The same for ClickHouse | 252, 296, 293 | 237, 283, 266 | |
| Ratio within each run, by bytes | **1.72, 1.82, 1.85** | **1.37, 1.42, 1.37** | 4 |
| Acknowledgement p50, s | 0.93, 0.92, 0.92 | 0.84, 0.78, 0.83 | |
| Acknowledgement p99, s | 1.04, 1.01, 1.01 | **1.28, 1.24, 1.26** | 1.2 |
| Acknowledgement maximum, s | 1.41, 1.38, 1.41 | 1.40, 1.46, 1.38 | 2.5 |
| Bytes per line in each replica | 24.6, 24.5, 24.6 | 21.8, 21.8, 21.8 | |
| Largest node, resident MB | 548, 536, 536 | 361, 367, 378 | |
| Seconds that the vCPUs waited for the host | 0.5, 0.2, 0.2 | 0.6, 0.2, 0.6 | |

| Against release 0.1.0 | `156d725` | `bf096ee` | Target |
|---|---|---|---|
| Thousand lines per CPU-second | 489, 315, 339 | 520, 388, 441 | |
| The same for ClickHouse | 282, 196, 207 | 290, 237, 253 | |
| Ratio within each run, by bytes | **1.76, 1.63, 1.66** | **1.82, 1.66, 1.77** | 4 |
| Acknowledgement p50, s | 0.92, 0.98, 0.96 | 0.99, 1.01, 1.00 | |
| Acknowledgement p99, s | 1.04, **1.80, 2.30** | **1.25, 4.36**, 1.13 | 1.2 |
| Acknowledgement maximum, s | 1.53, 2.09, **2.74** | 1.39, **13.4**, 1.30 | 2.5 |
| Bytes per line in each replica | 24.6, 24.4, 24.7 | 25.9, 23.7, 25.9 | |
| Largest node, resident MB | 511, 609, 677 | 439, 587, 372 | |
| Seconds that the vCPUs waited for the host | 1.9, 155, 85 | 1.9, 34, 0.5 | |

- **Efficiency is under half of the target.**
- By pairs of runs, a CPU-second ingests 1.34, 1.35 and 1.48 times the lines of `0abe5a7`, and 0.94, 0.81 and 0.77 times those of
  0.1.0. In the last two pairs the host withheld the vCPUs unequally. The ratio to ClickHouse, which shares each run's conditions,
  is 2 to 6% below that of 0.1.0.
- No run lost or duplicated a line.
- ClickHouse stores a line in 29.9 bytes. Wintrail's figure includes the id index and the parts that are still unmerged, which
  are larger. The target of 22 is for ten minutes, which was not measured again.
- This processor lacks the instructions of the [faster cipher](tls-records.md), which halves the cost of TLS.

`--profile FILE` records a profile, and `tools/compare/summarize_profile.py` divides it into stages.
[The section on TLS](#the-target-with-tls) has the roofline and the cause of the miss.
`WINTRAIL_DISABLE_AVX512=1` limits our vector kernels to AVX2.

### Other inputs at 156d725

With TLS, one run each.

```sh
port=3100
for input in large container stack-trace direct nested; do  # At once, at about 100 MB/s each.
  tools/compare/measure_ingest.py $input --shards 12 --nodes 3 --duration 45 --cluster-flags=--secure --base-port $port &
  port=$((port + 400))
done; wait
tools/compare/measure_ingest.py one-line --duration 50 --cluster-flags=--secure --without-clickhouse
```

| Input | MB per CPU-second | ClickHouse | Ratio | Target | Bytes per line | ClickHouse | Acknowledgement p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 10 MB batches | 112 | 53 | **2.10** | 2.5 | 26 | 30 | 1.05 s |
| Container logs, 500 B | 117 | 69 | **1.70** | 2.5 | 34 | 37 | 1.02 s |
| Nested events, 2 KB | 83 | 52 | **1.62** | 2.5 | 356 | 313 | 1.02 s |
| Stack traces, 3 KB | 115 | 82 | **1.40** | 2.5 | 205 | 135 | 1.01 s |
| One sender per service | 71 | 54 | **1.33** | 2.5 | 24 | 30 | 1.19 s |

- The bytes per line include unmerged parts. ClickHouse stores nested objects as text.
- 60,000 one-line requests a second, from as many senders, cost 126 µs each, handshakes included. Their p99 was **6.1 s** and their
  maximum **12.1 s**, counting the load generator's own lag (p99 5.2 s). Some were refused at a node's limit of 15,000
  connections; the last line was acknowledged after 50.5 s.

### Hundreds of nodes on one host

The [fault scenarios](../docs/scale.md#on-one-host) kill three machines in turn, without TLS. One run each, on a 32-vCPU VM with the data on tmpfs.

```sh
scripts/install-dependencies test && scripts/build release wintrail wintrail-bench delay_packets
tools/faults/faults.py run floor --bin-dir build/release/bin --output-dir /dev/shm/floor  # Likewise many-nodes.
```

| Scenario | Nodes, shards | Offered; acknowledged lines/s | Acknowledgement p50; p99; maximum | Failed queries | History checker |
|---|---|---|---|---|---|
| `floor` | 180, 60 | 2,000,000; 2,000,000 | 0.96; 1.26; 2.00 s | 0 | Passed |
| `many-nodes` | 600, 600 | 50,000; 50,000 | 0.99; 1.28; 1.85 s | 0 | Passed |

The p99 of newest-N queries was **55 and 53 ms**, against a limit of 50. Both scenarios need the whole machine, and have failed beside other work.

## Figures from between 0.1.0 and 156d725

They are from the same kind of machine. The ratio to ClickHouse at `156d725` is lower,
but comes from other lines and shorter runs; that of 0.1.0 is lower there too. Later plain runs are in [ingest-cost.md](ingest-cost.md).

### Ingest at 2 million lines a second

Commit `11d8412` and release 0.1.0 (`bf096ee`), alternately, three runs each, listed in order. There are 60 shards on 6 nodes,
4,000 agents and no queries. `GENERATOR`, which is not part of this repository, writes the reference workload: 252 B lines from
30,000 services with Zipf-distributed traffic. The scenario `standard` is a built-in equivalent.

```sh
scripts/install-dependencies && scripts/build release wintrail wintrail-bench
tools/compare/measure_ingest.py reference --reference-generator GENERATOR --duration 100 --cluster-flags=--secure
tools/compare/measure_ingest.py reference --reference-generator GENERATOR --duration 40
```

| TLS on every link, 100 s | `11d8412` | 0.1.0 | Target |
|---|---|---|---|
| Thousand lines per CPU-second | 465, 468, 440 | 425, 480, 464 | |
| The same for ClickHouse | 225, 227, 214 | 182, 215, 210 | |
| Ratio within each run | **2.07, 2.06, 2.06** | **2.34, 2.23, 2.21** | 4 |
| Acknowledgement p50, s | 0.90, 0.91, 0.90 | 1.00, 1.00, 1.00 | |
| Acknowledgement p99, s | 1.03, 1.18, 1.03 | **1.66, 1.25, 1.30** | 1.2 |
| Acknowledgement maximum, s | 1.38, 1.39, 1.25 | **3.20**, 1.50, 1.52 | 2.5 |
| Largest node, resident MiB | 552, 605, 544 | 564, 557, 611 | |
| Seconds that the vCPUs waited for the host | 0.6, 1.4, 4.7 | 63, 3.3, 6.6 | |

| Without TLS, 40 s | `11d8412` | 0.1.0 | Target |
|---|---|---|---|
| Thousand lines per CPU-second | 658, 659, 653 | 753, 781, 760 | |
| The same for ClickHouse | 289, 291, 289 | 284, 298, 290 | |
| Ratio within each run | 2.28, 2.26, 2.26 | 2.65, 2.63, 2.62 | |
| CPU per line, of the preceding run of 0.1.0 | **1.14, 1.19, 1.16** | | 1.10 |
| Acknowledgement p99, s | 1.02, 1.02, 1.02 | 1.10, 1.10, 1.10 | 1.2 |
| Acknowledgement maximum, s | 1.17, 1.21, 1.26 | 1.26, 1.26, 1.25 | 2.5 |

- **With TLS, efficiency is about half of the target.** The builds' medians are equal, but the ratio is lower than that of 0.1.0
  in every pair of runs.
- **Without TLS, a CPU-second ingests 13% fewer lines than in 0.1.0**, by the medians.
- No run lost or duplicated a line.
- After 100 s, a line takes 24.3 to 24.4 bytes in each replica in both builds, and 29.9 in ClickHouse. That includes the id index
  and the parts that are still unmerged, which are larger. The target of 22 is for ten minutes, which was not measured again.
- This processor lacks the instructions of the [faster cipher](tls-records.md), which halves the cost of TLS.

### Other inputs

Commits `39f0549` and `277230a`, with TLS, one run each, while the host often withheld the machine's vCPUs.

```sh
port=3100
for input in large container stack-trace direct nested; do  # At once, at about 100 MB/s each.
  tools/compare/measure_ingest.py $input --shards 12 --nodes 3 --duration 45 --cluster-flags=--secure --base-port $port &
  port=$((port + 400))
done; wait
tools/compare/measure_ingest.py one-line --duration 50 --cluster-flags=--secure --without-clickhouse
```

| Input | MB per CPU-second | ClickHouse | Ratio | Target | Bytes per line | ClickHouse | Acknowledgement p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 10 MB batches | 98 | 52 | **1.89** | 2.5 | 29 | 30 | 1.06 s |
| Container logs, 500 B | 101 | 66 | **1.53** | 2.5 | 43 | 37 | 1.05 s |
| Nested events, 2 KB | 75 | 52 | **1.46** | 2.5 | 362 | 313 | 1.05 s |
| One sender per service | 68 | 52 | **1.30** | 2.5 | 25 | 30 | 1.09 s |
| Stack traces, 3 KB | 101 | 79 | **1.28** | 2.5 | 249 | 135 | 1.04 s |

- The bytes per line include unmerged parts. ClickHouse stores nested objects as text.
- 60,000 one-line requests a second, on as many connections, cost 92 µs each, handshakes included. Their p99 was **4.0 s**.
- Without TLS, a connection for each request (`--bench-flags=--connection-per-request`) cost 11 and **18%** more than persistent
  ones, in two runs side by side that overloaded the machine. The target is 15%.

### One gateway

`tools/compare/measure_one_gateway.py --rate 3e6 --duration 21`, commit `277230a`, one run each. Three nodes share 16 cores, with TLS,
and all 4,000 agents send to one of them from the first second.

| Lines/s | Acknowledgement p99; maximum | Cores of that node | Of which its event loop |
|--:|---|--:|--:|
| 2,000,000 | 1.11; 1.23 s | 2.6 | 0.66 |
| 3,000,000 | **1.98**; **5.65** s | 3.4 | 0.68 |

In two other runs, whose vCPUs waited over 60 s for the host, it [fell behind](event-loop.md) at both rates.

## Figures from before release 0.1.0

These are of commit `0b9ae1e`, three runs on the quiet Zen 3, unless a section says otherwise.

### With queries and failures

2M lines/s on 9 nodes for 75 s, with 500 queries a second. A node and a coordinator are killed at 25 s and restarted
at 40 s; another pair is frozen from 50 to 65 s.

```sh
tools/compare/measure_ingest.py standard --nodes 9 --duration 75 --query-rate 500 --faults --without-clickhouse \
    --output-directory results
tools/compare/plot_timeline.py results/standard.json timeline.svg  # Needs gnuplot.
```

| | Measured | Limit |
|---|---|---|
| Lines and MB per CPU-second, queries included | 270,000 to 346,000; 68 to 86 | |
| Lines lost or duplicated; wrong or failed queries | 0 | 0 |
| Acknowledgement p99 | 1.10 to 1.19 s | |
| Acknowledgement maximum | 1.49 to 1.62 s | 2.5 s |
| The same for the 0.3% of requests whose own gateway failed | 2.72 to 2.75 s | |
| Newest-N query, p99 | 17 to 36 ms | 50 ms |
| One service's substring count, the slowest of its queries, p99 | 33 to 98 ms | 1 s |
| Cross-service aggregation, p99 | 110 to 227 ms | 1 s |
| Id lookup, p99 | 34 to 102 ms | 1 s |
| The 0.1% of queries whose own gateway failed, maximum | 0.91 to 0.93 s | |

The worse end of every range is the first run, whose vCPUs waited 27 s in all for the host, against 1 s in the others. The
queries saw at most 75 s of data; [scale.md](../docs/scale.md) has a full hour.

The plot is of an earlier run, recorded at commit `d5ff317`, on a Zen 5 machine that also ran fault tests. Its newest-N p99 was
**72 ms**.

![Throughput, server cores and latency through two failures](../docs/images/faults-timeline.svg)

### Overload

```sh
tools/compare/measure_overload.py --rate 3e5 --senders 800 --services 6000 --burst-factor 6
```

These figures date from commit `f2aaa3f`. Three nodes and their coordinators share two cores, and are offered 1.8 million
lines a second for 30 s. They acknowledge 1.2 to 1.6 million a second after the first five seconds, and clear the backlog
within 20 s of the burst's end. Nothing is refused or lost, and the slowest batch takes 12 to 15 s.

When other programs take those cores, the cluster keeps acknowledging with a fifth of a core for each node. With 7% of a
core it acknowledges nothing, at any load, and recovers when they stop; see [overload.md](overload.md).

### A small cluster

`tools/compare/measure_footprint.py --duration 40`: three nodes with one replica each. One run, on a Zen 5 machine that
also ran other tests.

| | Measured | Target |
|---|---|---|
| One insert into an idle cluster, median; maximum of 15 | 14 ms; 17 ms | 50 ms |
| A lone shipper with one 1 MiB request in flight | 10.1 MiB/s | 8 MiB/s |
| An idle node | **0.23% of a core**; 0.09 to 0.12% on otherwise idle cores, with one stored line | 0.2% |

The largest node's memory at 33,333 lines/s with queries, in MiB. The targets are 256 MiB, and no growth with stored data.

| | Live | Resident at the end | Resident, sampled peak |
|---|---|---|---|
| Default caches | 26.6 | 89 | 105 |
| The same with ten times the stored data | 22.3 | 99 | 94 |
| Minimal caches | 6.6 | 51 | 46 |
| The same with ten times the stored data | **9.6** | 55 | 50 |

Live memory is the least of the samples of `wintrail_memory_live_bytes` in the last quarter of the load. Resident memory also
includes free pages. With minimal caches, live memory rose by 3 MiB with the tenfold data, and by 4.6 MiB in an earlier run
([allocator.md](allocator.md)). That was not traced, so these runs do not exclude a slow growth.
