# Rollbacks that no lease can show

**Found by** a model's reading of the documented limits: an external etcd that is restored within 4 s, a process that is
restored with its memory, and nodes of 0.1.0 can each start a second history.

**Fixed.** After a fast restore, a lone replica trusted its lease until its next poll, and answered stale. The read that
proves freshness now returns the heartbeat too, and an earlier one ends the lease at once. If a second history does arise,
[the other branch is recovered](bug-fork-taken-for-prefix.md) instead of deleted.

**Second fix.** A replica that had seen no later heartbeat than the snapshot's still answered stale, in three of three runs on a real etcd. The
store's contents cannot show such a restore, and neither can the raft term, which may repeat. But a restore restarts every member, which ends its
connections. Where the nodes write the heartbeat, a lease now counts only if no member that answered was reconnected since the lease's start.

An independent tester (a model) showed that the restart of one member of three then stopped a lone replica. Open connections to a majority now
keep the lease too, and its holder reconnects to a restarted member at once. The same tester showed that the first connection to the leader ended the lease, so a
member's first response now counts as continuous while an earlier member stays connected (`EtcdResend.*ConnectionTime*`).

**Third fix.** A tester (a model) suspected that an open connection to the answering member was too weak. That member may have been frozen, and have
missed a write that the other two then lost. The lease now needs open connections to half of the members, whichever one answers
(`EtcdResend.RestartOfAMajorityBesideTheAnsweringMemberAdvancesTheConnectionTime`). A node that reaches only one of three members therefore holds no lease.
At first this voided the first lease of a node that had started before etcd, and with it the evidence of the bootstrap. A lease now begins only once those connections are open (`NodeLease`).

**Fourth fix.** An independent tester (a model) reproduced that, and showed a sibling: etcd froze, and its address moved to a copy. The connection whose request hung
still counted as open, so the new one was no reconnection. It now is one until an older connection answers
(`HttpTest.NewConnectionBesideASilentOneCountsAsAReconnectionUntilThatOneAnswers`).

**Cost.** A restart of a majority of an external etcd starts a new incarnation, however short it is. Two current replicas verify that within
seconds, but a lone one answers no fresh read until a peer returns.

**What no fix can reach.** In each remaining case the answering replica sees what it would see in a run in which it must answer:

- **An HTTP proxy** keeps the nodes' connections open while the etcd behind it is restored. The replica that missed the write sees a gap of under 2 s, the same data and a later raft term. So does it after an election, through which AV2
  promises answers. Only the two replicas that acknowledged know more, and they are down. Ending the incarnation with each term would trade that promise for this one, and still miss a restore that repeats the term. A watch stream would
  end with the restart, but a proxy that buffers or times out responses ends it too, and etcd's own proxy hides it.
- **A process that is restored with its memory** has, by definition, no trace of what it confirmed later. To its peer it equals one that was paused, and both may lack the store and the third replica, through which M7 promises answers.
- **A node of 0.1.0** runs its own start rule, and two of them form a quorum without any code of this release. An upgraded replica could refuse to count one until the third has answered, but that one's own answers would stay stale.

**Test.** `DamagedStore.LoneReplicaNoticesARestoreThatWasShorterThanTheLease` and `tests/cluster/test_external_store.py`. The first three
tests of `tests/simulation/known_rollback_bugs_test.cpp` are expected to fail. No test has a binary of 0.1.0, so the third emulates its start rule, and first shows that the present rule prevents the stale read.
