# Goodput collapsed on a host that was short of CPU

- **Found by** `faults.py run floor`. **It is fixed only in part.**
- **Symptom.** With more load than the cores could take, almost nothing was acknowledged, and gateways answered `no_quorum` without any fault.

## Trace

36 nodes with 12 shards and three coordinators were pinned to one core of a busy host, which takes 400,000 lines/s, and `wintrail-bench` offered 700,000.

| Each second | At 400,000 | At 700,000 |
|---|--:|--:|
| Acknowledged lines | 400,000 | 0 to 330 |
| Parts | 13 | 3 to 10 |
| Pieces; resent ones | 4,800; 0 | 2,200 to 4,200; 1,300 to 2,200 |
| Refusals | 0 | 600 to 2,300 |

The peers were declared silent 2,800 times in that run. In later ones the generator opened 1,500 connections a second, because it leaves a gateway whose probe takes 250 ms.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Credit returns when a writer has the rows, so gateways admitted everything while commits took longer than their timeout. | `CommitWindow` limits the unacknowledged bytes while the event loop is late and a request is overdue. | `KeepsItsGoodputAndRefusesTheRestWhileShortOfCpu` |
| A refusal takes about half the CPU time of a success, and `no_quorum` came at once, so retries used up the core. | Such refusals are delayed until 3.5 s after the arrival. | The same |
| Each slow gateway asked 16 others for their delay four times a second. | Once in 5 s while most are slow. | `RarelyAsksTheOthersWhileAllAreSlow` |
| Each resent piece forced a seal. Once commits worked again, that made up to 56 parts a second. | A token bucket for each shard. | `ResentPiecesGetABurstOfImmediateSealsAndThenFew` |

