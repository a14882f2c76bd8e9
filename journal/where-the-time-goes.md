# Where the main job's time goes

One host cannot show what an insert or a query waits for when links, disks and processors are separate, nor which machines are last after a fault. So these runs use
separate machines, at the main job's full size.

## Method

60 shards on 180 nodes, three to a machine, in three sites. There are 12 gateway machines, 3 coordinator machines and 12 generators, all with TLS. The machines are AMD EPYC virtual machines of 3 vCPUs
(coordinators 2), whose traffic passes through a user-space tunnel: 2 ms a round trip, and about 210 MB/s a machine. The load is 2M `incident` lines/s for 990 s, with 500 queries a second from 360 s on, and
4M lines/s for 40 s. **The queries therefore cover 6 to 16 minutes of lines, not an hour.** The shares of time are from `/proc/stat` and `/proc/pressure` (`tools/scale/sample_host.py`), and the steps from the nodes' metrics.

The job is open-loop, so it takes as long as it is run. Its time is the CPU for a line and the latency of a request. A triple is the median machine, the 90th percentile and the last one.

## Before the work on failures, queries and insert cost (`0cdde424`)

One run. All 2.06 billion lines were stored once, and none of 316,547 answers was wrong.

| | Measured | Limit | How the limit is counted |
|---|--:|--:|---|
| Cores for ingest | 8.6 (233,000 lines per CPU-second) | 2.3 | 1,165 ns a line: the indispensable functions of a profile, and measured costs per byte |
| Further cores for the queries | 9.4 (111,000 lines per CPU-second) | 1.0 | 4,626 shard requests a second at 0.2 ms, the cost of one on a nearly empty shard |
| Acknowledgement, typical; slowest 1% | 1,024; 1,278 ms | 480; 930 ms | The wait for one common seal every 900 ms, 16 ms to build, three round trips and three fsyncs |
| Newest-N, typical; slowest 1% | 18; 205 ms | 8 ms | Three round trips |
| All services' errors, typical; slowest 1%; that from empty caches | 59; 291; 1,933 ms | 10 ms | The same, and a millisecond for each of two merges of results |
| Rebuild of a machine's three replicas, 2.5 GB | 10; 18; 22 s | 12 s | Its link |

| Share of a machine's time, with queries | Storage | Gateway | etcd's leader |
|---|--:|--:|--:|
| Computing, in our processes | 7; 11; 16% | 11; 14; 14% | 21% |
| Sending and receiving in the kernel and the tunnel, and other system work | 10% | 24% | 16% |
| Idle with disk I/O pending | 1; 1; 2% | 0% | 3% |
| Taken by other tenants of the host | 5; 15; 39% | 9; 24; 33% | up to 12% |
| Idle | 78% | 56% | about 55% |

| A typical insert of 1,024 ms waits for | ms |
|---|--:|
| The last of its 30 shards to seal, since each node has its own phase; and the gateway's flush | about 950 |
| Building the part | 15; 20; 28 |
| Staging it on two machines | 29; 37; 46 |
| The append, of which up to 15 ms are spent waiting to share a request | 28; 29; 32 |
| The confirmation | 5; 7; 9 |

One generator had only the busiest service, so that each of its batches went to one shard. Its median was 598 ms.

| Cores, without; with queries | Gateways | Storage nodes |
|---|--:|--:|
| Event loops (at the gateways they also decode) | 2.60; 3.37 | 2.26; 4.99 |
| Seals | | 1.00; 1.02 |
| First merges | | 1.19; 1.08 |
| Decoding on workers; files and transfers | 0.33; 0.44 | 0.43; 0.59 |
| Query workers | 0; 0.21 | 0; 5.56 |
| etcd | | 0.7; 0.7 |

