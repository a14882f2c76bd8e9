# A node's restart cancelled a rebalance

**Found by** an independent tester (a model) of administration.

**How it showed.** The replicas stayed uneven, and status was healthy.

**Cause.** The rebalance ended whenever no move could start, also because a node was away.

**Fix.** It ends only if no move would start with every absent node back, apart from failed nodes without replicas. Status
names a rebalance that waits.

**Cost.** None.

**Test.** `Placement.RebalanceOutlastsAnAbsenceButNotTheFailureOfItsTarget`.
