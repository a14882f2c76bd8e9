# A node that died during the upgrade from 0.1.0 was never replaced

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The replacement stayed `lost`, and the next survivor that restarted waited too, until `restore-log --give-up`.

**Cause.** An incoming replica needed the retiring node's answer or the store's evidence, which nodes of 0.1.0 do not record.

**Fix.** The retiring nodes are asked only if fewer than two current voters have answered. Their answer guards against a superseded
replica set, and one of any two current voters has recorded the change that superseded it.

**Limit.** If a survivor restarts before the replacement has started, the shard still needs the give-up.

**Test.** `ShardStart.ReplacementOfADeadNodeStartsWithoutTheStoresEvidence`.
