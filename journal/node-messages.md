# One message for each node and flush

## Problem

Pieces shared a call only when a gateway had 16 outstanding for a shard. With 180 gateways that never happened, so 2M lines/s took
40,000 calls a second, and 17.0 cores against 11.0 with 15 gateways.

## Design

A gateway sends one message for all of a node's shards, and gets one reply; slow pieces follow in another. A piece would wait for
the seal anyway, so it waits at the gateway.

Messages still grow with gateways times writers, up to the number of pieces. The constant is the number of flushes for each seal.

| Flushes, in periods of 45 ms before the seal | Calls a second in the load simulator (`steady --scale 8`, with queries) | p99, maximum |
|---|--:|---|
| 1, 2, 4, 8 and 16 | 3,826 | 1.01 s, 1.05 s |
| 1, and one of 3 to 5 | 2,527 | 1.03 s, 1.17 s |

The first row also predates a fix of [early seals](early-seals.md#the-budget), which saves some of the calls.

- Five flushes made the cost of a wrong clock proportional to the error. A gateway now learns each writer's clock and the delay
  to it from the replies, in steps of at most half a period, so that a pause does not shift it.
- One flush was rejected, because a timer that is 25 ms late would cost every piece an interval.
- Gateways use three phases for the early flush, which carries 85% of the bytes, or they would all fill the writer's link at once.
- The cost: in a burst the early flush can miss the seal, and the p99 of `burst-and-storm` rose from 1.5 to 1.9 s. Such a piece now gets
  an early seal from the budget, which gave 1.8 s, and 2.0 s once the busy service spread over all writers. The large flushes also
  filled the links' queues. So while any writer is congested or late, a piece is held for at most four periods. That gave 1.6 s in two
  seeds of three, and a tenth of the conflicts, for 30% more calls. Two and six periods were about as good.
- No gain: faster polling for client credit, serving it oldest first, doubling it, and never handing over under overload.

## 600 shards

`steady --scale 20 --machines 100 --nodes 400 --shards 600 --shards-per-group 24 --gateways 100 --agents 40000 --queries 0` holds
20M lines/s with a p99 of 1.18 s, on 45 modeled cores, with five flushes. The scale hides the square, since a pair of nodes then
has few pieces. By arithmetic, the full load needs 100 x 400 x 2.2 = 88,000 calls a second instead of 220,000, or 4.4 cores instead of 11.
A relay between gateways and writers would remove the product, but sends every row through TLS once more. Fewer, larger gateways do
the same for nothing.

That run first showed no goodput at all. The model's store had taken each transaction, and each resend, as a request of its own.

## What grows with the cluster

[The last section](#the-cost-of-size-before-release-040) has the measurements. An idle node's CPU time and messages are constant, because idle connections
have no heartbeats. Three things still grow faster than the cluster:

| What | Why it stays |
|---|---|
| Connections and insert messages: gateways times nodes, so the square if every node takes clients | A mixed batch has lines for every shard. A relay would send each row through TLS again. A connection's end takes about 20 kB. |
| Bytes for a change of placement: each node reads the whole map | That is 28 MB at 600 nodes. A change of a service's group, which comes when the links are fullest, now [sends only itself](service-spread.md#groups-of-2-placed-by-load). |
| Key lookups after a change: gateways times the shards that lost services | They end after an hour. |

A node that has had one client keeps its connections to all writers for good. Closing them after a quiet hour was not built.

## The cost of size, before release 0.4.0

On one 32-vCPU host with a load average of 60 to 240, with TLS, and data on tmpfs. `tools/compare/measure_cluster_sizes.py nodes`, one run, with as many
shards as nodes:

| Nodes | 60 | 180 | 600 |
|---|--:|--:|--:|
| Cluster map, kB | 4.5 | 13.7 | 46.8 |
| Median node's peer connections, if a tenth of the nodes take clients | 19 | 32 | 105 |
| The same if all do | 118 | 358 | 1,198 |
| Idle node's memory in that case, MiB | 40 | 44 | 63 |
| Its share of a core | 0.10% | 0.10% | 0.11% |
| The coordinators' share of a core for each node | 0.37% | 0.25% | 0.31% |
| Its bytes a second to peers | 6 | 9 | 6 |

Connections grow with gateways times nodes, so give a large cluster dedicated gateways.

`measure_cluster_sizes.py quiet-query` repeats a quiet service's queries, which ask 2 shards at either size. CPU time in ms, as the median and range of seven alternating rounds:

| Shards | Newest 100 lines | Count by level |
|--:|---|---|
| 60 | 0.86 (0.77 to 1.04) | 1.48 (0.63 to 1.92) |
| 600 | 0.94 (0.82 to 1.05) | 1.33 (0.73 to 2.06) |

`measure_many_parts.py` compares a shard that has [the 4,447 parts of 30 days](thirty-days.md) with one that has the 47 of an hour. One run without TLS, on
a disk, with small parts:

| | An hour | 30 days |
|---|--:|--:|
| From a restart with an empty page cache to the first answer and acknowledgement | 0.33 s | 0.46 s |
| Live memory after that | 9.0 MiB | 16.1 MiB |
| CPU time of four cached last-hour queries | 0.37 to 0.57 ms | 1.05 to 1.18 times that |
