# A store whose live keys exceeded its quota blocked both remedies

**Found by** an independent tester (a model) of the operator's tools, with a quota of 600 kB.

**How it showed.** Inserts stayed refused after the nodes had restarted with a lower `--log-retention-entries`. A coordinator that was restarted with a higher quota never started etcd.

**Cause.** Both needed a put, which the alarm refuses: only an append trimmed the log, and a checked start first advanced the member's marker.

**Fix.** An append that a full store refuses is followed by the trim alone, under the same comparison of the head. A start goes on without the marker, because the probe that found the quorum has already made both other
members commit. Such a member reports "voting, but the store is full".

**Cost and limits.** One more request for each refused append. A shard is trimmed only when it gets an insert. A copy of a disk that is taken during the alarm passes for current until the marker next advances.

**Test.** `test_log_is_trimmed_and_a_coordinator_restarts_while_the_live_keys_exceed_the_quota` in `tests/cluster/test_health.py`.
