# Two failures just after a cold start stop a shard until both replicas return

**Found by** an independent tester (a model) as a lead; reproduced on real processes. `1eb9553` has it too. **It is still open.**

**How it showed.** All processes were started, two nodes were killed as soon as an insert or the status succeeded, and one of them returned. It waited for the other in 5 of 6 runs, and in none of 6 with 0.5 or 2 s before the kill.
Nothing is lost, and the status names the node.

**Cause.** The replicas start on each other's evidence, seconds before the store is back. Each coordinator then begins an incarnation, and a node sees the last one at its next poll, up to a second later.
Only then can two replicas record [the store's evidence](../../docs/internals/replication.md#the-start-rule). Without it, the returning replica cannot rule out that it and the absent one confirmed an entry which its disk and the store have lost.

**Failed attempt.** Recording the evidence as soon as a replica is current, instead of at its next retry after 200 ms, closed the gap to under 5 ms in the simulation. On real processes 12 of 16 runs still stopped,
because the replicas wait for the incarnation and not for their logs. It was removed.

**Why no rule closes it.** Both replicas can die before the store is back. The survivor then sees the same as after a rollback that has lost an acknowledged line.

**Test.** `ShardStart.ReplicaRestartsBesideADeadOneJustAfterAColdStart` is expected to fail.
