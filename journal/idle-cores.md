# Queries on a saturated machine

`CoreGate` is **superseded** by [weights that the nodes divide](cpu-scheduler.md#removing-the-throttles).

## Problem

The first run of the new data path on separate machines (180 nodes on 30 machines of 4 vCPUs, TLS, 2M lines/s of the incident
mix) took inserts with a maximum of 1.31 s. Then 500 queries a second started, which needed over 78 cores at that commit
(`e59805b`). **Insert goodput fell to zero within 10 s and stayed there for two minutes.** The simulation and the one-host flood
test had both passed.

## Wrong guess

I blamed the machines' network tunnel, which runs in user space outside our control group, where nice values have no effect.
A probe from an idle machine refuted that: a TCP round trip to the gateway's kernel stayed under 40 ms, while `GET /ready` on an
open connection took up to 960 ms. The event loops were late, not the network.

## Causes

1. **Six nodes each assumed all four cores.** 24 query threads at nice 5 weigh 8,040, against 1,024 for an event loop. A gateway's
   loop needs over a third of a core and was left about 0.17.
2. **Progress probes grew with the backlog.** Each overdue shard request was probed five times a second, so a slower cluster
   got more messages.

## Experiments

A fifth of the cluster: 36 nodes on 6 machines, 12 shards, 400,000 lines/s, three gateways. One run each; the variants ran at
the same time on different machines. The figures are those of one of the two generators, which offers 200,000 lines/s.

| Build | Queries/s | Lines/s in the last 10 s | Longest insert | Longest `GET /ready` |
|---|--:|--:|--:|--:|
| No limit | 600 | 750 | 48 s | |
| Idle cores only, shares 1/16 and 1/32 | 600 | 5,550 to 39,800 | 12 to 51 s | 962 ms |
| The same, leaving one more core idle | 600 | 86,900 | 8.4 s | 549 ms |
| Shared probes and turn queues, no limit | 600 | 199,350 | 1.79 s | 99 ms |
| Shared probes and turn queues, idle cores only | 600 | 198,450 | 1.93 s | 36 ms |
| Shared probes and turn queues, no limit | 2,000 | 153,750 | 23 s | 923 ms |
| Shared probes and turn queues, idle cores only | 2,000 | 183,650 | 7.9 s | 210 ms |

The shared probes and the [turn queues](cpu-scheduler.md) arrived in one build, so their gains are not separate. Neither remedy
was enough alone. The limit costs queries: at 600 a second, it answered 18% fewer.

## Decision

- `CoreGate`: beyond a fixed share, a query slice starts only while `/proc/loadavg` shows an idle core. That makes a semaphore
  of the whole machine without shared state, and counts other nodes, coordinators and network processing alike.
- `ProgressMonitor`: one message asks a node about all overdue requests.

## Two corrections

**The gate was too strict.** On the whole floor (30 machines, 500 queries a second), it let queries use 21 cores while the machines
were 25 to 75% busy, and 989 queries timed out. Most runnable threads run for microseconds, so "no idle core at this instant" is far
more common than saturation. The limits became 1.75 runnable threads a core for short queries and 1.25 for long ones. And since the
gate keeps the event loop of a saturated machine responsive, the health score no longer noticed that machine, and every query of all
services waited for it. So a request that has had under a fifth of a core for 400 ms is now hedged. The next run had no failed query,
but it also had twice the machines and cheaper queries.

**The guaranteed shares were too small.** I had cut them to 1/32 and 1/64 of the cores, so that six nodes could not claim half of a
machine. The independent check then ran on a host that compilers at nice 10 kept busy: 1,547 of 2,139 queries failed, where 0.1.0 failed
none. A node was yielding to programs that it outranks. The shares are now 1/4 and 1/8 of the machine, divided among the nodes that
the cluster map places on it.

That ended the refusals, but 299 of 428 scans still timed out on that host, on nodes with `--threads 2` and hence a quarter of a core
for long queries. The gate solves a problem of several nodes on one machine, so a lone node now has none.

## Rejected without building

- **Nice 19 or `SCHED_IDLE`.** Any other busy process in the control group would then starve queries, and a preempted worker holds
  the pool's mutex.
- **Only dividing the cores among a machine's nodes.** A node would get 0.67 cores, also when the machine is idle and its shard is hot.
- **One query request per node, with results combined there.** With 180 nodes and 60 shards, a node holds one replica, so there is
  nothing to combine. Where it holds several, the frames of one event loop turn already share a write.
