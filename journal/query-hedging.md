# Hedging without doubling expensive queries

## Problem

Newest-N must stay under 50 ms at p99 while a machine freezes, and heartbeats take hundreds of milliseconds to notice.
But a scan that takes 500 ms on a healthy replica must not be sent to a second one.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Hedge after a fixed delay | At 20 ms, every expensive query runs two or three times, and most of all under overload. |
| Hedge after a percentile of recent latencies | Costs differ a thousandfold between queries, and the text does not show which is which. |
| The replica answers "accepted", and the gateway polls for the result | The replica must hold results for gateways that may have died. |
| **Ask for progress** | One small message for a slow query, and none for a cheap one. |

After 10 ms the gateway asks the replica whether the request is scanning. The event loop answers that, so the answer does
not queue behind scans. No answer, no snapshot yet, or no finished slice for 2 s starts the next replica. If an earlier
attempt then reports that it is scanning, the later ones are cancelled, so a spurious hedge wastes only milliseconds. A
node that left a question unanswered is tried last for 300 ms, so most queries during a freeze do not pay even the 20 ms.

The delays grow by two round trips. Each reply carries its service time, which leaves the network's share. The estimate
falls at once and rises slowly, because a pause would otherwise teach the gateway to hedge late.

Counts and queries of more than 32 shards wait 80 ms instead of 10. Their limit is a second, and on the floor nearly all of
them took longer than 10 ms, so each shard request had a progress request. The saving was not measured by itself.

## Result

`wintrail-bench` on 3 nodes and 12 shards, 400,000 lines/s and 100 queries/s for 30 s, with one node frozen for 6 s and
another then killed, on a machine with a load average of 32: newest-N p99 28 ms, maximum 51 ms, no failed query at a live
gateway and no wrong answer. One run.

## Short pauses

At full size, newest-N had a median of 25 ms and a p99 of 113 ms, while other tenants took 10 to 45% of some machines. The design above suits a freeze, but not pauses of 5 to 50 ms.

**Method.** 18 nodes with one replica each, and a round trip of 3.3 ms. Each storage node was stopped by `SIGSTOP` for 5 to 45% of the time, in pauses with a median of 5.5 ms and a p99 of 45 ms. A traced build logged
5,098 newest-N requests, of queries of three shards. Those queries had a p99 of 45 ms.

| Where a request waited, ms | p50 | p95 | p99 | p99.7 |
|---|--:|--:|--:|--:|
| In all | 7.5 | 17.9 | 32.6 | 44.1 |
| For the network and a paused replica to read it | 3.7 | 8.5 | 19.4 | 27.0 |
| For the freshness probe | 3.7 | 11.6 | 17.4 | 28.0 |
| For a worker, after the probe | 0 | 0 | 0.7 | 1.6 |

A probe was hedged after a fixed 10 ms, and a request after 35 ms. The hedge then often probed the paused replica first. A stopped process cannot show a worker that alone loses its processor,
but by the code such a request counted as scanning for 400 ms.

| Change | Reason |
|---|---|
| A probe is hedged 1 ms after the 90th percentile of the shard's probes | At most one probe in ten is doubled, and on a steady network none. |
| An urgent request gets an early progress question, whose timeout follows the 90th percentile of the round trips | A question is cheaper than a hedge on a replica with cold caches. A missed early timeout does not count against the machine's health. |
| A scan without a finished slice is hedged too | It waits for a processor or the disk, since a first slice takes 2 ms. |
| Ten prompt requests pay for one early hedge | In an overload the budget is empty, and the earlier rules apply alone. |
| A hedge probes both peers | One of them is known to be late. |

Hedging after a percentile of each shape's latency was again not built. The slowest twentieth of a shape are the requests that cost most, and would run twice.

In the simulated cluster of `early_hedge_test.cpp`, the first replica is paused for a share of the time, the second for 10%, and probes take a constant time. Each cell has a request's p99 and p99.7 in ms, and the share of hedges.

| Paused share | 10% | 26% | 45% |
|---|--:|--:|--:|
| Before | 29; 39; 2% | 39; 39; 5% | 40; 40; 11% |
| Early hedges, also for a replica that awaits its probe | 20; 22; 6% | 29; 39; 11% | 39; 40; 15% |
| **Early hedges** | 20; 23; 4% | 26; 28; 7% | 30; 34; 10% |

**A wrong guess:** the second row. After a pause the replica reads the request together with the question, so it has no snapshot yet, and answers sooner than any hedge. Those hedges emptied the budget.
The commit "Hedge an urgent request by the observed round trips" has that version.

On real processes, the chosen version ran beside the same build without these changes and without [pairs](request-pairing.md), three times for 35 s.

| | Before | After |
|---|--:|--:|
| Newest-N p99, ms | 46, 45, 44 | **32, 35, 37** |
| Its maximum | 58, 81, 65 | 51, 64, 61 |
| Hedges, of about 15,000 shard requests | 175, 154, 175 | 263, 317, 285 |

In the earlier runs, on a busier machine, stalls of 0.1 to 25 s hit both versions at once, and decided the p99.

The changes to probes and to requests were not measured apart. Tails also have a cause outside this path: [the first write to a huge page](allocator.md#an-attempt-without-huge-pages) took 24 ms.

### What stands in the way

- No hedge hides a paused gateway or client. At full size, other tenants took 12 to 27% of the gateways.
- A replica that has had no query for 2 s keeps its new parts out of the page cache, so a hedge may wait for the disk. These runs were on tmpfs.
- On one host, the p99 was 52 to 78 ms at `9a4519bc` and about 40 at `c3b4b526`. No change to the path of a request between them adds a wait. Huge pages may explain the spread, but that job was not run again.
