# Only a successful poll and a supervised store are evidence

**Problem.** Three known stale reads shared one cause: a replica took the absence of bad news for proof.

1. Failed polls extended the map lease, so two replicas that were cut off from the store and the third kept answering after the operator had replaced them.
2. With an external etcd, a node's store lease lasted while its connections stayed open. An HTTP proxy keeps connections open across a restore of etcd.
3. Two members of an external etcd could return to old disks beside a third that did not.

## The map lease

| Option | Result |
|---|---|
| Failed polls count (the former rule) | Stale reads after a give-up. `journal/bugs/bug-superseded-process.md` shows that the two old processes receive the same messages as in a harmless outage. |
| A successful poll, or agreement of all replicas, renews a 5 s lease (the first plan) | Still stale, by reading. The third replica can agree with two old processes, learn their new addresses a moment later, and then let the new processes start while the old lease has 5 s left. The new processes wait 5 s from their registration, not from that agreement. |
| A new process also waits 5 s after its peers agree | It would have to remember across restarts, for each shard, that it is new. Without the store it cannot know, so every restart in an outage would wait. |
| **Agreement grants no lease, and is repeated for each read or confirmation** | Chosen. It deletes the state. Without the store, a read costs one more round trip, to both peers. |

A process also used to begin with a lease that no poll had given it, and a restart within 5 s of a registration skipped the wait. The lease now starts
expired, and the file `address_changed` carries the wait across a restart.

**Cost.** While two coordinators are down, a shard that has also lost a replica refuses fresh reads. An earlier attempt was undone for this reason. We now
prefer the refusal, which names `allow_stale`.

**What remains.** Three old processes that are all replaced, and still reach each other but not the store, agree with each other. Refusing them would stop every query in each outage of the store.

Two old processes also regain the lease from a store that has lost their replacement, and then answer stale. Granting no lease while the store lacks the node's map
closed that for a wiped store, but not for a rollback. It also ended queries after the loss of the store and one disk, which is within the fault model
(`StoreLoss.RefusesInsertsAndDeletesNothingUntilRestored`), so it was not kept.

## The external store

Nodes no longer write a heartbeat, and ignore one that a node of 0.3.0 writes. That deletes the tracking of connection times in the HTTP client, the
etcd client and the lease, and the hand-over of the lease at the bootstrap. Removing support for an external etcd was rejected, because the manual documents it.

Without the store's evidence, the replacement of a dead node would wait for that node. Answers from two current voters now count as start
evidence, because one of any two voters has each acknowledged entry.

**Cost.** With an external etcd, a lone replica refuses fresh reads, and a starting replica waits for a dead peer or a give-up.
