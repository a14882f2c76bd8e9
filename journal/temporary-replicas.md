# Temporary replicas

## Problem

A shard whose machine had failed ran on two voters for 30 minutes, and for a whole site's outage. An agent's batch touches nearly every shard, so a second failure stopped the cluster.
In stress runs of release 0.3.0, one stopped shard of 60 took goodput to zero in 16 s. A site's outage and one clean reboot left 15 of 60 shards down until an operator gave the site up.

## Options

| Option | Why |
|---|---|
| **Move the replica after 10 s, and back** | Chosen. Both moves are the existing replica change, so no safety rule changes. |
| Two witnesses for each shard, and quorums of three in five | Not built; see the comparison below. |
| Log a voter set of two on three machines | Not built. If one of the two fails before the third is readmitted, the other two cannot continue, which they can today. |
| One survivor replaces its peers, with the store as arbiter | Unsafe: after a rollback of the store the two replaced replicas acknowledge a second history. |
| Repair after 10 s, without a way back | Every reboot would copy the machine's data, and a site's outage a third of the cluster's. |

## Results

Real processes on loopback, 60 shards, 100,000 lines/s and 30 queries/s, on a shared 32-vCPU host at load averages of 50 to 150.

| Run | Release 0.3.0 | With temporary replicas |
|---|---|---|
| Two of 24 machines with a common shard | 51% of mixed inserts failed, and goodput fell to zero (2 s apart) | 25 s apart, three runs of three: no probe failed; goodput 100% |
| A site, and later a machine with a coordinator | 15 shards were down until a give-up (10 s apart) | 30 s apart, three runs of three: no probe failed from 20 s after the reboot, with no command |
| Until every shard has three voters | 30 minutes, or never | 11.5 to 14.0 s in 26 outages, of which one was a site with the observer |
| Longest acknowledgement across both moves | | 1.0 to 1.2 s, at a part interval of 1 s |
| Until healthy after the return | | 13.2 to 15.7 s for a machine; 5.5 s for a site |
| `flapping`, four rounds with 0.5% packet loss | | Every check of the history passed; convergence within 4.6 s |

Failures that are 2 s or 10 s apart still stop a common shard, as before.

The `slow-restarts` scenario counts the bytes that temporary replicas clone, as a share of all stored bytes.

| Version | Cloned |
|---|--:|
| First | 13% |
| A retiring temporary replica fetches no merge result | 4.5% |
| A retry fetches a merged part only at its second request. This was a wrong guess at the cause. | 5.6% |
| A former temporary replica still postpones after its own node's restart | 0 |

The last cause was real history. A retired replica is deleted only while all three others answer, and one each second, so in a rolling restart some outlasted their own node's turn.

With 600 shards on 12 nodes and a frozen site, every shard had three voters after 15.4 and 15.7 s, and no acknowledgement during the moves took over 1.3 s. The return took 53.5 s, because
each finished move updated the cluster map by itself. One update for all of a node's finished moves made that 6.2 s.

## Comparison with witnesses

The witnesses' figures are estimates from their design, which was never built.

| | Temporary replicas and copysets, measured | Witnesses, estimated |
|---|---|---|
| Second failure after 12 s or more | Survived, with no refusal | Survived |
| Two failures at once | A shard stops for 17% of the pairs on 24 machines and 6 to 7% on 100, instead of 57% and 35% | Survived |
| A site, and later a machine | Survived | Survived after a reconfiguration like ours, which they need too |
| A power cut after which one machine stays down | Needs a give-up, unless the machine had temporary replicas before | Starts unaided |
| Machines needed | 4 | 5, and 6 for repair |
| Cost without faults | Two probes for each node every 2 s | Every entry on five disks, and two probes for each fresh read |
| Full copies of an acknowledged block's history | Two replicas while one is absent | One, while two are absent |
| Safety rules changed | None | Every rule that counts to two, and the start rule |

The simulator found no violation of a quorum, start or freshness rule, from the first run on. The one loss that it found was in the recovery from two incomparable give-ups, whose assumption a voter
without history broke. Witnesses are such voters in every shard at all times, so that class of bug would be their main risk. They remain the only answer to simultaneous failures and to the power cut with a missing
machine. Build them if those prove common; temporary replicas would still be needed for sites.

## Where the design was wrong or needless

- **"Skip the parts that end before the replica joined"** needs a record of that block. "Postpone each part of which it holds no block" needs none, and survives a restart.
- **The temporary replica would have fetched the history after the return,** while it retires. It now keeps postponing. My first rule covered every retiring replica that rebuilds, and a scripted test showed that
  a replaced node's copy can be the last one. So the rule covers only former temporary ones.
- **A retry in a large old part would never be confirmed** behind a broken link between the two peers, although both are active. A second request for the block now fetches the part. Fetching small parts at the first request copied history for every retry.
- **A confirmation of no blocks asked for block 1,** and so copied the oldest part after every change of the retention. Five of the first 1,500 seeds found it.
- **`can_merge` needs no rule.** The last replica owns a merge only if neither other can.
- **The return does not wait for the replica to catch up.** A current log suffices, and the shard is then in the same state as after any restart. It waits only if the temporary replica is complete and the other is not.
- **A return at once when a peer is down is worse than waiting.** The shard has two live voters either way, and the node that has just started is the likelier to fail again.
- **No limit of 100 moves a second.** A batch waits for its slowest shard, so spreading the pauses would lengthen them.
- **A silent machine was asked first** while the change was pending, which would have paused inserts for a timeout or two.
- **The store's evidence lacked a new replica's address** for up to an hour, so it counted for a process at any address. That was true of every move.
- **A former temporary replica could join again while its node was deleting it,** because that node's map was old. The loss of one real disk then counted as two. One seed in 3,000 found it.
  The node now offers its log only if its own map places the shard there. An append that is delayed beyond a whole further move can still name a deleted log; the shard then refuses, and loses nothing.
- **The kept history's holder may lack the common blocks.** With the chosen log only on a temporary replica, `--allow-data-loss` made the other replicas delete their own differently merged copies. One seed in 3,000 found it.
  Refusing the choice in `restore-log` would not suffice, because replicas can take that log from the store by themselves. They now remember such copies until their rebuild ends.

## Remains

- Retired replicas are deleted one at a time, with a pause of 2 s for each that must stay.
- A shard has one move at a time. During a long drain or rebuild, and beside a temporary replica, a further failure leaves it with two voters.
- The observer's timers restart when it fails, which adds up to 2 s and a probe's timeout.
- A reachable node with a full or stalled disk gets no temporary replicas.
- A temporary replica removes no abandoned staged file while it lacks the history, and delays the collection of rewritten objects.
