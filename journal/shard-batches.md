# One row batch for each shard and flush

## Problem

A client's batch becomes one piece for each shard group: 30 at 60 shards, and 242 at 600 for 500 lines of uniform services. Each piece was a row batch of its own, with its shapes and
services, an entry of about 60 bytes in a message, an outcome in the reply, a ranking of replicas, and about 260 bytes of retry state. A piece cost about 4 µs, however few rows it had.

## Design

| Step | Before | Now |
|---|---|---|
| Decode | Rows were copied into a batch for each group | They stay in one batch. Each group gets a table of references to its rows (`RowSelection`) |
| Flush | The pieces were listed in a message | Their rows are gathered into one batch for each shard, on a worker if the event loop is busy. A piece is 24 bytes of its table |
| Ranking | For each piece | Once in 40 ms for each shard, and after any error |
| Writer | A piece held its rows, fence, deadline and call | It holds a key, a row range and a pointer to what its batch shares. `build_part` skips the rows of duplicates, so nothing is split or copied |
| Reply | An outcome for each piece | One for each run of equal outcomes, which is usually the batch |
| Retry | State for every piece | State only after an error. Retried pieces join new batches |

A piece with omission keys, a retry age or over 64 KiB travels alone, in the form of 0.3.0. So the upgrade needs one condition, that no piece shares a batch below format version 4.

Two things stayed with the piece on purpose:

- **The choice between push and offer.** A client's credit returns when its pieces are known to be pushed, which cannot wait for the flush.
- **Outcomes.** With one outcome for a batch, a duplicate whose block cannot be confirmed, or one service in a full buffer, would fail its neighbours on every attempt.

**A row is not written only once.** Its shard depends on the batch key, which is known after the body is decoded, and decoding runs on workers. Appending to the shards' buffers on the event loop
would put a copy of every row on the one thread that limits a gateway. So the gather replaces the split, and a row is written by the decoder, moved once with its whole batch, and gathered.

## Measurements

Commit `48aca504` and this change alone, at the same time, on a host with a load average of 130. Six nodes with TLS, 600,000 `incident` lines/s of uniform services, one profile of 8 s each. **All four clusters were short of CPU,**
with acknowledgements of 4 to 5 s, so their flushes were frequent and their batches small. Nanoseconds for each line:

| | 60 shards, before | After | 600 shards, before | After |
|---|--:|--:|--:|--:|
| Bookkeeping at the gateway | 102 | 84 | 572 | 378 |
| Bookkeeping at the writer | 51 | 37 | 494 | 280 |
| Gather | | 77 | | 157 |
| Decode, with the split or the tables | 304 | 295 | 382 | 331 |
| Sockets and TLS | 344 | 299 | 560 | 462 |
| Page faults | 166 | 99 | 426 | 127 |
| All processes | 2,871 | 2,779 | 8,021 | 5,731 |

The last row at 600 shards also differs in etcd and the disk, which this change does not touch, so much of that difference is the host.

**The expected gain of 380 ns at 60 shards did not appear.** The study's 769 ns were all user code outside the named stages. The pieces' own share was 153, and the gather, which reads rows that left the
cache while they waited, takes back most of what the bookkeeping and the sockets save.

On a quiet machine, one run of 20 s at 2M lines/s on 9 nodes gave 216,000 lines per CPU-second for `ebc1ab7` and 242,000 with this change and the first changes to seals and decoders.
The acknowledgement p99 was 1,174 and 1,081 ms.

**The target of 1.3 times the CPU at 600 shards is not shown.** `measure_shard_counts.py --rates 125000 625000 --seconds 9` gave these nanoseconds for a further line at load averages of 75 to 90. Most clusters fell behind their rate, and none had a full window of keys.

| | 60 shards | 600 shards | 600 shards in groups of 20 |
|---|--:|--:|--:|
| `ebc1ab7` | 2,509 | 3,804 | |
| This change, at the same time | 2,725 | 3,531 | |
| `d83b5c4f`, three clusters at once, twice | 2,610; 2,785 | 5,269; 6,752 | 3,562; 4,632 |

So 600 shards cost 1.3 to 2.4 times as much as 60. Groups of 20, which make as many pieces as 60 shards do, cut that by a third, and make a query for one service ask ten times the shards. The default stays 2.

