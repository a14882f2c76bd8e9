# Runs on separate machines, up to release 0.1.0

These figures were in the manual of 0.1.0. The machines had 4 vCPUs, the lines 250 B, and the queries filtered only by service, level, text
and id. Each is from one run, and misses are bold. "The floor" was measured on `0b9ae1e`. [main-job.md](main-job.md) has the later runs.

## The floor

180 nodes with 60 shards, six to a machine on 30 machines, three of which also run a coordinator. `--send-bandwidth` is
15 MB, to suit the links. The load is 2M lines/s for 17 minutes, and then 500 last-hour queries a second on top, from cold
caches at full rate. **Of 3.1 billion lines none was lost or duplicated, and none of 274,000 answers was wrong, but the
latency limits were missed, and 45 queries failed.** A line took 20.0 bytes per copy, in a stable 47 parts per shard.

| Phase | Acknowledgement p99 | Maximum | Newest-N p99 | One service p99 | Cross-service p99 | Failed queries |
|---|---|---|---|---|---|---|
| Limit | 1.2 s without faults | 2.5 s | 50 ms | 1 s | 1 s | 0 |
| 17 minutes without queries | **1.23 s** | 1.66 s | | | | |
| The first 30 s of queries | **1.31 s** | 1.51 s | **117 ms** | **2.05 s** | **1.77 s** | 0 |
| The next 170 s | **1.33 s** | 1.69 s | **80 ms** | 154 ms | 434 ms | 0 |
| A power cut | 1.85 s | **3.67 s** | **195 ms** | 868 ms | **1.87 s** | **1** |
| A freeze | 1.39 s | 1.87 s | **128 ms** | 209 ms | 647 ms | 0 |
| A partition | 1.41 s | 2.45 s | **103 ms** | 479 ms | 778 ms | **1** |
| The etcd leader's power cut | 1.77 s | 2.28 s | **103 ms** | 240 ms | 688 ms | 0 |
| A machine destroyed and replaced | 1.51 s | **4.15 s** | **115 ms** | 426 ms | **1.31 s** | **8** |
| The leader's power cut during a rebuild | 1.88 s | **2.55 s** | **133 ms** | 487 ms | **1.10 s** | 0 |
| The 27 s after that machine restarted | 6.49 s | **11.9 s** | **393 ms** | 696 ms | **1.79 s** | **35** |

| | Without queries | With queries |
|---|---|---|
| Lines and MB per CPU-second | 146,000; 36 | 82,000; 21 |
| Cores, of which etcd | 13.7, 0.73 | 24.3, 0.75 |

- Each outage but the destruction lasted 12 s. The cluster was healthy 2 to 6 s after it ended. The new machine rebuilt 7 GB
  in 70 s. Requests whose own gateway failed took up to 4.1 s, and 10.5 s in the last row.
- **A slow machine sets the tail.** One machine needed 1.6 times the median's CPU. In the last row it had become the etcd
  leader and was saturated, so every shard's appends were slow. That had not ended when the load stopped. Nothing moves the
  leadership off a slow machine, so give the coordinators machines of their own.
- **A replica that takes over as the writer first reads the deduplication keys of up to an hour.** That very likely caused
  the power cut's 3.67 s.
- A node that is short of CPU refuses queries with 503 `overloaded`; 44 of the 45 failures were such refusals. They happen
  when a failover sends a shard's queries to a replica with cold caches.
- Each of the leader's power cuts caused one election, of about 0.5 s. There was no other election in 30 minutes.
- A power cut dropped the unsynced writes of the coordinator and one of the six nodes; the other five were only killed.
  The leaders' machines were also partitioned, so that no connection was reset.
- The checker covered the queries and all faults. It found no wrong answer and no missing line, and all 7,602 reads of its
  audit were answered. **Its verdict on P3 is a failure, because the last shard converged after 94 s.** The check began
  during the last rebuild, which P3 does not limit: the five shards with a rebuilding replica took 28 to 94 s, and the other
  55 at most 1 s.

**Only an earlier build has run the full hour.** It acknowledged with a p99 of 1.18 s and a maximum of 2.29 s, and lost or
duplicated none of 8.1 billion lines. Its queries, on an hour of cold data, stalled inserts for up to 25 s. The run above has
17 minutes of data, so it does not show that the query throttles prevent this.

## The design target

An earlier build. 400 nodes with 600 shards in groups of 24, on 100 machines, with the coordinators on three more. No queries.

| Lines per second | 2M | 6M | 20M | Limit |
|---|---|---|---|---|
| Measured for | 96 s | 96 s | 630 s | |
| Lines per CPU-second | 74,000 | 157,000 | 261,000 | Falls by at most 20% |
| Cores, of which etcd | 27, 2.2 | 38, 2.3 | 77, 3.0 | |
| Acknowledgement p50 | 1.07 s | 1.10 s | 1.14 s | |
| p99 | 1.13 s | 1.20 s | **1.84 s** | 1.2 s |
| Maximum | 1.43 s | **2.53 s** | **8.95 s** | 2.5 s |
| Lines lost or duplicated | 0 | 0 | 0 | 0 |

