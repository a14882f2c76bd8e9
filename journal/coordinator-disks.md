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
