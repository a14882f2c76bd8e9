# A damaged part of an abandoned branch was deleted

**Found by** a model that read `BranchRecovery`, and reproduced in the simulation.

**How it showed.** One flipped bit in a returning machine's part discarded all of its blocks, although it was the only copy.

**Cause.** Only a damaged copy of a lost part was quarantined. A part whose damage was known before the checkpoint did not even count as abandoned.

**Fix.** Both are quarantined as whole files, unless the part is only an unproven prefix in the shard's first epoch.

**Second fix.** An independent tester (a model) found that `export-quarantine` stopped at such a file, and omitted the intact ones after it. It now names the file and goes on
(`test_returning_block_that_a_deletion_covers_is_quarantined`).

**Cost and limits.** The export reads such a file only up to the damage. In a restored shard, a damaged part of a trimmed prefix is quarantined too.

**Tests.** `DamagedBranch` in `tests/simulation/recovery_failure_test.cpp`.
