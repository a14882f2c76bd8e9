# A failed `add-shards` blocked backups, deletions and usage

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With an external etcd and one of three nodes down, `add-shards` failed, but left empty shards that could not start. Every backup, deletion and `usage`
then failed until the node returned.

**Cause.** Without a store incarnation, a shard starts only with all of its replicas. `create_shards` placed shards on the unreachable node all the same.

**Fix.** The command refuses before it changes the map, and names the node.

**What remains.** A node that dies between that check and the shards' start has the old effect. To end that, backups, deletions and usage would have to skip shards to which
nothing was ever routed, and a backup would have to restore a map with fewer shards than its source. That was not attempted.

**Test.** `ShardStart.GrowthWithoutCoordinatorsAddsNoShardThatCannotStart`.
