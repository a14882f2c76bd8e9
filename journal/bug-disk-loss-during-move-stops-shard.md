# One lost disk and a restart of the store stop a shard during a move

**Found by** an independent tester (a model) of recovery, on real processes.

**How it shows.** A drain's target cannot reach the store, so it has no log when the change is logged. The coordinators restart with their data, and one
remaining replica returns with an empty disk. Inserts still get 503 a minute after all faults have ended. `restore-log` demands `--allow-data-loss`, although
the store, the third replica and the retiring node are intact.

**Cause.** The target becomes a voter before it has a durable log. `needs_store` in `StartVerifier::verify_log` and `RestorePlan::check_log_count` count it
as a second lost log, and the restart voids the store's evidence.

**Still open.** No fix has been attempted yet.

**Test.** `UnstartedReplica.ShardRecoversFromTheLossOfOneDiskAndARestartOfTheStore` is expected to fail. Its control without the restart,
`ShardRecoversFromTheLossOfOneDisk`, passes.
