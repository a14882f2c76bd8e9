# A backed-up cluster appended to the log of its restored copy

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A backup was restored into the same external etcd, under the same prefix. The old machines started again and took a batch. Its entry
went into the new cluster's log, whose queries then failed for the missing part.

**Cause.** Only the map names its cluster, and the replicas ran although the node had refused that map. The restored log continued the old hash chain, so
it passed for a `restore-log` of the old cluster.

**Fix.** Another cluster's store counts as one without a quorum (`ClusterStore`). Unless a poll has found the node's own cluster within 1.8 s, each
read also reads `map_version`, which covers a start and a pause. The restored log also starts a hash chain of its own, which keeps nodes of earlier releases from
appending.

**Cost.** A cursor for an entry that was still unconfirmed at the backup's last position is refused.

**Tests.** `ClusterStoreTest`, and `BackupTest.RestoredLogDoesNotContinueTheOldClustersHashChain`.
