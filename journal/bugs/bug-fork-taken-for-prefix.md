# A fork was taken for a prefix, and deleted

**Found by** a model's reading of the code.

**How it showed.** In the simulator, a returning replica deleted three acknowledged blocks in each of these cases: it had
been replaced on another history of the same epoch; the other history had trimmed the fork; two give-ups had written equal
`EpochStart` records.

**Cause.** Retirement compared positions without hashes. A log that ended before every retained entry counted as a prefix.

**Fix.** Retirement needs the replicas' heads on its own chain, and otherwise recovers its blocks first. Without a shared
chain point, a peer looks up one row of the last block that passes for a common one, and a mismatch starts a binary search.

An independent tester (a model) broke the first version twice: it sampled alias rows, which are equal in every block, and
any deletion in the peer's part made a missing row pass. Alias rows are now skipped, and the peer offers a row of its own.
Blocks that the fork's own deletions have emptied are skipped too (`ForkWhoseLastBlocksWereDeletedIsRecovered`).

Two cheaper comparisons fail. The parts' times and row counts miss a short fork inside a merged part, which is the usual
case. Batch keys expire after an hour.

**Cost and limits.** One more message at the start of a rebuild from an old log. The comparison missed three kinds of fork, and
[was replaced](bug-unproven-blocks-deleted.md). `restore-log` itself still treats such a log's positions as valid.

**Test.** `SupersededReplicas.ReplacedReplicaOnAForkAppendsItsBlocksBeforeItRetires`,
`ForkThatTheStoreHasTrimmedIsNotTakenForAPrefix` and `BranchOfAnEqualGiveUpIsAppended`. `TrimmedPrefixIsNotQuarantined`
guards the ordinary case. `ForkIsRecoveredDespiteADeletionInTheOtherHistory` and `tests/cluster/test_returning_machine.py`
cover the tester's two.
