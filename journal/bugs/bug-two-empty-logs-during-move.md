# restore-log accepted two empty logs during a move

An independent tester (a model) found this on real processes. Acknowledged lines were missing after a restore without
flags.

**Cause.** `check_log_count` counted the retiring node's log, which may be arbitrarily old.

**Fix.** Only voters count.

**Cost and limits.** A voter that has never had a log counts as a lost disk. Let B lag, and let D be that voter. In one history D never
starts, and A and the store are lost. In another, D starts, acknowledges lines with A, and both are lost with the store. Every surviving byte is the
same, so the restore needs `--allow-data-loss` even where nothing is lost. That was first taken for unavoidable, but a move's target
[need not vote before it has a log](bug-disk-loss-during-move-stops-shard.md). A new shard's third replica must, since the shard has to start without it.
`UnstartedShard.RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk` is expected to fail.

A saved map that predates the move would tell an unstarted D from an erased one, but not from one whose disk was rolled back. Trusting it would turn
that refusal into a silent loss, so it was rejected (`RestoreIsRefusedIfTheReplicaRanAndItsDiskWasRolledBack`).

**Test.** `SupersededReplicas.LogOfARetiringNodeDoesNotExcuseTwoEmptyLogs` failed before the fix and passes after it.
One assertion of `RestorePlan.NeedsEveryReplicaAndAtMostOneIncompleteLog` demanded the bug, and was inverted.
