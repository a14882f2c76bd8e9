# One scheduler for a node's CPU

## Problem

Ten thread pools and four throttles that followed the event loop's lag decided who ran. Lag cannot tell overload from a stolen
CPU, and the throttle on handshakes shut out the insert clients that had timed out. On separate machines, heavy queries cut ingest
by 26%, with a p99 of 45 s, and cheap queries failed with the expensive ones.

## Decision

| Resource | Mechanism |
|---|---|
| Worker threads | `WorkScheduler`: three priorities, and fair queueing between tenants or client hosts |
| The order of query slices | `QueryQueue`: the cheapest first, by CPU time used or predicted from the query's shape |
| The event loop | `TurnQueue`: a busy loop starts four shard requests a turn |
| A machine that several nodes share | `CoreGate`; see [idle-cores.md](idle-cores.md), which also has the runs on separate machines |

The gains of the first three were not measured apart. Each step of the order of slices answered a failure, and each has a case in
`query_queue_test.cpp`:

| Order | Failure |
|---|---|
| By the CPU time used | In a large flood the first slices alone filled the cores, and cheap queries with cold caches starved. |
| Or by the shape's recent CPU time per answer | In a flood of cheap queries, new ones overtook those that had begun, so none finished. |
| And new requests wait while 32 cheap slices do | The flood's wasted first slices made its shape look expensive for a second. About 1,000 requests passed the limit and were refused after 2 to 3 s. |
| And a prediction is at most what one request has used | 200 scans of a new shape delayed another tenant, probably because each ran at the query priority until one proved expensive. |
| **The same, but only once the shape has an answer** | |

## Results

`measure_query_flood.py --cores 4 --history-lines 6000000 --query-rate 100 --scan-rate 50`: TLS, 12 nodes, cold caches, on a host with a
load average of 80. One run. All 1,000 scans timed out after 5 s and reconnected. Ingest kept its 50,000 lines/s, with a p99 of
1.08 s and a maximum of 1.27 s. None of the 2,016 ordinary queries failed; their medians were 13 to 25 ms, but their p99 0.5 to 0.7 s.

The load simulation's `query-flood`, at 180 nodes and 50,000 queries a second, first failed through gaps in the model:

| Model | Goodput | Longest acknowledgement |
|---|--:|--:|
| Without the gates and the loop's busy time, and with handshakes in the order of arrival | 0.69 | 11.1 s |
| With the gates and the busy time | 0.92 | 9.3 s |
| And handshakes shared between client hosts, newest first, as in the product | 1.00 | 1.14 s |

So the order of handshakes decides: an agent whose acknowledgement is late opens another connection. **Agents that share one source
address with the flood, behind a proxy that does not terminate TLS, lack that protection.** That case is not tested. The regression
test runs a fifth of the cluster at ten times its capacity. It passes without the `TurnQueue` too, which only unit tests cover.
