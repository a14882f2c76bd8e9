# A returning machine's blocks were quarantined, and then expired

An independent tester (a model) found this on real processes. Blocks that could have been appended went to the
quarantine.

**Cause.** `find_branch_point` assumed a fork at block 0 when the returning log had trimmed the shared point.
Separately, one machine's clock and map decided when quarantined files were deleted.

**Fix.** The `StartEpoch` records bound the fork. Quarantined files no longer expire.

**Cost and limits.** They outlive the retention until the operator deletes them. Blocks with partly shared keys, across
routing fences, or after a fork older than the deduplication window are still quarantined.

**Test.** `SupersededReplicas.BranchLongerThanTheRetainedEntriesIsAppended` failed before the fix and passes after it.
So does `WrongClockDeletesNoQuarantinedBlock`.
