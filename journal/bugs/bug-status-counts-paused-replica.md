# Status counts a paused replica that lacks the store (open)

**Found by** an independent tester (a model) of replica moves and status.

**How it showed.** node-1 was cut off from the store, node-2 was dead, and node-1 was paused for 8 s. From then on every insert got 503 `no_quorum`, while status said `DEGRADED` and `accepts_inserts: true`, which breaks MON1 and MON3. No data was lost.

**Cause.** After a pause, `Quorum::confirm_locally` waits for the map lease, which needs the store or every replica. `can_store_copy` in `src/server/shard_health.cpp` checks only the store's incarnation.

**Fix.** None was tried. A replica would have to report whether it can obtain that lease.

**Test.** `test_status_agrees_with_inserts_after_the_pause_of_a_replica_without_the_store` in `tests/cluster/test_status_after_store_restart.py` is a strict expected failure.
