# A machine that returned with the only record of a deletion discarded it

**Found by** a model, as a limit of [an earlier fix](bug-old-log-forgets-deletions.md).

**How it showed.** One replica missed a deletion, the second lost its disk, and the third was given up. Queries returned the deleted lines, even after the third
had come back.

**Cause.** Branch recovery handled only blocks. Repeating a deletion had been rejected, because its filter is not stored and its masks end with the rewrite.

**Fix.** The difference between the two copies of a block is the mask. The holder keeps its parts with deleted rows, and sends the checksums of their remaining
rows. A replica masks the others. This deletes by inference, so it has four limits: only blocks that are shown to be common, none that the branch lost,
only the request's tenant and time range, and no more rows than the branch deleted. A damaged file deletes nothing, and a collision keeps a row.

The repetition logs no `ConfirmDeletion`. It does not cover a batch that was stored anew in another block, so the list must still tell the operator to repeat the request.
`CoversABatchThatWasStoredAgainAfterTheGiveUp` is expected to fail.

**No exact fix is possible with these files.** A part lists a block's batch keys, but not which rows belong to which key, and the holder's rewrite keeps nothing of a deleted row. Let the new block
hold the retry and a later batch of the same service, with one row each. Whichever row is the retry's, both machines have the same bytes, and masking the other would lose an acknowledged line.

**Cost.** For each such deletion the holder reads the parts twice, and a replica once, and they are rewritten again. The lines stay visible until then.

**Tests.** `tests/simulation/deletion_replay_test.cpp`, `ForgottenDeletion.AppliesAgainWhenItsOnlyHolderReturns`, and
`test_deletion_applies_again_when_its_only_holder_returns` in `tests/cluster/test_deletion_after_give_up.py`.