| Phase | Longest acknowledgement at each generator, s | Why the last were last |
|---|--:|---|
| Ingest alone, 325 s | 1.9; 2.2; 4.3 | Not traced. One gateway sent its clients away in this phase. |
| With queries, 100 s | 1.8; 3.2; 6.8 | A slower machine: other tenants took 1.7 of the last generator's 3 cores, and it sent up to 0.9 s late. |
| A storage machine's power cut | 1.7; 1.7; 1.8 | Waiting for the standby to take over |
| Its freeze | 1.9; 2.2; 2.3 | The same, after the timeout |
| A gateway's freeze | 12.0; 12.8; 13.0 | Waiting for credit: they begin in the second in which the gateway resumes, and all generators have them. |
| A power cut of the coordinator that led at the start | 2.5; 2.7; 3.5 | The election. Two gateways sent their clients away in the same seconds. |
| A destroyed machine | 1.9; 1.9; 1.9 | Waiting for the standby |
| 4M lines/s | 6.4; 14.0; 24.8 | More work: the gateways received 188 MB/s each, 90% of their links, and six times one sent its clients to the others. |

### What follows from it

- **The machines mostly wait, so the latencies are a matter of coordination.** An insert waits for staggered seals, a returning client for credit, and a query for the one machine that its host has descheduled.
  At the nine generators with the least stolen time, newest-N's p99 was still 102 to 174 ms, against 51 ms on a quieter day.
- **The CPU of queries is 37% messages.** A shard request costs 0.59 ms on the storage nodes' event loops with its freshness probe, 0.17 ms on the gateway's, and 1.2 ms on the workers.
- **The CPU of ingest is 57% event loops,** which parse 0.93 GB/s and pass 1.06 GB/s between the nodes.

## After it (`aa19d57e`)

One run, with temporary replicas, shared row batches, rollups and LZ4 between sites. It lasted 930 s, and each site was a run of 20 machines. All 1.94 billion lines were stored once, and of 284,693 queries none failed or was wrong.

**These machines were not the first run's, so the two columns do not compare the code.** Some processors were of an older kind, other tenants took more time, and seals, whose code barely changed, took 1.27 times the CPU.
On one machine, alternately, this code took about 3% more CPU than release 0.3.0 without sites.

| | Before | After | After, divided by 1.27 | Limit |
|---|--:|--:|--:|--:|
| Cores for ingest | 8.6 | 11.9 | 9.4 | 2.3 |
| Of those, event loops and compression | 4.9 | 6.8 | 5.4 | |
| First merges, now with rollups | 1.19 | 1.96 | 1.54 | |
| Further cores for the queries | 9.4 | 11.7 | 9.2 | 1.0 |
| Of those, the storage nodes' workers | 5.6 | 7.6 | 6.0 | |
| Thousand lines per CPU-second, without; with queries | 233; 111 | 168; 85 | 213; 108 | 860; 600 |
| MB/s from the gateways to the writers | 684 | 272 | | |
| Acknowledgement, typical; slowest 1%, ms | 1,024; 1,278 | 1,065; 1,425 | | 480; 930 |
| Newest-N, ms | 18; 205 | 24; 234 | | 8 |
| All services' errors, and their slowest 1% from empty caches, ms | 59; 291; 1,933 | 81; 533; 2,720 | | 10 |

| Share of a machine's time, with queries | Storage | Gateway |
|---|--:|--:|
| Computing, in our processes | 9; 12; 17% | 15; 16; 19% |
| Sending and receiving, and other system work | 9% | 21% |
| Idle with disk I/O pending | 1; 2; 3% | 0% |
| Taken by other tenants | 8; 34; 58% | 5; 22; 37% |
| Idle | 74% | 61% |

