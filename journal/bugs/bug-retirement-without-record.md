# A node that retired under an earlier release passed for an empty disk

**Found by** a model, as the remainder of [the retirement records](bug-forked-map-revives-replica-set.md).

**How it showed.** In the simulator, and then on real processes. `1eb9553` moved two replicas. The store and the third replica's disk went back, the cluster started with this release,
and edits raised the old map above the live one. The retired node adopted it, and queries omitted 80 of 81 lines.

**Cause.** `1eb9553` writes no retirement record, so the node passed for the one permitted empty disk.

**Fix.** The node's disk is not empty: its saved map names the replicas that took the shard over. A replica that opens without a log or a record keeps those, and the map's version, in its log's header.
While its log is incomplete it reports them as predecessors, like the retiring nodes of a move. So the start rule and `restore-log` need their answers, and no message changes.

A disk from before the node joined the shard has such a map too. There the log's last replica change has a later map version, so the node drops the predecessors once it has a checkpoint.

**Rejected.** A retirement record without a known position would make `restore-log` demand `--allow-data-loss` for the live log too. Records for every shard that a node does not hold, written at the upgrade,
grow with nodes times shards, and miss a node that first runs this release after the rollback. Both were reasoned through, not built.

**Cost.** A node whose disk went back to before it joined needs the store for that checkpoint. While the store is down or lost, a restarted peer therefore waits for the former replica too, and `restore-log` needs its answer or its give-up.

**Still open.** The saved map is the last record. It is gone if the node saves the fork under the earlier release, or stops between saving the fork and writing the log's header.
Its disk then equals one that has lost only the shard's directory. `NodeRetiredByAnEarlierReleaseIsNoEmptyDiskAfterItHasSavedTheFork` is expected to fail.

An independent tester (a model) of this fix showed two more cases on real processes. No fix was built for either.

- If the successors have retired without a record too, their answers satisfy `restore-log`. With the last two replicas down it kept the old log without a flag, and queries returned 1 of 81 lines until those started.
  Requiring every storage node after such an answer would close that, but lets any absent node block the restore. `RestoreWaitsIfTheSuccessorsOfAnUnrecordedRetirementHaveRetiredToo` is expected to fail.
- The cost above is a regression, and applies with every node running: the former replica answers that it has retired, which voids the peers' evidence. Queries get 503 until the store returns, and status names no awaited node.
  No line is lost. Accepting that answer would weaken the start rule for the first case. `DiskFromBeforeAMoveOntoItLetsAPeerRestartWithoutTheStore` is expected to fail.

**Test.** `SupersededReplicas.NodeRetiredByAnEarlierReleaseIsNoEmptyDiskInAForkOfTheMap`, which was expected to fail, and `DiskFromBeforeAMoveOntoItStartsAfterAPowerCutWithoutTheFormerReplica`.
On real processes the queries got 503, also after a restart of the node, and `restore-log` kept all 81 lines once the successors ran.

**Later.** [An upgraded node now infers its records](../older-releases.md#retirements-without-a-record), and the three expected failures pass.
