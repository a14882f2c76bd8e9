# A trimmed fork was deleted when its rows showed nothing

**Found by** a model, as the limits of [the first fix](bug-fork-taken-for-prefix.md).

**How it showed.** A returning replica deleted acknowledged blocks if a deletion had emptied the kept history's copy of the
compared block, if a retry had the same block number in both histories, or if no peer held the block.

**Cause.** The comparison looked for a difference in one row, and took the lack of one for a prefix.

**Fix.** A block is deleted only with evidence. The state now records writer sessions, which work like a version vector, so two
states alone give their last common block. A session ends with any failed append, since even one that lost a conflict can
commit late on a rolled-back store. For blocks of earlier releases, and evicted sessions, the old files become abandoned parts.
Each of their blocks is compared after the checkpoint is installed, by its insert time and keys, or else by all of its rows.
The replica can ask itself once it has rebuilt, so peers of an earlier release do not hold it up.

**Rejected.** Reversing the default alone would quarantine deleted lines whenever an ordinary replica had missed a deletion, and
the quarantine blocks the deletion's completion. Sampled chain points prove everything but the last entries, which are the fork.
A hash for each block would add 20 MB to the checkpoint of 30 days.

**Cost and limits.** About 10 bytes in each `CreatePart`, and up to 10 kB in a checkpoint. A replica that stopped under an
earlier release may read its last parts once. It quarantines a block whose keys have expired and whose rows a deletion has
changed ([since narrowed](bug-trimmed-prefix-quarantined.md)). A writer that is restored with its memory, which the fault model excludes, continues its session on the fork. One
comparison of the last block guards that case, if a peer answers.

**Test.** `tests/simulation/trimmed_log_test.cpp`, with and without sessions. Its three `ForkIsKept` tests failed before the fix.
