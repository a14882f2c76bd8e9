# A restarted gateway needed every shard that a service had ever been on

**Found by** an independent tester (a model), on real processes.

**How it showed.** Long after `add-shards`, a restarted gateway refused the inserts of a service on a healthy shard while that service's former shard was down.

**Cause.** Only the former shard could report that its keys from before the fence had expired, and a gateway kept the report only in memory.

**Fix.** Gateways copy the reports to the cluster map, after a random delay of up to a minute, so that one change usually serves all shards. They count only in the map's epoch, because a restore may give up a fence.

**Rejected.** Asking the surviving replica helps only while one survives. One version for the whole cluster would wait for every idle shard.

**A wrong first version** passed its simulated test and failed on real processes. A gateway that has a shard's filter sends almost no lookups, so it never got the report. It now sends one in each eighth of the window.

**Cost.** One or two bytes of the map for each shard. A former shard that takes no inserts keeps its old keys, and is still needed by a new gateway.

**Test.** `FormerShardOutage.RestartedGatewayNeedsNoShardWhoseOldKeysHaveExpired`.
