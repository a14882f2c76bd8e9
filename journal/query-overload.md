# Query floods

**Superseded** by [cpu-scheduler.md](cpu-scheduler.md): the throttles described here were removed.

## Problem

At 20 million lines a second on 400 nodes, 1,000 queries a second from cold caches cut insert goodput to about 1%, and 500
overloaded the floor for 70 s (`large-clusters.md`). The floor's host samples show what ran out. In the first 20 s of
queries the machines had no idle CPU, Wintrail went from 0.5 to 2.2 cores on each, and disk reads from 15 to 115 MB/s. New
connections stayed below 10 a second and machine, so the floor had no reconnect storm; the larger cluster had one.

`tools/compare/measure_query_flood.py` reproduces both. It stores 55 minutes of history on 12 TLS nodes with 24 shards,
restarts them on two cores, sends 50,000 lines a second, and then starts 1,000 queries a second without an open connection.
That is about eight times the cluster's capacity. Every figure below is from it, on a shared 32-vCPU VM with the data on
tmpfs, and from a single run unless several are listed.

## The first throttle

A gateway whose event loop was 40 ms late ran at most 64 queries, 4 of them wide. On reaching either limit it also limited
the rate of shard requests, halving it four times a second (commit 63cdb7c). On 12 nodes without TLS at 2,000 queries a
second, that took the acknowledgement p99 from 16.9, 20.3 and 17.6 s to 7.3, 9.6 and 4.8 s.

By arithmetic it cannot work in a large cluster. One of 400 gateways gets 2.5 queries a second, so even with 10 s timeouts
it runs 25, and its minimum rate was its whole normal load. Only a replica sees the sum.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A slice ended by an estimate that ignores cold caches | A first count of errors takes 200 to 340 ms of CPU, and 4 ms when warm | A slice also ends by its thread's CPU time |
| Eight query threads of each node had the event loop's priority | By the code | Nice 5, and 12 for later slices |
| Priorities do not apply between sessions or control groups | Loops were runnable but waiting 90% of the time | A token bucket |
| Slow requests caused more requests | By the code: five progress requests in 300 ms, and a refusal went to two more replicas with cold caches | Intervals grow fourfold, and start at 80 ms for counts and very wide queries. A failover after a refusal needs a hedge credit. |
| A query that waits makes its client open another connection | 4,500 connections in 6 s; handshakes took 0.8 of the 2 cores | Quick refusals, and `tls-handshakes.md` |
| The benchmark closed a late probe's connection | By the code: the next probe then needs a handshake within 250 ms, so a live gateway stays "failed" | The probe's request goes on for 5 s |

## The controller

| Option | Verdict |
|---|---|
| Lower limits on running queries | Rejected by arithmetic: one wide query for each gateway is still 240,000 requests. |
| `SCHED_IDLE` for query threads | Not built. It does nothing between control groups, and a starved thread may hold a lock that the event loop needs. |
| Additive increase and multiplicative decrease of a CPU budget | Not built. It recovers for seconds after a short stall, and queries must not fail while a machine dies. |
| A signal from the kernel's run-queue statistics | Not built. Timer lag is what an insert waits at each hop, and was already measured. |
| **A rate that is a function of the lag, with no state** | Chosen. It falls with the cube of the lag, so it is no limit at 2 ms and almost a stop at 30 ms. |

One refusing shard wastes the work of all the others. So a query draws one random rank, multiplied by its shard count, and
every node serves low ranks first.

## Steps

| Version | Acknowledgement p50, p99, maximum | Answers of 20,000 |
|---|---|---|
| Buckets for slices and gateways: 0.03 cores at 25 ms of lag, waits of up to 1 s | 1.13, 23.1, 26.1 s | 2,883 |
| A bucket for handshakes too | 1.20, 11.8, 12.5 s | 2,606 |
| The benchmark's probe fix, and a limit for each client host | 1.23, 11.8, 15.4 s | 1,758 |
| 0.03 cores at 15 ms and less beyond, waits of 0.4 s, fewer progress requests and failovers | 1.10, 6.0, 7.4 s | 1,595 |
| Lower thread priorities; handshakes alternate between oldest and newest | 1.08, 5.3, 7.2 s and 1.05, 3.1, 5.6 s | 1,765 and 2,983 |

**A wrong guess:** that the event loops still stalled. A separate client on open connections got every answer within
160 ms. The slow inserts had waited for handshakes: the benchmark had started before its senders' spare and probe
connections were open. The script now leaves 6 s for those, which makes it an easier test, so the old version was run again:

| Version | Acknowledgement p50, p99, maximum | Answers | Refused; their median latency | Timed out or abandoned |
|---|---|---|---|---|
| Before these changes, with the fixed benchmark | 1.11, 1.67, 13.0 s | 4,529, including those after the flood | 0 | The rest |
| The last row above | 1.07, 1.39, 1.59 s; 1.02, 1.33, 1.52 s; 1.07, 1.39, 1.50 s | 2,521; 3,626; 2,193 | 16,300 to 17,800; 22 to 25 ms | At most 155 |
| With tolerance for bursts (chosen) | 1.05, 1.41, 1.79 s; 1.03, 1.31, 1.46 s | 2,141; 3,535 | 15,900 to 16,600; 23 to 25 ms | About 1,300 and 550 |
| The same with the curve at 20 ms | 1.11, 1.64, 7.44 s; 1.11, 1.51, 1.71 s | 2,391; 2,208 | 15,300 to 15,500; 28 to 31 ms | About 2,300 |

On 24 nodes and four cores at 2,000 queries a second, without the spare connections, the old version's p99 was 21.5 s.

## The price: refusals below capacity

`--nodes 3 --shards 60 --cores 4 --rate 500000 --query-rate 250 --history-lines 1000000 --services 30000 --flood-duration 60`
keeps four cores 60 to 95% busy, and no query should fail.

| Version | Refused of 15,000 | Newest-N p99 | Acknowledgement p99 |
|---|---|---|---|
| Before | 0; but 601 of 5,000 in a run of 20 s | 256 ms | 1.20 s |
| Waits of 0.4 s whenever the loop lags | 62 | 324 ms | 1.20 s |
| Waits of 2 s until one has taken 0.5 s, with the curve at 20 ms; the host was 19% slower | 177, all in the first 3 s | 442 ms | 1.26 s |
| The same at 15 ms (chosen) | 0 | 154 ms | 1.16 s |

So the tolerance trades slower refusals at the start of a flood for fewer refusals in a busy cluster. The host's noise is
as large as most of these differences.

## Long scans

In the independent check `storm_of_scans_on_one_core`, 300 connections repeat a scan of 900,000 lines.

| Version | Inserts | Queries that reached the time limit | Answers |
|---|---|---|---|
| Before | Median 17 s, maximum 45 s | 90 | 5 |
| Buckets, and only the four oldest long scans once one starves | Maximum 1.60 s | 43 | 6 |
| Later slices in the order of arrival; starvation is checked every second | Maximum 1.33 s | 0 | 13 |

The second version served the scans with the fewest slices first, and checked a scan when a slice ended. New scans
therefore starved the old ones completely, and those were never checked.

## Open

- The storm of connections still takes several seconds to drain here. An insert that needs a new connection from the
  flooding host meanwhile waits with it.
- The lag of a busy virtual machine was not measured before the constants were chosen.
