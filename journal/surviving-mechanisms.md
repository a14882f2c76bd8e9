# What became of the 24 mechanisms

Release 0.1.0 had 24 mechanisms for flow control, hedging and throttling. The [five](../docs/internals/architecture.md#overload) that replaced them
left some in the code. One stays only if it bounds memory, if the upgrade needs it, or if it saves CPU and throttles nothing.

| Mechanism of 0.1.0 | Fate |
|---|---|
| Admission window | Deleted; `ClientCredits` |
| Congestion monitor | Deleted; a writer's credit |
| Rejection delay, decode budget | Deleted. A request waits for credit or memory, and proceeds once it has them. At most four bodies of over 4 MiB are decoded at a time, which bounds memory. |
| Write hedging, backoff | Hedging is deleted. The backoff between rounds over the replicas belongs to the retries. |
| Coalescing | Deleted; [two flushes for each seal](node-messages.md) |
| Upload pacer | Deleted; `LinkWindow` |
| Memory budgets | Kept: they are the bound on memory |
| Transfer grants | Deleted, but for a handler that answers at once; see below |
| Seal pacing | One [budget for early seals](early-seals.md#the-budget). A shard with 10,000 unmerged parts still seals less often, and refuses at 100,000. |
| Conflict and push caps | The conflict cap is deleted; a writer [yields](standby-writer.md#competing-writers). Four unanswered pushes to a peer remain as a bound on memory. |
| Polling | Deleted for peers. Kept for clients, for its CPU; see below. |
| Token buckets driven by lag | Deleted; `WorkScheduler` |
| Handshake queue | Deleted; `WorkScheduler` |
| Ten thread pools | Deleted; `WorkScheduler` |
| Peer liveness, three connection classes | Silence is an input of the health score. Two classes remain. |
| Readiness (`OutageMonitor`) | Deleted. A gateway's [own health score](machine-health.md#a-slow-gateway) asks the same peers, and notices when none answers. |
| Query admission; query hedging; slice backlogs; probe hedging | Not on the insert path; see [query-scheduling.md](query-scheduling.md) and [query-hedging.md](query-hedging.md) |
| etcd resends and batching; etcd connection pacing | Kept. They belong to the [store's client](etcd-client.md), and admit or refuse no insert. |
| Transfer, merge and scrub pacing; repair and merge takeover | Kept. They pace background work only. |

## The grant handler

A gateway of 0.1.0 asks for a grant before each large piece, and takes any error as a refusal. Without the handler, its large
inserts would fail for each shard whose three replicas had been upgraded before it. The handler holds no state, and goes with format version 1.

## `BatchPoller`

We expected it to be dispensable, now that peers' messages are few. Two clusters of 3 nodes and 12 shards ran at the same time, three times, one
with its client connections never polled. Figures are milliseconds of the nodes' CPU per second, on a host with a load average of 30 to 70.

| Load | Woken on arrival | Polled | Saving |
|---|---|---|--:|
| 1,200 requests/s of 125 kB | 650, 780, 719 | 550, 668, 560 | 14 to 22% |
| The same with TLS | 787, 923, 828 | 674, 773, 766 | 7 to 16% |
| 4,500 requests/s of 17 kB | 659, 709, 644 | 533, 579, 502 | 18 to 22% |
| 9,000 requests/s of one line | 646, 684, 739 | 452, 501, 459 | 27 to 38% |

It limits no rate: a poll repeats until the sockets are empty. The acknowledgement p99 differed by under 50 ms in ten pairs. In the other two,
polling was 86 ms faster and 627 ms slower, which we put down to the host.
