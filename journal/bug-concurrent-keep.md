# Two runs of `backup --keep 1` removed every backup

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** Two commands that started together left the location empty, and one exited with 0.

**Cause.** Both wrote a manifest with the same number. The winner's pruning kept the last manifest by name, which was the one
that the loser then withdrew.

**Fix.** Pruning counts only its own backup and those that existed, alone under their number, when it began. Reading the
protocol showed two relatives. A run that paused after writing its manifest withdrew it although the next backup had counted
it as kept; a manifest now names its predecessor, which then stays. And a loser that was killed before its withdrawal could
hide the complete backup of the same number; a restore now takes the one whose files exist. A lock object was rejected,
because a killed command would leave it behind.

**Cost.** The manifest has one more trailing field. `--keep` may keep an extra backup after a collision. If two colliding
runs both withdraw, and one of them pauses before doing so for the length of a third backup, that one keeps N - 1 backups,
but always its own. `BackupTest.PruningKeepsItsCountWhileTheSecondOfTwoCollidingRunsIsPaused` is expected to fail.

**Test.** `PruningDoesNotCountAManifestThatAConcurrentRunWithdraws` and the two tests after it in
`tests/unit/backup/backup_test.cpp`.

**A second bug, in that fix.** Another independent tester (a model) showed that a run deleted its own files if the next run pruned
its manifest between its listing and its read, and the next run needed those files. A run now always spares the files of the
manifest that it holds in memory. Test: `BackupTest.RunWhoseManifestTheNextRunHasPrunedKeepsTheirCommonFiles`.
