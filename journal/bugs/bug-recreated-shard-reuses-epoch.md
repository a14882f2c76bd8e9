# A recreated shard's epoch was below its first one

Seed 563 at `a1a33d8d` lost the second copy of an acknowledged entry.

1. `add-shards` created a shard in epoch 2, and the store was lost before any replica had read its log.
2. `restore-log` created the empty log again, in epoch 1, because no report knew a higher one. The shard then took lines.
3. The store was rolled back to a snapshot with the first log. Its higher epoch made the replicas drop theirs, as after a restore.

Such a log is now created in at least the epoch that `add-shards` would give it.
