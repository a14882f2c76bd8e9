# A returning machine's blocks were quarantined, and then expired

An independent tester (a model) found this on real processes. Blocks that could have been appended went to the
quarantine.

**Cause.** `find_branch_point` assumed a fork at block 0 when the returning log had trimmed the shared point.
Separately, one machine's clock and map decided when quarantined files were deleted.

**Fix.** The `StartEpoch` records bound the fork. Quarantined files no longer expire. A second tester found that the
bound can precede a fence that both histories have, which quarantined the whole branch. `StartEpoch` now records the kept
log's last fence.

A fork before the deduplication window was quarantined too. A merge drops keys only from a part that spans over an hour and
3,600 blocks, so the holder now searches the parts for its keys, and sends the block again. Searching only the hour after the fork was
rejected, because an operator who has given lines up may send them again much later.

A fence after the fork quarantined every block, although a widening moves only some services. A block is now appended under the last fence if none of
its services or aliases has changed its group: a retry then has the same pieces, keys and shard
(`Routing.ReturningBlockIsAppendedUnlessOneOfItsServicesHasMoved`). That costs a read of the map for each such block.

The other causes of a quarantine have no exact fix in the stored format. A part does not say which rows belong to which
key. Subtracting the rows of the kept block fails, because a line without a timestamp gets another one at each attempt, and
equal lines of different batches would cancel. Once the kept history has dropped its keys, nothing tells whether it stored
a retry. A moved service belongs to shards that never saw the block's keys. `tests/cluster/test_quarantine_recovery.py`
has that case, and `tests/simulation/returning_block_test.cpp` the others; shared keys were [fixed later](../shared-batch-keys.md). Appending only the rows that no deletion may cover
fails as well: with the block's keys, a retry would be acknowledged without the other rows, and without them it would be stored twice.

Appending a block with a moved service anyway was tried. The retry in `ReturningBlockIsAppendedUnlessOneOfItsServicesHasMoved` then stored a piece twice, and queries for the service skipped the shard that held it.
Gateways treat a shard's answers about the time before its fence as final. A given-up routing change is the same case without the map that says which services it moved, and a forgotten deletion is a deletion without even its tenant and time range.

No node deletes a quarantined file, and a removed node that holds one exits with an error that names the directory.

**Cost and limits.** They outlive the retention until the operator deletes them. The search reads up to 2²⁶ keys for each 200,000 rows.

**Test.** `SupersededReplicas.BranchLongerThanTheRetainedEntriesIsAppended` failed before the fix and passes after it.
So do `BranchIsAppendedOnceAfterTheDeduplicationWindow`, `WrongClockDeletesNoQuarantinedBlock` and `Routing.FenceBeforeTheForkDoesNotQuarantineABranch`.
