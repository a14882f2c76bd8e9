# restore-log accepted two empty logs during a move

An independent tester (a model) found this on real processes. Acknowledged lines were missing after a restore without
flags.

**Cause.** `check_log_count` counted the retiring node's log, which may be arbitrarily old.

**Fix.** Only voters count.

**Cost and limits.** If the store and one disk are lost before the incoming replica has a current log, the restore needs
`--allow-data-loss` even where nothing is lost. No rule can avoid that. Let B lag, and let D be incoming. In one history D never
starts, and A and the store are lost. In another, D starts, acknowledges lines with A, and both are lost with the store. Every surviving byte is the
same. Only making D's first start wait for B would tell them apart, and a shard must accept inserts with one replica down while a second rebuilds.
`UnstartedReplica.RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk` is expected to fail.

A saved map that predates the move would tell an unstarted D from an erased one, but not from one whose disk was rolled back. Trusting it would turn
that refusal into a silent loss, so it was rejected (`RestoreIsRefusedIfTheReplicaRanAndItsDiskWasRolledBack`). For a move, the simulator's operator
consents only after this very refusal, and the checker still excuses no loss.

**Test.** `SupersededReplicas.LogOfARetiringNodeDoesNotExcuseTwoEmptyLogs` failed before the fix and passes after it.
One assertion of `RestorePlan.NeedsEveryReplicaAndAtMostOneIncompleteLog` demanded the bug, and was inverted.
