# When a writer seals

## Problem

A part a second keeps files, log entries and merges cheap. But a shipper with one 1 MiB request in flight would get
1 MiB/s, a lone insert would take a second, and a piece that is resent after a failover would wait a second interval. And a
mixed batch is acknowledged only when the slowest of its ten shards has committed, so the p99 is one interval plus every
delay on the way; it was 1.26 to 1.59 s against a limit of 1.2 s.

## Early seals

| Option | |
|---|---|
| A shorter interval for everyone | Not built. 8 MiB/s needs 125 ms, which is eight times the files, fsyncs and appends. |
| Seal whenever the previous commit has ended | Not built. A busy shard would seal about twenty times a second. |
| Seal early when every buffered piece has a waiting sender | Chosen |

A sender counts as waiting on a new connection, or when it sends within 50 ms of its previous response. Open-loop agents
rarely do, and one that does not keeps the whole buffer on the regular schedule, so the floor load pays nothing. Seals
stay 100 ms apart, which is what limits the lone shipper to 10.1 MiB/s. A lone insert takes 15 to 19 ms at the median. Early
seals stop at 1,000 unmerged parts, or when an append takes over 150 ms, since they are optional load.

The cost: a `curl` into a shard that also has regular senders waits for the regular seal.

## The regular seal

Seals first came one interval after a buffer's first piece. Shards that started together then sealed and merged together,
and up to four coalescing delays of 20 ms came on top of the interval.

Now each node seals at its own phase of the wall clock, and gateways flush 25, 75, 175, 375 and 775 ms before it. Holding a
piece then costs no latency, because it would have waited at the writer anyway. Holding everything until one flush was
rejected: a late timer or a clock error of 25 ms would cost a whole interval. With doubling distances, the penalty grows
with the error. A shorter first merge gives each shard its own merge phase.

On a quiet machine the p99 at 2M lines/s is now 1.09 to 1.14 s. The phases, the flushes and the staggered merges landed
together, and were not measured one by one.

## The budget

Behind a default nginx every request has a new connection, so every sender counted as waiting: 597 log entries a second instead of
61, and 3.6 times the CPU. Early seals now come from a token bucket of 15 a second for the cluster. The interval became 0.9 s, and the
flushes [became two](node-messages.md).

That budget was then always spent. About 5% of open-loop agents send within 50 ms of a response by chance, and such a piece was often
the first of its buffer. So the previous buffer must have qualified too, which took the simulated floor from 74 to 66 parts a second.

With 300,000 lines/s from 600 agents on 60 shards, three side-by-side runs on a busy host:

| Clients | Parts a second | Lines per CPU-second |
|---|---|---|
| Persistent connections | 66 to 69 | 409,000 to 432,000 |
| Through nginx, a connection for each request | 67 to 72 | 311,000 to 359,000 |

**That is 20 to 33% more CPU, against a target of 15%.** Parts and messages are equal, so the rest is in the connections. It was not
profiled; the likely causes are the accept and close, and reading each 125 kB body through a new connection's small TCP window.