**One gateway does not take 4M lines/s.** Offered that from a cold start on a quiet machine, `ebc1ab7` acknowledged 0.2 to 2.8M a second and this change 1.1 to 2.4M, with thousands of refusals a second. The event loop used 0.93 cores.
Its profile is flat: waking workers and peers 11%, copies 5%, the polling of paused uploads about 5%, and the pieces 3%. So the pieces are not its limit. Reading, decoding and answering a request on one worker, or an event loop for each core, would be the next designs.

### What failed

- **Slowed time as a model of 600 shards.** A part interval of 9 s at 1M lines/s needs 175 MB in flight between two nodes, and a writer's credit ends at 64 MB. Both releases refused thousands of requests.
  `measure_shard_counts.py` now takes the difference between two rates in real time.
- **A limit of 256 KiB for a message** would leave about 7 rows to a batch if a node writes 100 shards. It became 64 KiB for each batch, from 256 KiB to 1 MiB, by arithmetic, and [later 192 KiB](cost-of-an-incident-line.md#the-second-attempt).

### What remains

- At 600 shards a piece still costs about 240 ns in `PieceOutbox`, which appends to three vectors of its shard outside the cache. One vector would save two misses.
- Each batch costs the writer a search for its replica and two budgets. That matters only where batches are small.
- The positions of a response are a tree, at about 35 ns a line at 600 shards.
- The gather's misses could go if a worker appended the rows, while they are in its cache, to buffers of its own for each shard. That needs the batch key before decoding.

## Acknowledgement latency

A mixed batch waits for the last of its shards, and the nodes seal in turn, so its median is a whole interval. Two changes were tried in the load simulator, one seed each. Neither was kept.

| Acknowledgement p99; maximum, in seconds | `steady --queries 0` | The overload of `burst --shrink 3` |
|---|---|---|
| As it is | 1.05; 1.34 | 1.90; 4.25 |
| All nodes seal at once | 1.13; 1.18 | 4.22; 6.95, because every flush meets the same links |
| An early seal for a piece that is 100 ms late, instead of 250 | 1.05; 1.34 | 2.53; 5.82 |

The model has no stolen CPU time, which is the likely cause of the 1,278 ms [on separate machines](where-the-time-goes.md). A last flush that is 23 ms late misses its seal, and its pieces then take up to 180 ms more than an interval.
The next step is to count missed seals on such machines. With 600 shards on 400 nodes, 70 gateways and 4M lines/s, the model gives a p99 of 1.03 s. No real run at 600 shards had enough CPU; the best had 1.31 s.

## A shard that is down

Every batch that needed such a shard held its connection for 5 s, and each retry made the other shards look its pieces up again.

| Option | Verdict |
|---|---|
| Refuse the batch before anything is sent | Rejected. Only a retry that reaches a shard renews its key there, so an outage of over an hour would duplicate the lines that the first attempt stored. |
| Refuse after 1.5 s of errors | Rejected. A failover or an election of that length would then fail requests that succeed today. |
| Answer at once, and send the other pieces in the background | Rejected. Nothing would repeat a renewal that fails. |
| After one timeout, one batch at a time probes the shard. The others store their remaining pieces, and the gateway then refuses their retries for up to 30 s without sending anything | Chosen |

A batch that waits for a [key lookup](../docs/internals/routing.md#retries-across-a-change) at a shard that is down still takes 5 s.

## The history across the upgrade

`faults.py run rerouted-upgrade` kills and replaces each process of 0.3.0, and changes the group size ten times, each time while a node is killed. In one run, 638 retries repeated 59,909 stored lines.
All 1,121,900 lines were stored once, and the 38,944 checks of exactly-once delivery in the recorded history passed.

## 600 shards on a quiet machine

`measure_shard_counts.py N --nodes 9 --seconds 7` on a 32-vCPU Zen 3, alternately. No run had a retry.

| ns for a further line, without merges | Event loops and socket workers | Decoding on workers | Seals | Files | All | Acknowledgement p99, ms |
|---|--:|--:|--:|--:|---|---|
| 60 shards | 1,846 | 38 | 702 | 203 | 2,827; 2,754; 2,741 | 1,018; 1,018; 1,017 |
| 600 shards | 2,856 | 222 | 931 | 336 | 4,322; 4,251; 4,324 | 1,079; 1,081; 1,065 |

The stages are medians. **The ratio is 1.53 to 1.58, against a target of 1.3.** This overstates a real cluster, because a node here writes 67 shards, so a message of 1 MiB has under 50 rows for each, and
a part has 2,000 rows. Shared batches and wider groups, above, were the two structural attempts.

These runs include the following prefetches and lookups. The figures are from one profile each, of three nodes with 600 shards at 60,000 to 80,000 lines/s, scaled by the time of the JSON scanner:

| ns a line | Before | After |
|---|--:|--:|
| The outbox prefetches the vectors of the fourth piece ahead | 178 | 134 |
| The gather prefetches by rows instead of pieces | 150 | 115 |
| Replicas are in a B-tree instead of a `std::map` | 110 | 51 |
| The key index prefetches its tables | 57 | 50 |

Each replica also scanned the read timers of all threads for every readiness probe and tick, which was 4% of an event loop with 600 replicas. One scan now serves 10 ms.

The final code, with profile-guided optimization, gave [1.66 to 1.74](../docs/performance.md#number-of-shards) on a busier host. The two builds were not alternated, so we do not know whether the host or the profile, which
was trained on few shards, raised the ratio. By the study's roofline of 1,165 ns, less 280 for merges and etcd, a line is 3.1 times its limit at 60 shards and 5.4 times at 600.

## What limits one gateway

The event loop was not the first limit, as we had concluded above.

1. **The buffer.** Half of `--gateway-buffer` holds rows until their whole batch is acknowledged, which takes about a second. The default's 512 MiB are 2.6 million `standard` lines a second, and the best run had 2.4. The benchmark now passes 4 GiB.
   The default stays, because it is part of a node's memory bound.
2. **First touches of memory.** Reserving a body wrote its first byte on the event loop, and the fault of a huge page takes about 5 ms in these virtual machines. That was 30% of the loop in a cold start, and the delay made more bodies
   pile up. The worker that reads a body now allocates it. The gain was not measured by itself.

With both, `measure_one_gateway.py --rate 4e6 --duration 18` on the Zen 3, alternately. Rates are means of the first 24 s, and the best 3 s:

| A writer's credit | Million lines a second | Best 3 s | Event loop, cores |
|---|---|---|---|
| 64 MiB; the rest is offered | 2.3, 2.7, 2.7 | 3.2, 3.3, 3.5 | 0.87, 0.85, 0.85 |
| 256 MiB, so that nearly all rows are pushed | 2.9, 2.2, 2.9 | 3.5, 3.5, 3.7 | 0.87, 0.70, 0.88 |

**4 million are still missed.** The larger credit is within the noise, and was not kept. All these runs were in overload, with 12,000 to 17,000 retries, so they do not show the highest rate that holds.
With every transfer on workers, the loop took 200 ns a line at 1M lines/s on a Zen 5, including the parts of 60 replicas. A third of that was the kernel, and no function of ours had more than 6 ns.
It needs 250 at most, with slack for a cold start, so the next design is an event loop for each group of connections.

## Aligned seals

Two clusters of nine nodes side by side, with 18 shards and 120,000 lines/s, twice, on four cores of a busy host:

| Acknowledgement p50; p99, ms | Calm run | Run with stalls of the host |
|---|---|---|
| Each node has its own phase | 933; 1,092 | 998; 2,429 |
| All nodes seal at once | 615; 1,112 | 741; 1,655 |

In the load simulator, with `--shrink 3` and two seeds:

| Phases spread over | `steady`, p99 | The overload of `burst`: goodput; p99 |
|---|---|---|
| 900 ms | 0.99, 0.99 s | 1.84, 1.90; 5.66, 1.74 s |
| 270 ms | 0.99, 0.98 s | 1.92, 1.79; 5.47, 2.20 s |
| 0 ms | 0.99, 0.99 s | 1.73, 1.77; 5.56, 3.36 s |

Alignment shortens the median by a third, but not the p99 of a calm cluster, since some request always arrives just after a seal. It helps when one stall hits all nodes, which staggered requests each meet at
some shard. Independent stalls, as on separate machines, hit as many requests either way. It also sends all of a gateway's last flushes through its link at once, and cost 6% of the goodput in overload.
The phases therefore stayed, until [runs on separate machines](seal-phases.md) made them adjacent.
