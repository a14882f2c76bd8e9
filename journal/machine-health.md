# One health score

## Problem

Failure detection saw silence, not slowness. A machine with 48 busy processes caused acknowledgements of 7.5 s, and an etcd
leader on a slow machine 11.9 s. Inserts and queries ranked replicas separately, each with its own timers.

## Replicas

A period of 250 ms is slow if most of a machine's latencies in it are over three times the median, and three such periods demote
it. The store's time is left out, because all machines share it. Each node judges for itself: a writer named in the cluster map
would need the store for every handover, just when the store may be what is slow. In `bad-machines` of the load simulator, a
frozen machine, 200 busy threads, 150 ms of delay and a sixteenth of the link rate give maxima of 1.1 to 2.3 s.

The price is that one gateway's mistake gives a shard two writers. Mistakes that were found:

| Mistake | Now |
|---|---|
| A gateway with half of its CPU stolen blamed a dozen writers (8.6 s) | No sample counts while its own timers are late. A silence that ends within 80 ms moves nothing. |
| A gateway with a full link handed over a machine a second, and the resent pieces overloaded etcd | A writer gets 0.6 s more while the gateway's link is congested |
| In a burst, pieces that had missed a seal made healthy writers overdue | The same while the writer still acknowledges that shard, or is overloaded |

The last change cut the conflicts of `burst-and-storm` by a third or more in three of four seeds, but did not shorten its longest acknowledgement.

## A slow gateway

On separate machines, a gateway lost half of its cores to other tenants, and acknowledgements took up to 16 s while eleven others had room. We
reproduced it by stopping one of three gateways for 92% of the time, in random pauses of 60 ms, under 600,000 lines/s. Inserts took up to 6.6 s and none was
refused: they queued in the sockets, where no credit sees them.

| Option | Verdict |
|---|---|
| Refuse everything while late | Not built. A client with one URL would get nothing from a gateway that can serve half. |
| Fail `/ready` whenever late | Not built. A common cause would take all gateways out of the balancer. |
| Refuse the excess and close each time | Not built. A handshake costs more than the insert. |
| Close connections after each response while demoted | Not built, for the same reason. |
| **Compare with the gateways that have clients, fail `/ready`, and close each connection once** | Chosen |

The signal is the time since the event loop last slept, because a saturated loop still runs its timers between slices of the backlog. The loop's test
for spare time used its CPU time, which stays under a half on a stolen core, so it kept decoding on the saturated thread. It now uses the time awake.
The price is more offloading on a busy host: at 1M lines/s, one gateway's workers decoded for 0.28 and 0.31 cores, against 0.19 and 0.23 in a build
that also had larger groups. It was not measured alone.

| Longest acknowledgement in each second of the fault | Seconds over 2.5 s, of 24 | Maximum |
|---|--:|--:|
| Before | 13 | 6.6 s |
| Demotion | 4 | 4.8 s |
| Also 503 instead of a wait for credit, on connections that will close | 2 | 5.0 s |

One run each, on a host with a load average of 20 to 75; another, at 186, was behind before the fault began. The slow seconds follow the fault's start and the gateway's first return, after 10 s: a demoted gateway has no load by which
to judge itself. In the simulator's `slow-gateway`, which steals 90% evenly, the maximum is 2.0 s, and the p99 is 1.03 s from the fourth second on.

Refusing at once later cost one simulated request 3.0 s, a second of it for `Retry-After`. Such a request now waits for 1 s first, and seeds 1 to 3 give
1.9 to 2.0 s. The real processes were not measured again.

On separate machines, a query flood then demoted one of two gateways, because its loop never slept, and the other got every client: inserts took 25 s.
A demotion now needs two fast gateways.

## A gateway with a slow link

The cause was [fixed later](bugs/bug-late-pings-throttle-links-with-room.md), without a demotion.

When 2M lines/s began on 87 idle machines, acknowledgements took up to 43 s for 100 s. Of the twelve gateways, we examined four, and only one had refused inserts. Other tenants took 2.2 of its 4 cores,
so its pings were late, and its link window stayed at the minimum of 128 KiB. The guaranteed rate was zero, because no traffic had flowed unthrottled yet. Its event loop used a quarter of a core and was prompt, so it never demoted itself.

| Option | Verdict |
|---|---|
| Let the guaranteed rate rise to the throttled throughput | Not built. With its headroom of a quarter, it would grow beyond a link that is really full. |
| Count the time since the link's queue was last empty | Not built. A long export would demote a gateway whose uploads do not wait. |
| **Count the age of the oldest upload that waits for link credit as the gateway's delay** | Built in `207f221b`, and reverted. The comparison with the other gateways was unchanged. |

