# Coordinators with empty, old and damaged disks

## Problem

Raft assumes that a member never forgets. If A and B acknowledge a write, A stops, and B returns with an empty or old
disk, then B and C form a quorum that lacks the write. etcd does not prevent this.

## Who may create a store

| Option | Why not |
|---|---|
| Bootstrap when the directory is empty | Two wiped members would form a second store. |
| A `--bootstrap` flag on the coordinator | It stays in a configuration file, and becomes the first option. |
| A control port on each supervisor | One more port to open and secure, and nodes would need its address for `restore-log`. |
| **While its disk is empty, the supervisor listens on etcd's client port** | Chosen. Nodes already have that address and its credentials, and an answer there is itself the proof of an empty disk. |

`cluster bootstrap` and `restore-log` use the same request. It carries a random token, from which etcd derives its
cluster and member ids, so no disk of an earlier store can join the new one.

`restore-log` first required all three members to be empty. That fails in exactly the case that we promise to survive,
the loss of the store together with one machine, if that machine held a coordinator. A majority is enough: the rest can
never reach a quorum again, and joins as a learner when it sees that the new store has no marker for it.

## Recognising an old disk

| Option | Verdict |
|---|---|
| Rejoin as a learner on every start | Exact. But during each restart the store has two voters, so one more failure stops it although two processes run. |
| A marker that changes at each start | Misses a snapshot of a running machine. |
| **A marker that advances every 5 s** | Chosen. It costs 0.6 small writes a second. |

A copy younger than 5 s passes the marker. The check needs a quorum without this member, though, and such a quorum has
committed everything that the member acknowledged; etcd then either catches up or panics, and two exits count as damage.

Wrong turns found while designing it:

- Right after the leader is killed the others have no quorum for up to a second, so a fast restart would skip the check.
  The supervisor waits 2 s for an election, unless a majority refuses connections.
- Checking the marker after an unchecked start looks safer, but when all three disks are old copies, two members can
  stop at once, and each then waits for a quorum that needs the other.
- etcd also exits on a taken port or a mistyped flag, which would have erased a good disk. Both are tested first.
- A member that applied a write which the store later lost can rejoin without an error and answer differently for ever.
  etcd 3.4 binds two hash calls to one gateway path, so the supervisor instead reads its new marker through every member
  and compares value and revision. Only a member that differs from both others discards its disk. This misses a
  divergence that leaves the revision count equal; the replicas' hash chains remain as the defence there.

## Two disks that could not form a quorum

`mix_snapshots_on_five_machines` once ended with one empty coordinator and two that never became ready. Its logs were not kept, and
seed 1 passed when we ran it again. The epochs in its status showed that the round before had rolled the store back beside a running member.
`test_diverged_store.py` now builds that state, and the old build fails it with the same message.

1. B and C return to snapshots and form a quorum, while A runs on with committed entries that they overwrite.
2. A follows the new leader's heartbeats, so its status shows a voter and it counts towards linearizable reads. It never commits again.
   Its supervisor wrote the marker through *any* member and took the store's sequence number as its own, which hid the divergence.
3. The next fault empties C. A and B commit nothing, and `restore-log` needed two empty members.

The marker now goes through the local member, and every quorum probe is a write. A member whose commit index stands still for two diagnoses while
the others commit rejoins as a learner. That leaves a window of some seconds, and damaged disks or different memberships stall a store too. So `restore-log` needed a
way to reach a supervisor whose port etcd holds:

| Option | Verdict |
|---|---|
| Supervisors replace the store by themselves | No: only an operator's command may discard it. |
| `--force-new-cluster` on the longest log | It may keep the diverged history, and the replicas have all that was acknowledged. |
| The empty member announces the request to the others | There may be no empty member. |
| Restart after any long loss of quorum | It would prolong an overload, and offer a good disk while a machine is merely down. |
| **Pause for the lease time once all members have listened for 10 s without a commit** | Chosen. `restore-log` reserves each paused member until it has all three. |

The time counts only while the local peer port answers, which an etcd that is loading or overloaded does not. With one machine gone, one disk
empty and one intact, the operator must still empty the intact one.

## A leader that commits alone

In `roll_back_coordinators_to_diverged_snapshots`, two diverged members and an empty one had a quorum for some seconds. `restore-log` succeeded
in that time, and then the store stalled. We first suspected the rejoining of diverged members, but no member had been stopped.

A raft follower answers an append below its own commit index with that commit index, and compares no terms. A leader with a later term and a
shorter log therefore counts the diverged follower as holding every entry up to that index, and commits alone until its log reaches it.
The follower applies nothing. `restore-log` took one member's commit as proof of a quorum.

| Option | Result |
|---|---|
| Require a write through each member of a majority | Necessary. Alone it repaired a gap of 100 entries, where the store soon stalls, and refused one of 600. |
| Wait for the empty member to rejoin and make the quorum real | We expected this for long gaps. The learner kept exiting with status 0, probably because it took its removed id from the diverged member's list. That member stopped every 24 s, which ended the quorum that it needed to rejoin, and started again. |
| **Require the majority, and pause every suspect member that finds no quorum** | Chosen. `restore-log` reserves the diverged member, the leader stalls, and all three are replaced. Before, only a member whose etcd kept exiting paused. |

No store is formed while any member commits, because a membership that has shrunk to one is a real quorum.

Diverged logs can also carry the same term at the follower's commit index. Raft then takes them for equal, both members apply writes, and only the
comparison of markers among three members can tell. `diverge_first_member` built that state once by accident (entries 34 to 58 of term 3 differed),
because an election followed its snapshots. It now compares the terms.

## The space alarm

etcd's `costTxn` adds up only the puts at a transaction's top level, and under `NOSPACE` it refuses only a transaction with a cost. Appends that
share a request are nested, so they passed. The store could not grow without bound, as we had feared: a separate check compares the file's size with
the quota. A shared request now has a put in its failure branch, which never runs.
