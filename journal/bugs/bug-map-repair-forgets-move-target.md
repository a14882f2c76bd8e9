# A repair of the cluster map forgot a move's target

Fixed. Seed 22292 of an earlier simulator failed with "shard 0 has an unfinished move". The seed has other faults now, and passes. The cause below is from its trace and from the code;
the trace does not print `incoming_replica`.

**Cause.**

1. A move from node 4 back to node 0 was reverted in the map, and node 2 still logged it, as replicas `[0 1 2]`.
2. The next move, from node 1 to node 3, started at the same time: the map had `[4 3 2]`, with node 1 retiring.
3. `MembershipChanger::repair_map` added node 0 to the retiring nodes, and set `incoming_replica` to the first placed node that the log lacked. That was node 4, and no longer node 3.
4. Node 4 joined, which gave `[4 1 2]`. Node 3 never returned.

A shard that is moving can start a move only off its `incoming_replica` (`PlacementPlanner::can_start_move`, `plan_redirections`, `start_move`). So nothing redirects the move, and it waits for node 3.
The three logged replicas stayed active, and no line was lost.

**Fix.** The repair could have kept an `incoming_replica` that the log still lacks, but the other joining node can die as well. So a map now counts as behind the log whenever its `incoming_replica` is not the node that the log's next change adds (`find_joining_node`).
The existing repair then passes the role on, once the first node has joined.

**Test.** `MoveToADeadTargetIsRedirectedAfterARepairOfTheMap` starts from the map of step 2. Without the fix, it ends with the seed's "shard 0 has an unfinished move".