In the simulator's `slow-gateway-link`, one gateway's packets are 60 ms late when uploads of 500 kB begin. Before, the longest acknowledgement was 20 s, and 110 inserts had no response at the end. With the change, the gateway
demoted itself after 1.4 s, the longest took 5.6 s, and the limits held from the sixth second on. The 5.6 s are uploads that already waited at the demotion: they are refused after 3.5 s and repeated a second later.
Ending their wait early would need them to queue again, which changes their order under overload. On the same 87 machines, [the next cold start](main-job.md#release-040-for-a-full-hour) took at most 4.1 s, but no gateway was as slow then, so that run does not show the gain.

**`upload-flood` then suggested a harm.** Its clients send three times the links' rate to two gateways, and know no others. The other four nodes had idle links, so they counted as fast gateways with room.
Both loaded gateways demoted themselves, 16 times in all. A demoted gateway closes its connections and refuses after 1 s instead of 3.5 s, so the same bodies probably crossed the full links more often. Goodput was 25% of the links' rate,
against a limit of 40% and 42 to 46% in earlier runs. The load simulator had passed all of its scenarios.

Our first guess, that the change made the scenario fail, was wrong. The host took 28% of the processors, and side by side the builds with and without it both failed, at 33% and 30%. But the build with it acknowledged
11.7M lines instead of 14.2M, and demoted its gateways for up to 160 s instead of 10 s. That is one noisy pair.

A possible harm on real processes outweighed a gain that was only simulated, so the change was reverted, and `slow-gateway-link` is an expected failure. A better comparison would count another gateway as fast only if it carries a similar rate of bytes. That needs a field in
the health reply, and was not built.

## The store's leader

| Option | Verdict |
|---|---|
| A node that has demoted the leader's machine asks for a transfer | Not built. Coordinators may have no node beside them, and any of 400 nodes could move the leader. |
| The leader's supervisor resigns | Not built. It cannot tell a slow link of its own from slow followers, and is itself starved. |
| **Each follower compares the leader with the other follower** | Chosen. It takes over only if it and the third member are fine. |

- Probing one after the other would let a follower's own pause look like the leader's, so both probes start together. A follower on a
  lossy link still took over twice in 30 simulated minutes, until the reference became a slowly decaying maximum.
- The first version waited for each probe. A leader that is stopped 95% of the time answers after 0.6 to 1 s, so the takeover came
  after 6.2 s, and an insert took 5.0 s. A probe in progress now counts in every period, and the takeover came after 1.3 s.
- Four probes a second doubled the CPU of an idle store. A healthy leader now gets two from each follower.

`faults.py run bad-machine` starves the leader's machine, which also writes shards. The longest acknowledgement was 2.1 s with
the first version, 5.0 s with one probe a second, and 2.6 and 3.2 s with the present one, on a host with three to five runnable threads a core.
So **the limit of 2.5 s was missed**. In the first of those, a piece that is handed over after 1.45 s still waits for the same slow leader.
A partition, a freeze and a power cut took 1.2 to 1.8 s.

### Meeting the limit

Each of the scenario's senders waits for its previous request, so two slow commits in a row add up. The longest acknowledgement, step by step:

| Version | Longest acknowledgement | What the timeline showed |
|---|---|---|
| As above | 3.6 s | The takeover began after 1.3 s and took 1 s. Gateways demoted the machine after 2.2 to 3.7 s, because it replied once a second. |
| One follower sends `/version` probes | 3.3 s | No takeover: it had read the member list before the members had published their URLs. |
| With that fixed, and pings to a late writer | 1.9 to 3.9 s, in seven trials | A prompt reply or a delayed reference probe postponed the takeover, the starved leader needed 0.6 to 1 s for the transfer, and pieces stayed at a demoted writer. |
| The follower starts the election itself, the supervisor has etcd's priority, and late pieces leave a demoted writer | 2.0 to 2.4 s, in six trials | Takeovers after 0.62 to 0.85 s, demotions after 1.0 to 2.1 s |

Three full runs then passed, with 1.82, 1.91 and 2.33 s, so the margin is small.

The supervisor posts `MsgTimeoutNow` to its own member's peer port. That is etcd's protocol between members, not its client API. If the
other follower's log is longer at that moment, the election fails and an ordinary one follows.

### A leader that is only busy

At 20 million lines a second, three healthy coordinators made 11 takeovers in two minutes. A read of the busy leader was compared with an idle
follower's status, and each taker backed off by itself, so the role rotated. Now a read counts only from 250 ms, and every supervisor backs off at each new term.
If every leader is slow, the scripted test makes three takeovers in five minutes and at most seven in three hours. This was not run at that scale again.