| Phase | Longest acknowledgement at each generator, s | Why the last were last |
|---|--:|---|
| Ingest alone | 2.2; 3.7; 5.5 | Not traced. Generators sent up to 1.4 s late, and other tenants took up to 1.7 of their 3 cores. |
| With queries | 2.1; 2.3; 2.4 | The same, with lags of up to 0.7 s |
| A storage machine's power cut | 2.9; 3.4; 3.5 | Not traced. In the same seconds, 467 inserts left a gateway that did not answer. |
| A gateway's freeze | 2.3; 2.4; 2.8 | The wait for credit is gone. |
| The power cut of etcd's leader | 1.9; 4.7; 4.9 | Waiting for the election; the last two were not traced. |
| The power cut of a site of 20 machines | 2.7; 2.8; 2.8 | Waiting for the standbys. All 60 shards had a temporary replica within 15 s. |
| A further machine, 40 s later | 2.2; 2.6; 2.7 | The same. No shard stopped. |
| The site's return | 2.3; 2.4; 7.6 | Not traced; one generator sent up to 1.8 s late. The moves back took 8 s for half of the shards, 17 s for 85%, and 36 s until the cluster was healthy. |
| 4M lines/s | 26.8; 31.3; 33.9 | More work, and **worse than before**: the gateways' links were 90% full, tasks waited for a processor 54% of the time, and compression took 3.4 cores. 3.7M lines/s were acknowledged. |

### What stands in the way

