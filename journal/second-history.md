# Preventing a second history

## Problem

100,000 random seeds broke no promise, but four scripts on real processes lost acknowledged lines under default settings.
The shortest: C is down while A and B acknowledge. After a power cut, B's machine boots from a snapshot, which rolls back
both its replica and its coordinator. B and C now form a quorum of replicas, and their coordinators a quorum of the store,
and neither has the entries. They answered stale, acknowledged a fork, and `restore-log` then kept the fork.

The simulator missed it because its fault model was ours: each round drew one loss, either a machine or a rollback, and the
documented limits were excluded. We had treated the store and the disks as independent, although they share machines.

## What can count as evidence at a start

| Option | Verdict |
|---|---|
| The store continues my log (0.1.0) | Wrong: the store may have gone back with the disk. |
| Inodes, file times, a clean-shutdown marker | A snapshot keeps all of them. |
| Always wait for both peers | Safe. But then a node cannot restart while a peer is down, so one dead machine and one restart stop a shard. |
| etcd's term and revision with unbroken polling (`StoreContinuity`, which 0.1.0 used for lone reads) | It lives in one process's memory, so a restart loses it. Any election also ended it. |
| An incarnation id under a lease that exists only in memory, plus a record per shard that two current replicas verified the store in it | Chosen. |

The lease turns "the store was never rolled back" into something that a process which has just started can check: it writes
a challenge, and sees a holder advance the heartbeat past it. A heartbeat alone is not enough, because a delayed copy of an
old heartbeat transaction can commit on a rolled-back store (`DelayedCopiesOfOldHeartbeatsProveNothing`).

It costs about three small store writes a second for the whole cluster, and 3 s at a cold start of the coordinators. After a power
cut of everything, one machine that stays down blocks its shards until an operator gives it up. We found no evidence that
separates that case from the script's: to B and C they are identical.

## The branch that is not kept

| Option | Verdict |
|---|---|
| Delete it (0.1.0) | Loses acknowledged lines with exit code 0. |
| Append it in `restore-log` | Works only for replicas that answer, and only for unmerged parts that fit one transaction. Kept for that case, since with one disk empty either fork may be the acknowledged one. |
| Its holder offers each block, checked against the key index | Chosen for the rest. It also works when a given-up machine returns a day later. |

A part does not record which rows belong to which key, so a block that shares only some keys cannot be split. It is
quarantined. Appending it would store retried lines twice, and skipping it would lose the others.

## Positions

Adding an epoch to every position and cursor would have changed the format that clients parse. A restore instead jumps the
position to a multiple of 10¹², and the log records which earlier positions are still valid. A rollback without a restore can
reuse the position of an entry that was never confirmed, so a tail cursor carries the chain hash in exactly that case.

## What the wider fault model found

- An appended block kept its old insert time, and retention takes the expiry of a part as proof that all earlier ones have
  expired. A restore now raises the time to that of the part before it.
- A replica that already awaited a checkpoint, and whose own log `restore-log` then kept, waited forever: it asked only its
  peers for a checkpoint of the new epoch (seed 1,094). It now tries its own log first.
- A delayed write replaced a shard's evidence with that of an earlier incarnation (2 of 60,000 seeds). That is safe, but the next
  restart with a peer down would have needed an operator. Replicas now record it again after 5 s, 10 s and so on.
- With one disk old and a second machine given up, the third replica's log can name a part that it has not fetched yet. The restored
  shard was then unreadable, even after the given-up machine returned, if that had merged the part away (2 of 100,000 seeds).
  `--give-up` now refuses that case. Cutting the log before the part would hide later blocks that the survivors do hold. Replacing
  the part with an empty one would let the shard serve again, and is not built.
- A recovered block keeps the keys of its deleted batches, so a retry is acknowledged and stores nothing. The simulator's checker
  found a block's batches only by their rows, and reported a loss (seeds 52,318 and 83,267). It now also reads those keys.
- The independent check rolled the store back to a shorter retention on an idle cluster. No log had changed, so the shards started,
  and dropped every line. Asking the peers for their maps would not do: the only node that had the new map may be the one that
  lost its disk. So each shard logs the setting, which makes the rollback visible, and the greater of log and map applies.
- Once health included the coordinators, the shortest script stayed degraded in 5 of 6 runs. The intact coordinator had committed
  entries that the rolled-back quorum lacked, so its etcd never became ready, and its 5 s marker had not advanced in between.
  A member that does not vote within about 15 s of its start, while the others have a quorum, now rejoins as a learner.
