# The choice of a history quarantines a shard's common lines

**Status.** Open. Two attempts failed.

**Found by** the simulator's round `ForkedHistories`.

**How it shows.** The operator keeps a history of which no log of some shard is left, and the remaining logs have a routing change that it lacks. With `--allow-data-loss` the shard
restarts empty. All of its lines are quarantined, also those from before the fork, and queries omit them until `recover-quarantine` has run.

**Cause.** A log is usable whole or not at all. Its lines after the foreign fence are in the wrong shard for the kept routing, and merges have joined them to earlier ones.

| Attempt | Result |
|---|---|
| The chosen map takes over the rejected routing and shards, where it has no change of its own. | The test below passes. But the rejected shards return with only abandoned logs, so an ordinary choice needs `--allow-data-loss`, and four cases of `RestoreKeepsTheLogThatMatchesTheMap` fail. It cannot help where both histories changed the routing. |
| A log that restarts empty appends the blocks from before the fence. | The test passes, but the same change made a deleted line visible in `ForgottenDeletion.ReturningBlockIsQuarantinedAfterARestoreFromADamagedLog`. However narrowly it applies, the lost log may have had deletions. It also reaches only blocks that still have batch keys. |

**Left to try.** `restore-log` could cut the state at the last part before the fence, and send that checkpoint to the replicas. Every field that names a block or a position would need a rule for
the cut, and a part that spans the fence would still be quarantined. So the checker's exemption would have to stay.

**Test.** `ContinuedHistory.LineFromBeforeTheForkOutlastsTheChoiceOfTheGiveUp` is expected to fail.
