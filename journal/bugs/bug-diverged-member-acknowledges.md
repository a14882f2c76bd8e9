# A diverged coordinator can cause a stale read

**Found by** a model, as the remainder of [the divergence within one raft term](bug-equal-raft-terms.md). It stays open for an external etcd.

**How it shows.** On real processes, a thawed member applied writes and answered with a key of the lost history. The stale read was shown in a scripted simulation. A member that was frozen during a rollback holds an entry that no replica has applied. The replicas
verify the quorum's log, and record evidence. Two of them then reach the member before its supervisor discards it, and acknowledge an insert that
only its log accepts. The third, which reaches only the quorum, answers without that insert. If a verifying replica has applied the member's extra
entry, the shard gets no evidence, and that read is refused.

**Cause.** An append does not prove the incarnation of the member that answers it.

**Rejected.** Comparing the evidence in each append fails, because raft applies the write of the evidence on the diverged member too.
Comparing the heartbeat fails, because it changes every second. A separate key with the incarnation would work if every append compared it and no node
returned to an earlier incarnation. That changes every append, and earlier releases' coordinators do not write the key.
Removing every absent member after an unchecked start would leave two voters, so that an ordinary second failure needs `restore-log`.
Comparing two members' data in each client would cut off a node that reaches only one. Raising the term by a raft message is too late,
because etcd dials its peers and votes as soon as it starts.

**Fix.** A diverged member can do three things, and each has its rule.

1. It applied writes, because the terms were equal. Before an unchecked start, the supervisor now appends a raft state to etcd's write-ahead log, whose term is
   the time in microseconds plus a random number. It replaces a torn last record, as etcd would, and leaves a damaged log alone.
2. It still answers linearizable reads, from the lost history. A response names the term of the member's last applied entry. The client accepts a read only near a term
   in which a write was applied, and only within the lease time of the previous answer, which no rollback fits into. Otherwise it first sends that member an empty write.
3. It acknowledges entries up to its own commit index without storing them, and votes, so an election can lose a write. The heartbeat now names its raft term
   until every member has applied a write, and the incarnation ends with that term. This was found by reasoning, and not reproduced on real processes.

**Cost.** The supervisor knows the format of etcd's log, which is [tested](bug-unknown-wal-layout.md) with 3.4 and 3.5. A member that starts late after a power cut causes one more election.
Each process sends an empty write at its start and after an outage of the store. The third rule at first [stopped a lone replica](bug-election-stops-lone-replica.md).

**Tried on paper for an external etcd.** Accepting an incarnation only once every member has shown it stops a lone replica, and every restart beside a dead peer, for as long as one member stays away. Comparing a separate key in each
append is not enough: the two replicas then read the diverged member's heartbeat, and follow its incarnation. They would also have to void the evidence, unconditionally, before their first append in any incarnation, and
`1eb9553` writes the heartbeat without that key. Both ways miss old disks whose heartbeat equals the third member's, because the next incarnation then starts on all three.

**Built for an external etcd, and not kept.** Raft applies an unconditional put on the quorum and on the diverged member alike. So the writer put each appended chain point under a separate key, and a lone replica refused
if such a point was not on the store's chain. Two versions ran in scripted simulations, and neither on a real etcd:

| Version | Writes for each append | Passed | Still answered stale |
|---|--:|---|---|
| One key, put after the append | 2 | The test below | The writer died before its put, and a retry was acknowledged as a duplicate. Or a delayed put restored an earlier point. |
| A key for each position, and the predecessor put before the append | 3 | Also the writer's death | The member had missed an entry that the quorum held, and the writer died before its second put. |

In the last case the quorum sees only an append that lost a race, which is ordinary. Every healthy cluster with an external etcd would pay for those sequential writes, the keys need trimming, and earlier releases do not write them.

**Still open.** Nothing raises the terms of an external etcd. `UnnoticedRollback.EntryThatOnlyADivergedMemberHoldsIsNotAcknowledged` now runs without coordinators, and is expected to fail.

**Test.** `test_rolled_back_members_do_not_repeat_the_term_of_a_frozen_one` in `tests/cluster/test_diverged_store.py`, and the unit tests `RaftTerm`,
`DivergedMember` and `UnverifiedMember`.
