# What each overload mechanism earns

## Method

The commit "Add switches that turn each overload mechanism off" reads `WINTRAIL_OFF`, and the next one removes it. Each row is the load simulator with the arguments of its CTest entry, one seed, on the code of
`48aca504`. Goodput is relative to the ordinary load, and times are the longest acknowledgement. **Only the commit window was also switched off on real processes.**

| Switched off | Scenario | On | Off | Fate |
|---|---|--:|--:|---|
| The first `CommitWindow` | `small-gateways`, `burst`, `new-agents` | 0.27, 1.90, 1.33 | 0.30, 1.90, 1.28 | [Replaced](commit-window.md), with its three input signals |
| | The restart with timeouts, on real processes | 21% | 152% | |
| Credit for transit time | `slow-network`, with batches of 125 kB, 2 MB and 5 MB † | 1.01, 1.02, 1.03 | 1.00, 0.99, 0.99 | Deleted. The longest acknowledgements were 4.5, 3.3 and 7.5 s with it, and 3.2, 4.1 and 4.4 s without. |
| A size class's credit | `new-agents`; `burst` | 1.33; 5.8 s | 1.08; 7.9 s | Kept |
| A flow's credit | `burst-and-storm`; `burst` | 1.4 s; 1.90 | 1.8 s; 2.15 | Kept for single services, and deleted for senders of mixed batches |
| The pause of uploads | `burst`; `new-agents` | 1.90; 1.33 | 1.60; 1.39 | Kept, but a body of one step no longer pauses for its class |
| Link credit for uploads | `burst` | 1.90 | 1.44 | Kept |
| `LinkWindow` as a whole | `burst`; `burst-and-storm` | 1.90; 1.4 s | 1.41; 2.4 s | Kept |
| Its estimate of external delay | `slow-network` | 4.5 s | 12.3 s | Kept |
| The uploads' `GuaranteedRate` | `slow-network`, with batches of 2 MB † | 1.02 | 0.04 | Kept |
| The shards' `GuaranteedRate` | `slow-network` | 1.01 | 0.60 | Kept |
| A writer's credit, so that everything is pushed | `burst-and-storm`; `burst` | 1.4 s; 1.90 | 6.9 s; 2.59 | Kept for fairness, although it costs goodput |
| Delayed refusals | `new-agents` | 1.33 | 0.93 | Kept |
| Credit for discarding | `new-agents`; `burst` | 1.33; 1.90 | 1.23; 1.97 | Kept. It was built for `upload-flood`, which was [0.02 without it](byte-credits.md#refused-bodies-filled-the-link). |
| The newest request first | `new-agents` | 1.33 | 1.17 | Kept |
| Deferred handshakes | `small-gateways`, from 5 to 10 s | 0.20 | 0.14 | Kept. They now follow the admission queue. |
| The flow of late handshakes | `small-gateways` | 0.27 | 0.02 | Kept |
| Demotion of machines | `bad-machines` | 1.3 s | 4.4 s | Kept |
| Demotion of a gateway | `slow-gateway` | 2.0 s | 12.5 s | Kept; see below |
| `QueryCredits` | `query-flood` | 1.00 | 0.63 | Kept, and [extended](query-credits.md#shares-of-the-event-loop) |
| `RetryBudget` for inserts | Seven scenarios | | Identical | **It earns nothing here.** No scenario has a shard that refuses for long, which is what it is for. |
| `RetryBudget` for queries | `query-flood`; `other-host-query-flood` | 6,660; 121 failed attempts | 6,169; 52 | **It earns nothing here.** |

† The larger batches ran on the new commit window.

The `RetryBudget` was [deleted later](#the-retry-budget).
The simulator has no sockets, so the `DeferredPoller`, the refusal of a flood's queries and the closing of its connections were not measured. Neither were the memory budgets, which bound memory.

So most mechanisms earn their place in some scenario, and the hope of replacing them with one was not met. Three of them limit the same uploads (link credit, class credit and the window), and only single removals were tried.

## A gateway's demotion

On separate machines, gateways sent their clients away ten times at mean delays of 61 to 236 ms, from stolen CPU, and such moments coincided with acknowledgements of 3 to 4 s. A demotion now also needs a mean delay of 250 ms.
This was not run on separate machines again.

After pieces began to share row batches, `slow-gateway` took 2.5 to 2.95 s with seeds 1 to 3. Neither the thresholds, the order of the queue nor the credits changed that by more than 0.1 s. A client can move only after its next response, so the
last requests of a closing connection now count as resent, and are sealed at once: 1.6 to 1.8 s with seeds 1 to 4. Doing that for every request of a demoted gateway raised the later p99 to 1.7 s.

## The retry budget

Without it, no scenario of the load simulator got worse, but four unit tests did: it earned something where every replica refuses or is late, which no scenario has. It was also too generous when it mattered, because ten quiet
seconds paid for 1,350 hedges at the start of a flood. Each of its uses now has a local rule without a history.

| Case in the unit tests | With the budget | With nothing | Rule now | With it |
|---|--:|--:|---|--:|
| Resends of 250 pieces that every replica refuses | Under 350 | 4,191 | After two attempts, one piece of a shard every 50 ms | Under 350 |
| Requests for 8,000 shard queries that every replica refuses | Under 9,600 | 24,000 | Another replica only if it has been prompt; at most 12 hedges in progress | Under 9,600 |
| Hedges of 500 queries while all replies take 300 ms | Not run | 450, with the test of promptness | The same | At most 200 |
| Refusals of 20 later pages in 20 s | Under 300 | 780, at a fixed 250 ms | A backoff of up to 4 s | Under 300 |

With 32 hedges in progress, the last three had 9,608, 353 and 308; with 16, the third had 210. A hedge that helps ends within milliseconds, so that limit holds back only useless ones. A shard's outage no longer spends what other shards' retries need.

## A general overload

| Symptom on separate machines | Cause | Change |
|---|---|---|
| Gateways sent clients to equally overloaded ones | A loop that never sleeps reports seconds of delay: 9 and 13 s in a local run. A peer whose admission lets its loop sleep reports almost none. | A peer whose inserts have waited for credit in the last 5 s counts as slow. |
| LZ4 took 3.4 cores of saturated gateways | It had the priority of decoding. | No compression while the loop is busy and a body waits for a core. |
| Writers were handed over | Not reproduced there. Locally, two gateways demoted each other's machines, so every shard had two writers. | Beside a silent replica, a demotion moves no writer. With all replicas up, at most a fifth of the machines can still be demoted in an overload. |

Unit tests cover these three. None was run on separate machines.

## The stress scripts

Three runs in a row with their defaults, on four to six cores of a host at load averages of 52 to 173. The first three scripts ran on `e905357`'s code, and the others on `ed7ec58`.

| Script | Passed | Figures |
|---|--:|---|
| `two_machines_down` | 3 | No probe failed; goodput 100% |
| `site_loss_and_reboot` | 3 | No shard refused 40 s after the reboot |
| `slow_disk_and_restart` | 3 | Acknowledgements within 1.29 s, also at 500 ms |
| `restart_with_client_timeouts` | 3 | Backlog gone after 12, 17 and 15 s |
| `query_flood` | 3 | 1.53, 1.81 and 1.74 s |
| `insert_overload` | **1** | 419,000, 383,000 and 274,000 lines/s; 0, **1 and 2** failed queries |
| The same on `08a5553` | **0** | 449,000, 225,000 and 222,000 lines/s, which is 89, **65 and 61%** of the best 6 s; **4, 3 and 2** failed queries; backlog gone after **32, 33** and 25 s |

**`insert_overload` was open** ([its failed queries are traced below](#the-stress-scripts-on-release-040)). A shortened run kept 92% of its peak, and failed no query. The host's speed varied twofold within a run, which that ratio cannot tell from a collapse, so it needs a quiet machine. No line was lost.

- On one core, the failed queries were a single replica's `cannot start within 1s`, after which a late gateway tried no other. That was a regression of the retry budget's removal, and `08a5553` fixes it. The later failures, mostly after the
  overload, were not traced, because the script prints only its first four problems. Suspect that refusal first: a starved replica also counts as refusing, and 12 attempts in progress end the failover too. Release 0.3.0 failed 2 to 6 queries there.
- On one core, goodput is near zero for the first four seconds, while gateways admit at the speed of decoding until their first late round. Then the commit window's limit ends and returns every 5 to 15 s.
- Not measured: starting no decode while a seal is queued, and keeping the window's limit until its requests are prompt.

`floor` and `many-nodes` passed once each with the whole host, and `upload-flood` once on `458ca2e`. `long-absence` on `458ca2e` failed only its p99 ratios (0.6 to 2.0), while the p99 before a clone itself varied from 14 to 630 ms.
[Its cause](bugs/bug-clone-slows-queries.md) is unchanged. `shard_ceiling` was not run with the hosts' shares, which should make its queries of 2,400 shards excess.

## The stress scripts on release 0.4.0

[fault-testing.md](../docs/internals/fault-testing.md#results) has the runs. The hypervisor took 0 to 60% of the cores' time, changing by the minute, so each run records it. With about 50% stolen, two cores took 31,000 to 37,000 lines/s instead of 340,000.

### The failed queries of `insert_overload`

With every problem printed, the 503 was `cannot start within 1s` from a single replica. `QueryQueue` refused any cheap request whose first slice 32 others had overtaken for a second. That was meant for floods, but ranks are random, so it
also hit the worst ranks in a slight overload. In a unit test at 110% of the capacity, it refused 88 of 1,100 queries. The gateway tried no other replica, since starved ones count as refusing.
**Blaming the retry budget's removal was at most half right:** release 0.3.0 failed 2 to 6 queries with it.

| Option | Verdict |
|---|---|
| Try more replicas after a refusal | Not built. All are equally starved, and the rank is the same on each. |
| Refuse only the queries of busy hosts | Not built. One dashboard server with 20 queries a second is busy once they take a second. |
| Park the request like a scan, with all its slices in the oldest-first flow | In a flood of scans of unknown shapes, their early slices filled that flow. Cheap queries took 1.2 s instead of under 0.1 s. |
| **Park it, and put only first slices and known shapes in that flow; refuse it if 128 queries are parked** | Chosen (`f408b83a`). The count of overtaking slices is deleted, and a flood is still refused after a second. |

Five runs since then failed no query. In the load simulator's `query-flood`, the replicas' refusals fell from 219 to 0, all failed attempts from 9,433 to 8,417, and timeouts among them rose from 717 to 964.

### What still fails it

The backlog was gone after 14 s on `f408b83a`, and then after 20, 31 and 28 s on `4a511531`, against a limit of 30 s. In the failed run, the goodput after the burst fell to 130,000 to 280,000 lines/s, of which the ordinary load takes 120,000.
One more run sampled the nodes' CPU time by class. Its generator had one core, another script ran beside it, and its backlog outlasted the 40 s.

| Cores | The burst's first 5 s | Its last 5 s | 25 to 30 s after it |
|---|--:|--:|--:|
| Query workers | 0.21 | 0.28 | 0.56 |
| Merges | 0.07 | 0.22 | 0.29 |
| Decoding and sealing | 0.51 | 0.40 | 0.28 |

We expected merges alone. But the last-hour queries also grow with the burst's lines, and both take their time although inserts wait. The likely reason is that each node is a scheduling group of its own here, so a nice value
does not yield to another node's inserts. That was not tested. Pausing small merges while a shard's commits are late was not tried.
