# Runs at scale before release 0.2.0

These were the manual's figures until release 0.4.0 was measured. "This release" below is the commit that each section names. [main-job.md](main-job.md) has the causes of the misses.

## Hardware and method

The machines are AMD EPYC virtual machines with 3 or 4 vCPUs (coordinators 1 to 4; storage machines 2 in the 200 s run of 60 shards), 4 GiB for each, and ext4. Every link uses TLS. Their traffic passes
through a user-space tunnel: a round trip takes about 2 ms, a machine receives at most about 210 MB/s, and the tunnel and kernel use
more CPU than Wintrail itself. Other tenants steal up to half of a machine at times. A request waits for the slowest of its shards,
so tail latencies are those of the worst machine.

The load is the [incident mix](../docs/benchmark.md#queries) of `wintrail-bench`, from ten further machines: 464 B lines, 30,000 services and
4,000 agents. It checks every answer, and audits every line at the end. CPU is that of all Wintrail and etcd processes. A figure is
from one run unless it lists several, and **misses are bold**.

## An hour of ingest, then queries and faults

60 shards on 180 nodes, three to a machine, with 12 gateway-only machines and three coordinator machines. The load is 2M lines/s for an
hour, and then 500 last-hour queries a second on top, from empty query caches. The first 47 minutes ran on commit `4d047b8`. All nodes
were then restarted at once, on `156d725`, which delayed acknowledgements by up to 34 s.

Of 8.46 billion lines none was lost or duplicated, and none of 315,416 answers was wrong. A line took 29.6 bytes per copy, in a stable
47 parts per shard.

| Phase | Acknowledgement p99 | Maximum | Newest-N p99 | One service, p99 of the worst kind | All services, likewise | Failed queries |
|---|---|---|---|---|---|---|
| Limit | 1.2 s without faults | 2.5 s | 50 ms | 1 s | 1 s | 0 |
| The first 47 minutes | 1.18 s | **9.1 s** | | | | |
| The last 12 minutes without queries | 1.20 s | 2.27 s | | | | |
| The first 90 s of queries | 1.20 s | 1.35 s | **57 ms** | **6.9 s** | **10 s** | **1** |
| The next minute | 1.18 s | 1.41 s | **51 ms** | 115 ms | 763 ms | 0 |
| A power cut | 1.18 s | 1.38 s | **51 ms** | 184 ms | **3.7 s** | 0 |
| A freeze | 1.21 s | 1.81 s | 49 ms | 122 ms | **3.6 s** | 0 |
| A partition | 1.20 s | 1.34 s | **53 ms** | **1.9 s** | **8.3 s** | 0 |
| 48 busy processes on a machine | 1.18 s | 1.42 s | **54 ms** | 116 ms | 753 ms | 0 |
| The etcd leader's power cut | 1.21 s | 1.56 s | **54 ms** | 116 ms | 550 ms | 0 |
| A machine destroyed and replaced | 6.7 s | **19.7 s** | **240 ms** | 418 ms | **4.7 s** | 0 |

| | Without queries | With queries, after their first 90 s |
|---|---|---|
| Lines and MB per CPU-second | 166,000; 77 | 68,000; 32 |
| Cores, of which etcd | 12.1, 0.8 | 29.4, 0.9 |

- **A replica that rebuilds as its shard's writer stalled both peers** in this run, because it asked for an hour of batch keys in one message. Inserts took
  up to 19.7 s during the first minute of the rebuild, and up to 16 s after the machine was destroyed. It now loads the keys in pages;
  [that fix](bugs/bug-batch-keys-in-one-reply.md) has run only on one host.
- **A replica's first run of a query reads the whole hour.** That sets the tails of the first 90 s, and probably those after each failover.
- **A gateway that is short of CPU delays its own clients.** Other tenants took up to 1.3 of one gateway's 3 cores during the 9.1 s.
- The slowest kind over all services is the search for a new word in all 7 billion lines, with a median of 0.44 s.
- Each outage lasted 15 s, and the busy processes 25 s. The replacement rebuilt its three replicas in 78 to 124 s, at a `--send-bandwidth` of 50 MB.
- The first power cut dropped the unsynced writes of one of the machine's three nodes. The others, and etcd, were only killed.

![Throughput and latency from a minute before the first query on](floor-faults-0.2.0.svg)

The faults begin at 213, 258, 303, 348, 398 and 443 s.

## A query flood

The same cluster, with its hour of lines and warm caches, under 2M lines/s and 100 newest-N queries a second. Five other machines add
the incident mix; they give up a query after 5 s, and reconnect.

| Added queries a second | Lines/s | Acknowledgement p99 | Maximum | The 100 queries: p99 | Failed |
|--:|--:|---|---|---|---|
| 2,000, for 30 s | 2.00M | 1.20 s | 1.40 s | 78 ms | 0 |
| 20,000, for 50 s | 1.98M | 4.3 s | **27 s** | **4.0 s** | **1,576 of about 5,000** |
| None, from 10 s later | 2.00M | 1.21 s | 1.37 s | 59 ms | 0 |

The flood saturates the gateways' machines, half of it in their network processing. Gateways of their own for queries avoid that.

## Against release 0.1.0

This release (`9f7a4da` twice, then `156d725`) and 0.1.0 (`bf096ee`), alternately, for five minutes each. 180 nodes share 36 machines, of
which 18 take clients. The load is 2M lines/s and 100 queries a second, without percentiles, which 0.1.0 lacks.

| | This release | 0.1.0 |
|---|---|---|
| Cores | 12.9, 13.2, 13.1 | 30.4, 28.8, 27.7 |
| Thousand lines per CPU-second | 156, 152, 153 | 66, 69, 72 |
| Ratio; the target is 3 | **2.4, 2.2, 2.1** | |
| Failed queries of about 30,000 | 0, 0, 0 | 113, 84, 117 |

Each audit of this release found every line once. Those of 0.1.0 were cut short.

## A burst

Commit `156d725`, on the same 36 machines, of which 24 take clients. 2M lines/s of 250 B rise to 8M for 30 s: all services send 2.5 times as
much, and one more sends 3M lines/s alone. It widened to 44 shards within two seconds.

| | Acknowledged | p99 | Maximum | Refusals |
|---|---|---|---|---|
| The one service | 3.0M lines/s | 0.90 s | 6.9 s | 0 |
| The others | All | 1.18 s | **6.0 s** | 0 |

For about three seconds, some pairs of machines could not reach each other. At nine of the ten generators the maximum was 2.0 s.

Give the coordinators machines of their own. Every shard depends on the etcd leader, so a burst that saturates its machine slows all
services until the leadership has moved.

## Power cuts on all machines

Commit `156d725`, on the same 39 machines. The power of all of them was cut four times, which dropped unsynced writes, and the processes
started 3 s later. The cluster returned unaided each time. The [independent checker](../docs/internals/promises.md#running-the-check) found no violation
in 9,452 inserts of 2.6 million lines and 3,656 reads.

## 20 million lines a second

Commit `3180e07`. 600 shards on 400 nodes, four to a machine, with 70 gateways, three coordinators and 52 generators. The load is 20M lines/s
and 1,000 queries a second for ten minutes, with one machine's power cut. To fit the links, the lines are the 325 B `request` shape, and the
services' Zipf exponent is 0.7.

Of 12.7 billion lines none was lost or duplicated, and of 600,109 queries none failed or was wrong.

| Phase | Acknowledgement p99 | Maximum | Newest-N p99 | One service, p99 of the worst kind | All services, likewise |
|---|---|---|---|---|---|
| The ten minutes | **1.72 s** | **5.2 s** | **121 ms** | 307 ms | **3.6 s** |
| From 80 s on, with the power cut | **1.54 s** | 2.35 s | **119 ms** | 303 ms | **3.6 s** |

| Thousand lines per CPU-second | Without queries | With queries |
|---|---|---|
| This cluster; the first figure is of 17 s | 250 | 133 |
| 60 shards on 180 nodes at 2M lines/s and 500 queries a second, with the same build and lines, for 200 s | 219 | 130 |

The longest acknowledgements came from needless moves of etcd's leadership, as did one of 17.6 s when the rate first rose.
[The journal](peak-load.md) has the causes and the later changes.
