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
