# The manifest of a killed run becomes the newest backup (open)

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** Two runs collided on number 2 and withdrew. A third, begun meanwhile, took 3 and paused before its manifest. A fourth took 2,
succeeded and pruned. The third wrote its manifest and was killed. `verify-backup` selected 3 and exited with 2; a restore selects in the same way.
If the files of 3 still exist, the default is that older backup, which no command reported.

**Cause.** A number is reused after a withdrawal, and `find_backup` skips an incomplete manifest only beside another of the same number.

**Not fixed; no fix was built.** Skipping every incomplete manifest would silently restore an older backup when the newest is damaged. Ordering by
start time would trust the clocks of the machines that run the backups. A fix could keep a record of withdrawn numbers, so that none is reused.
`--backup` and `--restore-backup` select the complete backup, and the next backup ends the problem.

**Test.** `ManifestOfAKilledRunWithAHigherNumberDoesNotHideTheCompleteBackup` in `tests/unit/backup/backup_test.cpp` is an expected failure.
