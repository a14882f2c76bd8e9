# `add-shards` right after a cold start left a new shard waiting for a dead node

**Found by** a run of CI, in which the set-up of `test_returning_blocks_are_appended_after_a_routing_change` failed. That set-up then failed in 6 of 144 runs, also before the latest fixes.

**How it showed.** The store was lost, one machine was given up, and `add-shards` followed at once. One replica of the new shard waited for the dead node, and the command failed after 60 s. Nothing was lost.

**Cause.** Beside an absent replica, a new shard starts on the store's evidence, which holds only in the incarnation that created the shard. After a cold start each coordinator begins an incarnation,
within about a second. etcd's history showed that the last one came between the starts of the two replicas.

**Fix.** While a node is unresponsive, `add-shards` waits until it has seen one incarnation for 4 s, for at most 10 s. The set-up then passed 168 of 168 runs. The test is unchanged.

**Cost and limits.** That wait, after a cold start or the answering node's start. A coordinator that begins an incarnation still later, just as the shard is created, has the old effect, as in
[two failures after a cold start](bug-two-failures-after-cold-start.md). Status then names the node and the give-up that ends the wait.

**Test.** `ShardStart.ShardIsAddedBesideADeadNodeWhileCoordinatorsStillStart`.
