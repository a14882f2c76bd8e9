# A restore without a later insert let an abandoned log win

**Found by** an independent tester (a model) of `restore-log`. `1eb9553` passes this case.

**How it showed.** With correct clocks: two give-ups, a routing change, and one more restore of the live history with no insert after it. After a rollback of the store, the loss of one disk and the
return of the given-up machine, a plain `restore-log` kept that machine's log. All 16 live lines went to the quarantine.

**Cause.** [The order of give-ups](bug-second-give-up-reuses-epoch.md) considered only each log's last `StartEpoch`, and skipped the log if no entry followed that. The live log's earlier give-up then did not count.

**Fix.** Each log counts with its last `StartEpoch` that an entry of that epoch follows.

**Regression, still open.** The next tester (a model) gave up a machine with `--allow-data-loss`, let the other history take inserts and an unused restore, and reinstated the first with an unused give-up.
After a disk loss and a rollback, a plain `restore-log` kept the other history, whose earlier give-up now counts. It quarantined 4 of 16 lines, in 6 of 16 runs against none before. No fix was tried, and it has no test.
The fix stays: the old bug needed no `--allow-data-loss` and no reinstated history, and hid every live line.

**Not covered.** By reading, a restore that finds no two replicas in agreement records no valid position. If no entry follows it, the log's earlier give-ups still do not count.

**Test.** `RepeatedGiveUp.RestoreKeepsTheLogOfTheLaterGiveUpAfterAnUnusedRestore`, whose second case failed without the fix.
