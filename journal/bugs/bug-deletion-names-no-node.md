# A deletion waited without naming the node

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** With a shard's first replica down, a deletion stayed `hidden` and `WAITING FOR` was empty.

**Cause.** Only the first replica checks the nodes' files, so only it knew of a failed node.

**Fix.** A replica that is asked in place of the first names the first.

**Cost.** None.

**Test.** `test_pending_work_names_the_first_replica_while_it_is_down` in `tests/cluster/test_late_deletion.py`.

**Second fix.** Another independent tester (a model) showed an empty `WAITING FOR` while the first replica answered but could not reach the
store. It now reports why it cannot append (`test_pending_work_names_the_first_replica_while_it_cannot_reach_the_store`).
