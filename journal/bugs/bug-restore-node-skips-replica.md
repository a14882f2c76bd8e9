# `restore-node` reported success for a replica without its parts

**Found by** an independent tester (a model) of restores.

**How it showed.** The only seeded node died while its peers rebuilt. `restore-node` on the peers printed "Restored", copied nothing, and the shard stayed unavailable.

**Cause.** The command skipped every replica that had a log.

**Fix.** It replays the log, and writes each missing file that both the log and the backup name. It fails, and names the remedy, if a block of the backup is then in no file and no object.
Replacing the log was rejected, because it may have acknowledged entries. So was writing the sources of a missing merged part, which may hold lines that have been deleted since.

**A wrong guess.** The refusal first advised `restore-node` on an empty disk. On real processes, such a node could not obtain a part that a deletion had rewritten either, so the refusal now names a new cluster.

**Cost.** A repeated run with tiering checks each object again.

**Tests.** `ReplicaWithALogGetsTheFilesThatItLacks` and `ReplicaThatLacksARewrittenPartIsRefusedAndGetsNoOldFile` in `tests/unit/backup/interrupted_restore_test.cpp`.
