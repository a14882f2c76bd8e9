# A full disk kept the replicas that had moved away

**Found by** an independent tester (a model) of administration: a new node and `rebalance` freed no space.

**Cause.** An old copy waited for all three replicas, and the third could not catch up because its disk was full too.

**Fix.** A disk with less than twice `--reserved-disk` free waits for two complete replicas. If it has no inode for the
retirement record, which an independent tester (a model) tried, it deletes the parts first.

**Cost.** Such a shard has two copies until the third replica has space.

**Test.** `SupersededReplicas.FullDiskRetiresOnceTwoReplicasAreComplete`, and `DiskWithoutInodesRetires`.
