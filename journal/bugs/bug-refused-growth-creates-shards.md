# A refused `add-shards` still created its shards

**Found by** an independent tester (a model) of earlier fixes. After an incomplete give-up, the new shards had the identity of given-up ones. When the machine returned,
their replicas adopted its log or forked from it, and resent batches were stored twice.

**Cause.** Shard 0 [refused the routing change](bug-given-up-gateway-misroutes.md), but the shards are created before that.

**Fix.** The confirmation that precedes their creation gets the same refusal.

**Cost and limits.** A gateway or a replica of an earlier release does not check.

**Test.** `IncompleteGiveUp.RefusedGrowthCreatesNoShard`.
