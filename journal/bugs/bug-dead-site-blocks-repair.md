# A repaired dead node blocked the next repair

**Found by** an independent tester (a model) of administration.

**How it showed.** After the only machine of a site had died and been repaired, the replicas of the next dead machine never moved.

**Cause.** Only nodes with replicas counted as failed, so the planner required a replica in the dead site.

**Fix.** Every node that is away for `--repair-after` counts as failed. That also frees a drain whose successor is dead.

**Cost.** Witnesses keep probing a dead node until it is removed.

**Test.** `SelfRepairTest.DeadSiteWithoutReplicasDoesNotBlockTheNextRepair`.
