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

**Cost.** The manifest has one more trailing field. `--keep` may keep an extra backup after a collision.

**Test.** `PruningDoesNotCountAManifestThatAConcurrentRunWithdraws` and the two tests after it in
`tests/unit/backup/backup_test.cpp`.

**A second bug, in that fix.** Another independent tester (a model) showed that a run deleted its own files if the next run pruned
its manifest between its listing and its read, and the next run needed those files. A run now always spares the files of the
manifest that it holds in memory. Test: `BackupTest.RunWhoseManifestTheNextRunHasPrunedKeepsTheirCommonFiles`.

**A third bug: one backup too few.** If two colliding runs both withdrew, and the second paused before doing so, a third backup saw its manifest alone under
its number, counted it, and kept N - 1. Another listing before the withdrawal would only have moved the pause. Now a run writes an empty marker, lists again, and only then decides.
A later backup writes its manifest, and then lists the markers. So either it does not count the manifest, or the paused run sees that it was counted and keeps it.
The run reads every concurrent manifest for that, not just the first, and a backup that begins during a collision marks the colliding manifests and their predecessor, since no lasting manifest may name them. That keeps up to two extra backups until they age out, also after a killed loser.
Markers only lower the count, so no backup is removed that was kept before. Earlier releases ignore them.

A lasting marker for the collision's number was rejected: two schedules that always collide would never prune. The cost is one listing for each `--keep`, and three more requests after a collision.
Tests: `PruningKeepsItsCountWhileTheSecondOfTwoCollidingRunsIsPaused` and the four after it.

**A fourth bug, partly fixed: a paused run whose successor withdraws.** An independent tester (a model) of the backup tools overlapped four runs. Run 3 paused
after writing its manifest, 5 named 4 as its predecessor, and 4 withdrew. Pruning skipped 4 and counted 3, which then withdrew too, because no manifest named it.
Pruning now counts a manifest only if the next one that is present, unmarked and alone under its number names it or names none. That only lowers the count.
It costs a second read of each kept manifest, and one extra backup for each gap in the chain, also one that an operator made by deleting a manifest.
Test: `PruningDoesNotCountAPausedRunWhoseSuccessorHasWithdrawn`.

**Still open.** If run 2 is paused at the same point as 3, it is counted and withdraws after 3. Counting nothing before a gap would cover that, but
would keep up to twice as many backups, and was not built. Expected failure: `PruningDoesNotCountTwoPausedRunsWhoseSuccessorHasWithdrawn`.
Two other open bugs of overlapping runs are [repeated-manifest-upload](bug-repeated-manifest-upload.md) and
[killed-run-is-newest-backup](bug-killed-run-is-newest-backup.md).
