# A returning machine's blocks were quarantined, and then expired

An independent tester (a model) found this on real processes. Blocks that could have been appended went to the
quarantine.

**Cause.** `find_branch_point` assumed a fork at block 0 when the returning log had trimmed the shared point.
Separately, one machine's clock and map decided when quarantined files were deleted.

**Fix.** The `StartEpoch` records bound the fork. Quarantined files no longer expire. A second tester found that the
bound can precede a fence that both histories have, which quarantined the whole branch. `StartEpoch` now records the kept
log's last fence.

The other causes of a quarantine have no exact fix in the stored format. A part does not say which rows belong to which
key. Subtracting the rows of the kept block fails, because a line without a timestamp gets another one at each attempt, and
equal lines of different batches would cancel. Once the kept history has dropped its keys, nothing tells whether it stored
a retry. Across a fence, the block's services may belong to shards that never saw its keys. `tests/cluster/test_known_restore_bugs.py`
expects that case to fail.

**Cost and limits.** They outlive the retention until the operator deletes them. Blocks with partly shared keys, across
routing fences, or after a fork older than the deduplication window are still quarantined.

**Test.** `SupersededReplicas.BranchLongerThanTheRetainedEntriesIsAppended` failed before the fix and passes after it.
So do `WrongClockDeletesNoQuarantinedBlock` and `Routing.FenceBeforeTheForkDoesNotQuarantineABranch`.
