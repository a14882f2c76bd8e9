# Keeping cheap queries ahead of expensive ones

The thread pools, backlogs and lag signals described here are **superseded** by [cpu-scheduler.md](cpu-scheduler.md).

## Problem

A node had one thread a core for the first 6 ms of each query, and as many at a lower priority for the rest. On a 2-core
machine, two first slices that wait for the disk, or that overrun their estimate, block every other query. And the newest
errors of a quiet service take about 9 ms, so that query joined the queue of the long scans.

## Options

| Option | Result |
|---|---|
| Classify queries by their text | Not built. The same text costs 0.2 ms or 10 s, depending on the data. |
| End slices by the clock | Not built. A simulated run would no longer repeat, and a disk read cannot be interrupted. |
| **More threads than cores, and a longer head start for log queries** | The kernel's scheduler already prefers a thread that has just woken. At least 8 threads run first slices. A log query keeps the normal priority for 30 ms, and a count for 10 ms (3 ms in the runs below; raised so that a count from the indexes of 2,000 parts stays ahead of a backlog). |

## Result

Three nodes pinned to two cores of a shared VM (load average 55), one shard-hour, and 8 clients that loop over regular
expression and JSON scans. p99 in ms over 10 s; two runs of each version, alternately. Other tenants of those cores
account for much of the spread, so each figure stands beside the one without the 8 clients.

| Query | Before: alone / with scans | After: alone / with scans |
|---|---|---|
| Newest 100 lines | 36 / 110, 10 / 30 | 25 / 19, 12 / 14 |
| Newest 300 errors of a median service | 64 / 161, 18 / 44 | 44 / 36, 18 / 39 |
| Count by level and minute | 95 / 195, 22 / 48 | 59 / 38, 21 / 31 |

## Replies

A page of 100,000 lines of 3 KB made each shard render up to 256 MiB before the gateway refused it, and copying that
stalled the event loops for over 140 ms. Rendering goes granule by granule, not in page order, so it cannot simply stop at
a byte limit. A large page now renders its first 64 lines, and their size decides how many more fit in 16 MiB.

## Overload

`query-overload.md` describes the throttles and priorities that came later. A gateway whose event loop lags sends no hedges.
Otherwise hedges have a budget of one for ten requests: on an oversubscribed machine 7% of requests were hedged, each
adding to the load that delayed it. A refusal for overload is not retried. These were not measured one by one.

Only first slices counted towards overload at first. With merges paused, a scan cost 20 to 24 µs for each tiny part, so
25 scans a second over 12,000 parts needed up to 7 cores, and their later slices queued until the clients timed out.
Refusing at arrival would refuse cheap queries too, and refusing late wastes the work done on each of three replicas. So
a query is refused when it needs its first slice of a class that has a backlog. Long scans have a higher threshold, because
a replica that takes over with cold caches must not refuse the searches that fill them.

The same change keeps 4,096 small parts open instead of 128 (opening was 14% of that profile), reads a granule of up to
8 KiB with one call, and caches a one-granule part's counts once instead of twice. The scenario then passed; the three
were not measured separately.

## A wrong guess

We suspected that fresh reads wait for parts that a peer has committed and the replica has not yet written. Of 3,244
snapshots that took over 12 ms on a busy machine, one had waited for a part. The others had waited for the peer's event
loop to answer the probe.
