# A process that is restored with its memory votes and answers

**Status.** Open. The attempt failed.

**Found by** a model's reading of the limits; see [undetected rollbacks](bug-undetected-rollback.md).

**Argument.** A and B acknowledge a line that C lacks. B then returns to a snapshot of its memory and disk, and A stops. In a second run B was only paused, and nobody inserted the line.
B and C have the same state in both, so a read that asks only those two answers without the line. The process has no signal of its own. Its monotonic clock continues, and its
wall clock is corrected only after it may have answered. A hypervisor's generation id could be one, but not every hypervisor has it, and no test here could exercise it.

**Attempt.** So a read must also hear from A or from the store. `probe_peers` required both peers, and otherwise fell back to the verified store. Six scripted tests failed. Among them were
`StoreLoss.RefusesInsertsAndDeletesNothingUntilRestored` and `Scale.RebuildingPeerProvesFreshnessWithoutTheStoreOrTheThirdReplica`, where two replicas must answer alone, and
`RecoveryFailure.OnlySourceOfACloneKeepsItsReadLatency`. Every read would also send twice the probes. It was undone.

**Extent.** The line is still on A and in the store's log, so both replicas catch up at their next poll. It is lost only if A's disk is lost before that.

**Test.** None: the simulator cannot copy a running process.
