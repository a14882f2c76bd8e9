# Status counts a replica that has missed the store's incarnation (open)

**Found by** an independent tester (a model) of replica moves.

**How it showed.** node-1 could not reach the coordinators, all of them restarted meanwhile, and node-2 died. Every insert got 503 `no_quorum` after 5 s. Status said `DEGRADED`, "Every shard takes inserts" and `accepts_inserts: true`, which breaks MON1 and MON3. No data was lost. Without the cut, or without the restart, status agreed with the inserts. 273ea480 has the bug too.

**Cause.** `can_store_copy` in `src/server/shard_health.cpp` counts node-1. But node-1 has missed the store's new incarnation, so `ShardLog::record_stored_position` ignores the writer's stored position, and `Quorum::confirm_locally` needs the store.

**Fix.** None was tried. The tester suggests reporting each node's incarnation, and not counting a node whose incarnation differs from the writer's.

**Test.** `test_status_agrees_with_inserts_while_a_replica_has_missed_a_restart_of_the_store` in `tests/cluster/test_status_after_store_restart.py` is a strict expected failure.
