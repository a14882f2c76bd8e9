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
