# One lost disk and a restart of the store stop a shard during a move

**Found by** an independent tester (a model) of recovery, on real processes.

**How it shows.** A drain's target cannot reach the store, so it has no log when the change is logged. The coordinators restart with their data, and one
remaining replica returns with an empty disk. Inserts still get 503 a minute after all faults have ended. `restore-log` demands `--allow-data-loss`, although
the store, the third replica and the retiring node are intact.

**Cause.** The target becomes a voter before it has a durable log. `needs_store` in `StartVerifier::verify_log` and `RestorePlan::check_log_count` count it
as a second lost log, and the restart voids the store's evidence.

**Fix.** The change is logged only once the target has fsynced a complete log, so the old replica votes until then. The target's log is complete once it
contains the heads of two current voters while it is no member: it can have confirmed nothing that they lack.

**Rejected.** Waiting until the target is current. With a dead source that takes the store's evidence, which a cluster with nodes of 0.1.0 lacks.

**Cost and limits.** A move starts up to a second later. A proposer of an earlier release does not wait. A new shard's third replica votes from the start,
so [the limit](bug-two-empty-logs-during-move.md) remains until its first start.

**Tests.** In `UnstartedReplica`: `ShardRecoversFromTheLossOfOneDiskAndARestartOfTheStore`, `RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk` and
`TargetThatCannotSaveItsLogIsNoVoter`. The simulator's operator no longer consents to a loss during a move.