- The cost is about 22 cores for running 600 busy shards, plus 2.8 cores per million lines a second.
- At 20M, 12.6 billion lines took 19.8 bytes each per copy, in a stable 29 parts per shard. The checker passed on two
  minutes of the run.
- The worst latencies came 48 s after the start, when all shards merged at once. After the second minute the p99 was
  1.59 s and the maximum 5.0 s. Shards now [take turns](merge-policy.md#taking-turns), which on ten machines with
  this load each cut the peak of disk writes from 1,544 to 384 MB/s.
- **With 1,000 queries a second on top, from cold caches, this cluster collapsed**: it acknowledged about 1% of the load,
  and refused the rest or timed out, until the clients stopped. That run was not audited.

### etcd

| At 20M lines/s | Measured | Capacity |
|---|---|---|
| Requests; raft proposals | 940 and 530 a second | |
| Cores of the leader; of the followers | 1.45; 0.7 and 0.9 | 4 each |
| Mean fsync | 0.4 to 0.7 ms, 400 a second | |
| Database | 160 MB, with about 800 of each shard's 1,000 retained entries | |
| Memory of a member | 860 MB | |

The load follows the number of shards and nodes, not the lines. By CPU, the leader has room for about twice this cluster;
that is extrapolated.

## A burst

2M lines/s rise to 8M for 30 s: all services send 2.5 times as much, and one more sends 3M lines/s alone.

| | 400 nodes on 100 machines, earlier build | The floor's 30 machines, coordinators on three more, `0da3874` |
|---|---|---|
| The one service | All 90M lines stored without a refusal; p99 1.19 s | 68M lines stored within 44 s, after 11,658 refusals with 503; p99 35 s |
| Other services, p99 and maximum | **1.36 s** (**1.25 s** before the burst), 1.82 s | **4.3 s, 12.7 s** (a p99 of 1.2 s before the burst) |
| Their rate | 5M lines/s | 5M lines/s; 128 refusals for 437,000 batches, and none given up |
| Lines lost or duplicated | 0 | 0 |

On the floor the other services keep their rate, but **not their latency limit**; it includes up to 2.7 s in their generators. The
storm's generators fell behind, and offered 68M of 90M lines. A node used at most 233 MB in the large cluster.

**Give the coordinators machines of their own.** With `0b9ae1e`, and the etcd leader on a slow machine that the burst
saturated, the floor's other services got 2.1M of 5M lines/s, waited up to 60 s, and gave up 11,000 lines. A node then used at
most 455 MB.

## Power cuts, sites and repairs

An earlier build. 12 nodes with 12 shards on six machines of 2 vCPUs, at 200,000 lines and 50 queries a second. The machines are in three
sites, 2 ms apart each way with 0.5% loss, and each shard has one replica in each site. They were installed from the
`.deb` by [deployment.md](../docs/deployment.md), without systemd. In every run no line was lost or duplicated, no answer was wrong,
and the checker passed.

| Fault | Result |
|---|---|
| The power of all machines is cut five times, and unsynced writes are dropped. The processes start 3 s later. | The cluster returns unaided. Acknowledgements pause for 4 to 9 s, including those 3 s. |
| Each site in turn is lost for 15 s: two by a partition, one by a power cut | No query fails. Acknowledgements take at most 2.37 s, or 4.1 s if the client's own gateway was lost. |
| Each machine in turn is restarted; a node is drained; a machine is destroyed (`--repair-after 60s`) | No query fails, and 109 of 82,000 inserts are retried at another gateway. Acknowledgements take at most 1.60 s, or 2.7 s through the destroyed gateways. The drain takes 6 s. The lost replicas are rebuilt 83 s after the loss, with no operator action. |
| Missing, foreign or insufficient credentials, on all 30 ports | All 564 checks of `check_credentials.py` pass. |

## On one host

`faults.py run floor` and `many-nodes` group the nodes into 30 machines, delay peer and store packets by 1 ms each way, and
drop 0.5%. They kill three machines in turn for 8 s, first the etcd leader's. The host is a shared 32-vCPU VM that ran other
work; there is no TLS, and the data is on tmpfs, because one disk cannot take the fsyncs of 30 machines.

| Nodes, shards | Offered and acknowledged lines/s | Acknowledgement p50, maximum | Lost, duplicated, failed queries | Checker |
|---|---|---|---|---|
| 180, 60 (`0b9ae1e`) | 2M, 2M | 1.05 s, 1.97 s | 0 | Passed |
| 600, 600 (`0da3874`) | 50,000, 50,000 | 1.02 s, 1.59 s | 0 | Passed |

`many-nodes` needs more than eight cores. On eight, commit `54335fb` **acknowledged nothing from the first kill until the load
stopped**, and then converged and passed the checker.
