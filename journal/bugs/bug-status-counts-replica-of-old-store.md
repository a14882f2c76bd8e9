# Status counted a replica that had missed the store's incarnation

**Found by** an independent tester (a model) of replica moves.

**How it showed.** node-1 could not reach the coordinators, all of them restarted meanwhile, and node-2 died. Every insert got 503 `no_quorum` after 5 s. Status said `DEGRADED`, "Every shard takes inserts" and `accepts_inserts: true`, which breaks MON1 and MON3. No data was lost. Without the cut, or without the restart, status agreed with the inserts. 273ea480 has the bug too.

**Cause.** `can_store_copy` in `src/server/shard_health.cpp` counted node-1. But node-1 had missed the store's new incarnation, so `ShardLog::record_stored_position` ignored the writer's stored position, and `Quorum::confirm_locally` needed the store.

**Fix.** `NodeStatus` ends with the incarnation that the node last saw. A replica does not count if its node lacks the store and that incarnation differs from the writer's; the shard's `insert_error` is then `no_quorum`.
A node that reaches the store counts in any incarnation, because it reads the new one when it confirms.

**Second fix.** A further tester (a model) restarted a node without the store. It reports incarnation 0, so `insert_error` was `no_quorum` while inserts got `not_enough_replicas`. The incarnation now names the error only for a replica that votes
(`StartingReplicaWithoutTheStoreIsAMissingReplica`).

**Cost and limits.** One optional field in a peer message. If the replica or the writer runs an earlier release, which does not send it, the replica counts as before.

**Test.** `tests/cluster/test_status_after_store_restart.py`, and `StatusReportTest.ReplicaWithoutTheStoreConfirmsInsertsOnlyInTheWritersIncarnation`.
The first now waits for a refused insert instead of sleeping twice, and also checks the error code and the status after the cut ends.
