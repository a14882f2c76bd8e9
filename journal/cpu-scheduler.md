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
| The event loop | At first `TurnQueue`, with which a busy loop started four shard requests a turn. Now [credits and a second epoll set](query-credits.md). |
| A machine that several nodes share | At first [`CoreGate`](idle-cores.md). Now divided weights; see below. |

The gains of the first three were not measured apart. Each step of the order of slices answered a failure, and each has a case in
`query_queue_test.cpp`:

| Order | Failure |
|---|---|
| By the CPU time used | In a large flood the first slices alone filled the cores, and cheap queries with cold caches starved. |
| Or by the shape's recent CPU time per answer | In a flood of cheap queries, new ones overtook those that had begun, so none finished. |
| And new requests wait while 32 cheap slices do | The flood's wasted first slices made its shape look expensive for a second. About 1,000 requests passed the limit and were refused after 2 to 3 s. |
| And a prediction is at most what one request has used | 200 scans of a new shape delayed another tenant, probably because each ran at the query priority until one proved expensive. |
| The same, but only once the shape has an answer | None, but it needed a queue in front of the scheduler. |
| **No limit on cheap slices. Within a known shape, requests that have begun rank before new ones** | |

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

## Removing the throttles

Two throttles, a retry timer and a hedge rule had grown beside the scheduler (`e1bdb62` removes them).

| Was | Why it existed | Now |
|---|---|---|
| `CoreGate`, which polled `/proc/loadavg`, with six constants | Six nodes' query threads together outweighed an event loop | A machine's nodes divide the weights: the nice value rises by 3 for two nodes, and by 8 for six. That leaves no core idle and needs no signal. It does nothing between control groups, where each node has a share of its own. |
| `TurnQueue` on replicas | Requests cost the event loop before their first slice | Nothing. A flood shares its freshness probes, so a waiting request costs little more than its refusal. The first slice has the start deadline. |
| `TurnQueue` on gateways | Fan-out costs the event loop | First a work class that the loop ran once a turn, which failed on separate machines. See [query-credits.md](query-credits.md). |
| A retry of later rounds every 500 ms | A response that has begun must not break off | They wait for the retry budget. |
| A hedge for a request that had had under a fifth of a core | The gate hid a saturated machine from the health score | A replica reports when all its queries together get that little, and `MachineHealth` lowers its rank. |

The old hedge also fired for requests that merely queued behind other scans. Ranks are equal on all nodes, so the three replicas of a
busy shard then ran the same cold scans in the same order. That follows from the code; its share of the cold start's cost was not measured.

In the load simulator's `query-flood`, the longest acknowledgement was 1.23 s before and 1.16 s after, and `bad-machines` did not change.
But the ordinary queries, which have the flood's shape and host there, needed 268 retries instead of 83.

## Time slices

Since Linux 6.12, a waking thread preempts one with a longer time slice. Three threads that wake about every 2 ms and work for 200 µs shared
two cores of a loaded host with four busy loops. Their delay in µs, one run each:

| Busy loops | Waking threads | Mean | p99 |
|---|---|--:|--:|
| Nice 12 | Default slice | 205 | 2,574 |
| Nice 12 | 500 µs | 145 | 1,537 |
| Nice 12, 20 ms | Default slice | 165 | 564 |
| Nice 12, 20 ms | 500 µs | 122 | 356 |
| Nice 5 | Default slice; 500 µs | 327; 243 | 5,976; 3,335 |
| Nice 0 | Default slice; 500 µs | 600; 405 | 8,035; 4,866 |

So event loops ask for 300 µs; that gain in the product was not measured by itself. **The 20 ms for background workers was a mistake.**
The table has one control group. With a group for each node, a node's long slices presumably make the other nodes' event loops wait.
`measure_query_flood.py --cores 4 --history-lines 3000000 --query-rate 100 --scan-rate 50`, side by side on a loaded host, one run each:

| Build | Longest acknowledgement | Newest-N median | p99 |
|---|--:|--:|--:|
| `3036a39`, with the throttles | 1.37 s | 92 ms | 256 ms |
| Background slices of 20 ms | 1.79 s, and 2.54 s for one retry | 67 ms | 455 ms |
| **Default slices** | 1.28 s | 45 ms | 217 ms |

## Starvation under a slight overload

Ranks are random, so while scans arrive slightly faster than they finish, the worst ranks never run. In `drain_backlog_of_12000_parts`, on a host
with a load average of 110, a few scans timed out after 8 s while the median took under 0.5 s. Requests that have waited 2 s now form a flow of their
own, oldest first. In a flood, that flow's share goes to scans whose clients are about to leave. The scenario then passed once, but at a load
average of 40, so only `query_queue_test.cpp` shows the effect.

## Spreading counts over the replicas

A shard's queries go to one replica, so a cold scan leaves two idle. The commit "Spread counts over a shard's replicas" picks a count's replica by a hash of its selector and
shape, which keeps its cached result. It is not in the product, and was not measured. A replica that answers queries writes its inserted
parts through the page cache and decodes their indexes, so all three would pay that for good, to shorten one cold minute.