The delay also applies to small bodies on a full link. That raised the load simulator's `new-agents` at full size from 0.92 to 1.07, and cut the ordinary clients' timeouts
from 2,127 to about 670. CTest now runs it at that size. [One of five seeds](bug-lossy-link-delays-takeover.md#attempts) still misses 1.0, by under 1%, and
`load_simulation_known_bug_new-agents-full-size` is expected to fail. It ran seed 4 until unrelated fixes changed the schedule, and that seed gave 1.09.
Of the seeds 1 to 12, only 8 then missed, with 1.00 after rounding, and the others gave 1.01 to 1.12. The bug remains, so the test now runs seed 8.

## Result

Lines a second during the overload, on one core. These are single runs on a host with a load average of about 100, and repetitions differ by several times.

| Nodes, offered | Before | After |
|---|--:|--:|
| 12, 1,200,000 | 23,000 to 48,000 | 107,000 to 139,000 after the first 9 s, with clients that wait 10 s; with the default ones, near 0 for up to 25 s, and then about 110,000 |
| 36, 700,000 | 0 to 330 | 200 to 20,000 |

**Cost.** Refusals of a starved gateway take 3.5 s. After such an overload, admission doubles about once a second instead of opening at once.

## Reconnecting clients

With TLS, 12 nodes on one core and 2,000 senders of 800,000 lines/s, 42 to 49% of the CPU time went to handshakes. Parts (5 to 24 a second) and resent pieces (under 80)
were no longer the cause. Clients left a gateway whose probe was late, and each new connection made the others later.

`ConnectionPacer` (in `eff47df`, since removed) limited the rate of new connections, once timers were late and clients abandoned inserts or handshakes. Thousands of lines a second, in single runs of
45 s at a load average of about 70. The core takes about 200.

| | From 9 to 24 s | From 24 to 45 s |
|---|--:|--:|
| TLS, before | 0 to 1 | 1 to 23 |
| TLS, after; two runs | 34 to 116 | 14 to 138 |
| Plain, before | 0 | 2 to 142 |
| Plain, after, with an earlier version of the rate's rule | 38 to 129 | 68 to 160 |

**It was removed, because it caused a worse collapse.** An independent tester (a model) ran a gateway for 9 ms in every 59, as under a CPU quota, which sufficed
for its load. After one pause of 5 s, or with a load balancer's TCP checks, the pacer cut its goodput to 3 to 20%, and with TLS it did not recover. Its timers were late whatever it
admitted, and the pacer's own waiters kept the limit.

Instead, a handshake that starts while a `CommitWindow` is limited has the background priority. Before, it took the CPU time that the window had freed, so the window shrank further.
A priority leaves no core idle, and the tester's two cases against the pacer pass. With TLS, 12 nodes on one core and 4,000 senders, handshakes fell from 38% of the CPU time to 15 to 22%.
Thousands of lines a second, over each 3 s from 6 to 30 s, at a load average of 70 to 150:

| Clients | Before; three runs | After; five runs |
|---|--:|--:|
| 1,200,000 lines/s; they leave a gateway whose probe is late | 0 to 41; 2 to 43; 0 to 7 | 16 to 126; 11 to 64; 7 to 68; 18 to 76; 8 to 72 |
| 800,000 lines/s; they leave after 3 s | 0 to 22; 0 to 4; 2 to 9 | 32 to 82; 6 to 62; 0 to 8; 2 to 22; 0 to 17 |

**So the second kind still collapses.** Those clients leave before their refusal, and the event loops then spend most of the core, without one dominant cost. In single runs, neither
refusing after 1.5 s, nor polling for credit less often, nor also reading no body without credit gave more than the spread between runs. Without TLS, one run of each kind stayed above 90.

An independent tester (a model) then showed a regression. Beside two busy processes, one stall limited the window for 5 s, and up to 710 of 3,600 new connections got no handshake
within 10 s. Handshakes are now deferred only while the window holds back requests (`DefersHandshakesOnlyWhileItHoldsBackRequests`), and four runs lost none. With that rule, one pair
of runs of the first kind gave 66 to 196 against 18 to 58. For the second kind, nine runs of each version showed no difference beyond their spread.

The test is `TlsHandshakesHaveTheBackgroundPriorityOnlyWhileShortOfCpu`. The cost is that new connections wait longer at such a gateway. If each request needs a handshake, its cost still
bounds the goodput: `load_simulation_known_bug_small-gateways`, which opens a connection for each request, is expected to fail.

## Handshakes in the order of arrival

In `small-gateways`, nearly nine in ten timeouts were of clients that still waited for their handshake. Only one host's connections went newest first. Many hosts with one each were served
in the order of arrival, so each handshake ended just before its client left. `queue_handshake` now moves one that has waited for a second to a flow that all late ones share. A host with over 64 new
connections keeps its own flow. Goodput in the three phases, with seed 1:

| Variant | 5 to 10 s | To 15 s | To 20 s |
|---|--:|--:|--:|
| Before | 0.24 | 0.18 | 0.07 |
| Deferred handshakes newest first | 0.24 | 0.19 | 0.08 |
| That, and refusals after 1 s | 0.21 | 0.23 | 0.10 |
| Handshakes on every core | 0.12 | 0.13 | 0.09 |
| All handshakes newest first, which gives up the hosts' equal shares | 0.17 | 0.26 | 0.25 |
| **The late flow** | 0.20 | 0.26 | 0.28 |

The test is `load_simulation_small-gateways`, which was an expected failure. It passes with seeds 1 to 7.

A real node ran for 3 ms in every 203, on a host with a load average of about 70. Of 3,000 TLS connections from as many addresses in 20 s, it answered 23, 84 and 32 within 5 s
before, and 58, 468 and 334 after. **So it still collapses there.** In three earlier pairs of runs, whose single client process was itself late, the change was worse twice and better once.

**Cost.** Under overload, a handshake that has waited for a second yields to newer ones.

**What remains:** if accepting and refusing the retries alone fills the cores, goodput stays low.

## At full size

On `3982851`, one run each, on 32 cores of which other work took about half:

| Scenario | Data on tmpfs, as documented | Data of all nodes and coordinators on one virtual disk |
|---|---|---|
| `floor` | 2,000,000 lines/s; longest acknowledgement 3.75 s, in the first 10 s | Under 500,000 lines/s for 60 s, and then up to 2,900,000 |
| `many-nodes` | Passed, as did `1eb9553` | No line was acknowledged |

On the disk, staging took up to 1.7 s and etcd lost its leader. Refused clients moved on to other gateways, until nearly every node was connecting to every other, which
filled the cores. Neither [logging on another thread](bug-blocked-log-stops-node.md) nor keeping silent plain connections open, as with TLS, ended that. The latter was not kept.

On `13f44e9`, on tmpfs and an otherwise nearly idle host, `floor` held its rate with a longest acknowledgement of 3.3 s. `many-nodes` raised the load average to 95, and the store had no leader after 20 s.
On `273ea48`, beside other work, it ran to its end with a longest acknowledgement of 3.9 s. The difference was not traced.

## `upgrade` on a busy host

Its links lose 1% of their packets, and their delay comes from processes that compete for the host's cores. Four runs on `273ea48`:

| From | Load average | Ping to a machine | Result |
|---|---|---|---|
| `bf096ee` | 76 to 87 | Not measured | **Failed.** Goodput fell with the first restart, and was near 0 for the last 100 s. The cluster recovered within seconds once the load had ended. |
| `1eb9553` | 64 to 87 | Not measured | **Failed,** with an acknowledgement of 9.9 s |
| `bf096ee` | 40 to 43 | 2 to 10 ms | Passed |
| `273ea48` | 50 to 57, with 4 to 12% of the cores idle at first | 13 to 37 ms, later 2 to 12 ms | **Failed.** 4,000 to 12,000 of 20,000 lines/s while the ping was high, and the backlog drained as it fell |

At that loss, TCP carries about 1 MB/s over a round trip of 20 ms, and the load is 9 MB/s. So the links were probably the limit, which was not confirmed by a trace.
That does not explain a goodput of 0, where peers declared each other unresponsive. No fix was tried. No run lost a line or gave a wrong answer.

## Failed attempts

- The window alone left goodput at 0, because of the refusals.
- A window that opened as soon as the loop had recovered let its backlog in at once, and collapsed again.
- Holding requests for 10 s gave 280,000 lines/s with 36 nodes, twice, but 40,000 on average at 8 s. In `new-agents`, whose clients time out after 5 s, it lowered the goodput to 0.80.
- The window also throttled inserts when a flood of queries made the loop late: their median was 4.6 s against 1.0 s in one pair of runs. It now stays open then
  (`IsNotLimitedWhileAQueryFloodDelaysIt`), so an overload of inserts during such a flood can still collapse.
- The window let a shard that was down delay healthy ones for a minute after one stall of the gateway, as an independent tester (a model) showed: the dead
  shard's requests kept it full. The limit now ends once a request is long overdue while the loop is not late (`RequestsOfAnUnavailableShardDoNotProlong…`).
- A silence timeout of 2 s instead of 0.5 s did not help.
- A pacer that opened as soon as clients stopped leaving gave 1,000 to 40,000 lines/s, because its backlog came in at once.
- A pacer that followed late timers alone gave 85,000 to 216,000. It was rejected, because a busy neighbour would throttle a healthy node's connections.
