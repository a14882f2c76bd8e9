# Backups failed after a give-up had lost shard 0's record of a routing change

**Found by** an independent tester (a model) of backups. The cluster was healthy, but each backup ended with "shard 0 has not logged routing version 1 yet".

**Cause.** The map kept the change, and only the next routing change copied it back into the log.

**Fix.** A replica of shard 0 copies it by itself, once it has read the map from the store.

**Cost.** A replica whose log lags behind its map reads the map once more.

**Test.** `GiveUp.ShardZeroRecordsAChangeThatOnlyTheMapHasKept`.
