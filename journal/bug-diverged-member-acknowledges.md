# A diverged coordinator can cause a stale read

**Found by** a model, as the remainder of [the divergence within one raft term](bug-equal-raft-terms.md). It is open.

**How it shows.** In a scripted simulation only. A member that was frozen during a rollback holds an entry that no replica has applied. The replicas
verify the quorum's log, and record evidence. Two of them then reach the member before its supervisor discards it, and acknowledge an insert that
only its log accepts. The third, which reaches only the quorum, answers without that insert. If a verifying replica has applied the member's extra
entry, the shard gets no evidence, and that read is refused.

**Cause.** An append does not prove the incarnation of the member that answers it.

**Options.** None was built. Comparing the evidence in each append fails, because raft applies the write of the evidence on the diverged member too.
Comparing the heartbeat fails, because it changes every second. A separate key with the incarnation would work if every append compared it and no node
returned to an earlier incarnation. That changes every append, and earlier releases' coordinators do not write the key.

**Test.** `UnnoticedRollback.EntryThatOnlyADivergedMemberHoldsIsNotAcknowledged` is expected to fail.