- **Rollups did not make the steady mix cheaper.** They cover merged parts, and a shard request's time goes to up to 48 unmerged parts and to the edges of its window. Errors of all services still took seconds from
  empty caches and after each failover, with only six to twelve minutes of lines. Both have since been profiled: see [steady-mix.md](steady-mix.md) and [stored-rollups.md](stored-rollups.md#second-round).
- **A shard request's messages cost 0.66 ms on the storage nodes' event loops.** On one host with 100 shards a node, an id lookup cost 0.35 ms a shard: about a third for one id page of each unmerged part, a quarter
  for waking threads, and the rest in a flat profile of the request and its freshness probe. A request for each node would not help here, where a node has one replica. A read lease would remove the probe, but
  every acknowledgement would then wait for the lease's holder. Neither was built. With 2,400 shards on six nodes, ten id lookups a second still saturate the event loops, before and after:
  probes time out and fall back to the store, and now temporary replicas start as well.
- **Inserts still wait for the last of 30 staggered seals.** Aligned phases were not tried on these machines.
- **Compression moves the gateways' limit from their sending links to their processors,** which the tunnel already fills. It should yield when a gateway is short of CPU.

## After the cheaper queries, the delayed wake-ups and the compiler's profile

One run of a fifth of the shards and of the lines, with 200 queries a second. [The main job's journal](main-job.md#release-040-on-a-sixth-of-the-size) has its method, and release 0.3.0 on the same machines.
The limits are those of the first table, scaled to 400,000 lines and 705 shard requests a second.

| | Measured | Limit |
|---|--:|--:|
| Cores for ingest | 2.6 | 0.47 |
| Further cores for the queries | 1.5 | 0.14 |
| Acknowledgement, typical; slowest 1%, ms | 967; 1,344 | 480; 930 |
| Newest-N, ms | 22; 266 | 8 |
| All services' errors, ms | 37; 287 | 10 |

| Cores, without; with queries | Gateways | Storage nodes |
|---|--:|--:|
| Event loops | 0.73; 0.88 | 0.49; 0.89 |
| Compression and sockets on workers | 0.18; 0.21 | |
| Decoding on workers; files and transfers | 0.13; 0.15 | 0.11; 0.16 |
| Seals | | 0.27; 0.29 |
| First merges | | 0.25; 0.37 |
| Query workers | 0; 0.04 | 0.02; 0.88 |
| etcd | | 0.2; 0.2 |

| Share of a machine's time, with queries: the median; the last | Storage | Gateway |
|---|--:|--:|
| Computing, in our processes | 7; 10% | 13; 18% |
| Sending and receiving, and other system work | 7% | 16% |
| Idle with disk I/O pending | 1; 2% | 0% |
| Taken by other tenants | 10; 26% | 13; 32% |
| Idle | 77% | 46% |

A typical insert waits 23 ms for its part to be built, 28 ms for the staging, 30 ms for the append and 7 ms for the confirmation, and the rest for the last shard's seal.

### What stands in the way

- **The event loops are 43% of the CPU time, and an idle one pays for each wake-up.** The same shard request costs a storage node's loop 0.57 ms here, and less than 0.16 ms on a host where 200 shards share a loop.
- **A query of all shards still costs by shard.** With 200 shards a node, the loops' time is about a quarter each for the gateway's attempt, the replica's coroutines and the freshness probe, and most of it is cache misses in each shard's own state.
  [Fewer wake-ups and cheaper waits](wake-ups.md) and an id filter in memory were tried. One request for each node, with one probe for each pair of nodes, was not built. By that profile it would save about half, and nothing where a node has one replica.
- **The tails follow the gateway with the most stolen time.** Its event loop fell up to 0.4 s behind.

## A full hour of release 0.4.0

One run of `c450b368` at the full size, on Zen 4 machines. [docs/scale.md](../docs/scale.md) has the method and the latencies. Unlike in the tables above, the queries cover a full hour. The limits are those of the first table.

| | Measured | Limit |
|---|--:|--:|
| Cores for ingest | 13.2 | 2.3 |
| Further cores for the queries, from empty caches; after 90 s | 17.9; 14.7 | 1.0 |
| Acknowledgement, typical; slowest 1%, ms | 1,065; 1,393 | 480; 930 |
| Newest-N, ms | 25; 113 | 8 |
| All services' errors, and their slowest 1% from empty caches, ms | 78; 213; 2,130 | 10 |
| Rebuild of a machine's three replicas, 14 GB, s | 62; 80; 132 | 67 |

| Cores, without; with queries | Gateways | Storage nodes |
|---|--:|--:|
| Event loops | 3.46; 4.02 | 3.1; 5.99 |
| Compression, sockets and decoding on workers | 0.77; 1.07 | |
| Files and transfers | | 0.70; 0.95 |
| Seals | | 1.45; 1.69 |
| First merges; second merges | | 1.98; 1.95 and 0.86; 0.79 |
| Query workers | 0; 0.31 | 0; 9.82 |
| etcd | | 0.87; 0.81 |

| Share of a machine's time, with queries | Storage | Gateway |
|---|--:|--:|
| Computing, in our processes | 12; 15; 25% | 11; 13; 15% |
| Sending and receiving, and other system work, at the median | 9% | 18% |
| Taken by other tenants | 10; 26; 45% | 12; 19; 27% |
| Idle, at the median | 69% | 60% |

A typical insert waits 23 ms for its part to be built, 26 ms for the staging, 36 ms for the append and 5 ms for the confirmation, and the rest for the last shard's seal.

One storage machine and one gateway were also profiled, for 30 to 40 s each.

| Profile | Largest shares |
|---|---|
| A storage machine's event loops, without queries | 52% in the kernel, of which `epoll_wait` is 22 points; copies 8%; LZ4 5% |
| Its workers | Merges 47%, of which rollups are a quarter; seals 22% |
| Its query workers, two minutes after the queries began | Reading files 35%; id indexes 22%; zstd 15%. These shares overlap. |
| A gateway, without queries | LZ4 21%; JSON 15%; copies 9%; gathering rows 6%; the kernel 21% |

### What stands in the way

- **An hour of lines makes the queries cost more than the short runs showed.** A shard request takes 2.1 ms on the workers, against 1.2 ms with minutes of lines on other machines, and about 0.6 ms on the event loop as before.
  The one-host benchmark holds two minutes of lines, so none of its gains in the workers addresses that. A third of the workers' time is in `pread`, and over a fifth in the id indexes.
- **110,000 lines per CPU-second would allow 18.2 cores in all, and ingest alone takes 13.2.** The queries would have to cost a third of what they do.
- **The machines are idle for two thirds of the time, and the tails follow the time that other tenants take.** Hedging hides one slow replica, but not a slow gateway or generator.

## Release 0.5.0 on a quarter of the size

`eb7f88b1` and 0.4.0 alternated on the [cluster of the seals' phases](seal-phases.md#on-separate-machines), three times each, for 116 s. Queries began at second 30, and one of the three gateways was killed at second 92.
This build of 0.5.0 used no huge pages, which [cost it about 4%](allocator.md#huge-pages-on-separate-machines-and-on-one-host), and fetched merge results in chunks of 2 MiB. **The full size was not run.** No line was lost or duplicated, no answer was wrong, and no query failed.

Other tenants took 2 to 4.7 of the gateways' 12 cores. One generator sent 0.8 to 11 s late in every run, so the latencies are those of the other two. The limits are those of the first table, divided by four.

| | 0.4.0 | 0.5.0 | Limit |
|---|--:|--:|--:|
| Cores of the nodes, seconds 8 to 30, without queries | 2.76, 2.51, 2.48 | 2.46, 2.23, 2.36 | 0.58 |
| Seconds 40 to 90, with queries and merges | 4.39, 4.26, 4.12 | 4.24, 3.98, 4.09 | 0.83 |
| Acknowledgement p50 there, ms | 974 to 1,032 | 802 to 966 | 480 |
| p99 | 1,196 to 1,392 | 1,245 to 2,097 | 930 |
| Maximum in the first 20 s | 1,583 to 2,264 | 1,355 to 2,141 | |
| Maximum after the gateway's death | 1,284 to 2,162 | 1,271 to 1,856, and once 4,142 | |
| Newest-N p50; p99 | 19 to 44; 91 to 315 | 25 to 36; 124 to 243 | 8 |
| A ping from a gateway to a storage machine, p50; p99 | 4 to 9; 30 to 101 | 4 to 7; 53 to 83 | |

| Cores, median run, without; with queries | 0.4.0 | 0.5.0 |
|---|--:|--:|
| Gateways' event loops | 0.76; 0.91 | 0.69; 0.83 |
| Gateways' decoding, sockets and compression on workers | 0.33; 0.29 | 0.27; 0.31 |
| Storage nodes' event loops | 0.57; 1.18 | 0.51; 1.11 |
| Files and transfers | 0.13; 0.17 | 0.11; 0.20 |
| Seals | 0.34; 0.34 | 0.34; 0.36 |
| First merges | 0.19; 0.53 | 0.22; 0.51 |
| Storage nodes' query workers, which also serve the status | 0.17; 0.73 | 0.13; 0.73 |

The 2,097 ms came with a lag of 1.1 s at that generator. The 4.1 s lasted three seconds at both generators, without a line in any node's log, and was not traced.

These runs hold a minute of lines. For an hour's, `measure_shard_mix.py` ran both releases side by side on a busy host, three times for 30 s. A request took the workers 1.33, 1.29 and 1.25 ms, against 2.35, 1.72 and 1.63 ms, and half as many reads.

### What each change gained

The figures are from each page's own runs, mostly on a busy host. The last column scales them to the full size, and is an estimate.

| Change | By itself | Cores |
|---|---|--:|
| [A faster codec between sites, and fewer copies](row-compression.md) | 470 ns a line | 0.9 |
| [Fewer wake-ups](node-wake-ups.md), and [polls in slots](etcd-cpu.md) | A follower wakes 15 times a second instead of 28; etcd takes a quarter less | 1.0 |
| [One id segment a part, and the late lease](id-lookups.md) | An absent id takes 0.27 ms instead of 0.62 | 1.3 |
| [Cached fragments for word searches](word-searches.md) | All services: 113 to 30 ms; one service: 8.5 to 2.2 ms | 2.2 |
| [Summaries of parts](part-summaries.md) | A new count of all services: 18.5 to 6.4 ms | None in this mix |
| [Percentiles](one-service-aggregations.md) | 5.7 to 4.1 ms | 0.2 |
| [Pairs of requests](request-pairing.md) | A fifth of the loops' time for queries. Removed. | |
| [Earlier hedges](query-hedging.md#short-pauses) | Newest-N p99 under pauses: 45 to 35 ms | |
| [Adjacent seal phases](seal-phases.md) | Acknowledgement p50: 970 to 750 ms | |

### What stands in the way

- **110,000 lines per CPU-second is out of reach of these changes.** The single gains add up to 5.6 of 27.9 cores, but the runs of the whole show less: a tenth of ingest, a quarter of the query workers, and little of the queries' loops.
  That predicts about 24 cores, or 83,000 lines per CPU-second.
- **A shard request's messages.** They cost the storage loops 0.57 ms before and after, half of it for the freshness probe. Every way that we found to share a probe either delays requests, or needs a clock.
- **Seals and merges, 4.3 cores, did not change.** Second merges decode what they could copy, and rollups are built from decoded rows again.
- **Newest-N and the first run of a service's aggregation decode whole granules for a few rows,** and a word in real logs is 81% zstd. Both need a new layout of granules.
- **The tails are the machines'.** A bare ping between them had a p99 of 14 to 115 ms, and a newest-N query makes three round trips in a row, of which the client's cannot be hedged. In the runs that had pings, its p99 was
  about two to four times theirs, and never within the 50 ms.
- **An acknowledgement waits for the slowest commit of all shards,** which added about 250 ms to the wait for the seal.

## Release 0.5.0 on one host

`eb7f88b1` and 0.4.0 alternated on 32 vCPUs of a Zen 3, with 9 nodes and 60 shards. That build left huge pages off, so it also ran with them, as the release does. Its first job was the machine's first.
The vCPUs waited 24, 11 and 931 s for the host in its three rounds, and 2, 5 and 410 s in those of 0.4.0. No run lost a line or gave a wrong answer.

| | Thousand lines per CPU-second | Acknowledgement p50, ms | p99 | Maximum | Newest-N p99 |
|---|---|---|---|---|---|
| 66 s with faults: 0.4.0 | 176, 183, 139 | 956, 952, 2,073 | 1,249, 1,083, 4,325 | 2,052, 2,037, 8,709 | 60, 49, 164 |
| 0.5.0 | 163, 166, 158 | 732, 730, 782 | 1,208, 1,147, 5,333 | 2,248, 2,268, 6,020 | 65, 75, 217 |
| 0.5.0 without huge pages | 114, 160, 155 | 1,019, 752, 750 | 2,175, 1,288, 1,165 | 2,861, 2,097, 2,001 | 270, 91, 77 |
| 30 s of new queries: 0.4.0 | 121, 121, 116 | 978, 994, 1,061 | 1,995, 1,415, 3,392 | 2,184, 1,599, 3,713 | 166, 107, 81 |
| 0.5.0 without huge pages | 153, 137, 93 | 728, 730, 18,088 | 1,202, 1,184, 19,956 | 1,862, 1,344, 20,311 | 141, 128, 1,354 |

In the last of those runs, 103 queries failed. Their errors were not kept.

**The main job is 0.92 times as efficient as 0.4.0 there, against a target of 1.25, and new queries 1.2 times, against 1.5.** The changes aim at an hour of lines, at traffic between sites, and at nodes with one replica, and this job has none of the three.

Clusters of 3 nodes and 9 shards, side by side for one run of 50 s, gave 173,000 for 0.4.0, 165,000 for `8788ccc4`, and 171,000 after the work on speed. So the correctness fixes cost about 5%, and this work won most of that back. In their
profiles, first merges have taken 18% longer since those fixes, which was not traced. The rest of the loss at 60 shards matches the 4% that [adjacent seals](seal-phases.md#on-one-host) cost on shared cores, and they also lengthen newest-N's tail there.
They stay because the main job is measured on separate machines, where neither cost showed. If the full size shows no shorter acknowledgements, or a longer p99, `select_seal_phases` should return the staggered phases again.
