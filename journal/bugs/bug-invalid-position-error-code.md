# An invalidated position got `data_unavailable`

**Found by** an independent tester (a model) of replication. The manual promises `log_diverged`, which tells a client to
drop the position.

**Cause.** The gateway left that code out when it combined the replicas' errors.

**Fix.** It keeps the code, unless another replica gave a transient one.

**Test.** `test_position_that_a_restore_invalidated_gets_log_diverged` in `tests/cluster/test_returning_machine.py`.
