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
