# Deleted lines returned after a restore from an old log

**Found by** a model, as a gap in [the fix of the empty restart](bug-empty-restart-forgets-deletions.md).

**How it showed.** In the simulator, a replica missed a deletion. One of the other disks was lost, and the third log was damaged before the insert. After
`--allow-data-loss`, the replica returned and appended the deleted lines.

**Cause.** A returning block is checked against the deletions in the kept log, which may lack acknowledged entries.

**Fix.** `StartEpoch` marks the deletions as unknown whenever the logs alone require `--allow-data-loss`: two are empty, damaged or absent, or a node
retired after the kept one ends. Earlier blocks are then quarantined.

**Cost.** After such a restore, the operator must export and insert a returning machine's lines.

**Still open.** A deletion is lost if both replicas that recorded it are lost, rolled back or given up.

| Design, rejected on reading | Why it fails |
|---|---|
| Mark every give-up | A rolled-back disk looks like a restarted one, so no returning block would ever be appended. |

A holder that returns [now repeats its deletions](bug-returning-holder-forgets-deletion.md). Without one no fix exists: every surviving byte equals
that of a history without the deletion.

**Test.** `tests/simulation/forgotten_deletion_test.cpp`. `ReturningBlockStaysDeletedAfterARestoreFromARolledBackDisk` is expected to fail.
