# The commit window that outlasted its cause

## Problem

Two stalls had one cause.

- In the main job, acknowledgements took 10 to 16 s from the second in which a frozen gateway resumed.
- After a restart of 10 s, clients with a timeout of 1.5 s got 20% of their goodput for a whole minute, with idle CPU.

The first `CommitWindow` began to limit when the event loop was late and a request overdue, which every resumed or restarted process is. It allowed 256 KiB plus what had been
acknowledged in the last 1.5 s, which after a pause is nothing. It then stayed on for up to a minute while requests waited for it, and they waited because it was on.

We traced it with a log line in `has_capacity`, on a tenth of the main job (9 nodes, TLS, 4 cores). The resumed gateway needed about 10 MB, and its window was 0.43, 0.78 and 1.34 MB in three
consecutive seconds. In the restart, a request whose client had left did not count as acknowledged, so the window never grew, and goodput returned just after the minute had ended.

**A wrong guess,** in the stress test's notes and ours: that `ClientCredits` was short. With only the window switched off, the restart recovered.

## Options

`slow-writers` is a new scenario of the load simulator: the storage machines keep CPU for about 70% of the load, and the gateways are healthy. "Links" is the goodput in the 10 s after
`burst-and-storm --shrink 5 --gateways 5`, where uploads fill the links, so that the latency hardly depends on what one gateway admits. One seed each.

| Version | `slow-writers` | Links | Verdict |
|---|--:|--:|---|
| The first window | 0.20 | 1.15 | It never engages, because the gateways' loops are not late. |
| No window | 0.20 | 1.40 | Fixes both stalls. With all machines starved, goodput is 0.22 against the first window's 0.37. |
| No window, and decoding at the query priority | Not run | Not run | Queries and handshakes take the CPU: `query-flood` falls to 0.70, and `small-gateways` to 0.05. |
| Halve on a late round, grow on a timely one | 0.69 | Not run | It oscillates: 19 to 61% of the capacity in `commit_window_test.cpp`'s model. Abandoned requests freed the window while their rows still queued. |
| Hold bytes until the writers answer, and cut to a latency of 1.2 s | 0.43 | 0.91 | Too deep. Starved writers are more efficient with larger parts, and other traffic takes what the window gives up. |
| The same, with a target of 2.2 s | 0.54 | 0.62 | Each late round cut again, although the latency did not respond. |
| **Cut to 3 s of the recent throughput, or to 1.2 s if clients leave** | 0.67 to 0.70 | 1.48 to 1.58 | Chosen |

The window now reads only its requests' latencies. It no longer knows the event loop's delay, the store's quorum or the count of query connections, and those three signals are deleted.

These rules each answer a failed test:

| Rule | Without it |
|---|---|
| The first limit is at least four fifths of the bytes in flight. | Commits of 2 s with one handover were throttled, and requests refused. |
| A gap of 500 ms between arrivals discards the round. | By arithmetic, a resumed gateway would limit itself to the load from before its pause. |
| A request that timed out takes its bytes out of the limit. | New requests replaced it while its rows still queued, so the queue did not drain. |
| Growth is undone if the latency rose with it. | The limit crept up until writers were handed over, which adds load. |

Senders of mixed batches now share one flow. With a flow for each connection, the fair queue served them in the order of arrival, so the newest never went first. A body of one step no longer pauses
for its size class, because it has arrived anyway. Neither change was measured on real processes by itself; in the simulator, separate flows gave 0.67 instead of 0.91 for "Links", and 0.60 instead of 0.43 for `slow-writers`, with the fifth version.

## Results on real processes

[A later run](ingest-roofline.md#the-main-job-at-c54be4b) has the main job: the longest acknowledgement fell from 10.7 to 13.7 s to 2.2 to 2.4 s. The stress scripts ran on four cores of a host with a load average of 50 to 95.

| Script | Before | After |
|---|---|---|
| Restart with timeouts of 1.5 s | Goodput 21% for a minute | Back after 8 to 12 s, of which the store's cold start takes 5 s; backlog gone after 13 and 11 s (two runs) |
| Inserts at 600,000 lines/s | Recovery in 31 s, as reported by the stress test | 434,000 lines/s, about 90% of the peak; backlog gone after 14 s (one run) |
| Inserts at 1,200,000 lines/s | The same | 329,000 lines/s, **about 75% of the peak**, because of a dip in the first 16 s; backlog gone after 13 s (one run) |

`long-absence`, `floor` and `many-nodes` were not run.

## What remains

- With timeouts of 1.5 s, TLS clients that reconnect, and writers whose base latency is already near that, goodput is 0.13 (`slow-writers --client-timeout-ms 1500`).
- A gateway learns of an overload only from a late round, so after 2.5 s at the earliest. A writer knows sooner. It should stop reading offers while its last part is still being built.
- Handovers amplify an overload of all writers: each resent piece is built twice.
- The code is longer than the first window's.
