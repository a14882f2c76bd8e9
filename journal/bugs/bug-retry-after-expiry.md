# A retry stored expired lines again

**Found by** an independent tester (a model), on real processes. Without a deletion, it was a documented limit.

**How it showed.** Under a retention of 10 s, a retry after the expiry made the lines visible again. If a fast clock had stamped the part, its deleted lines returned too.

**Cause.** A key counted only while its block existed. `DropRange` saved only the keys of parts with deleted rows, and skipped a part whose time was in the future.

**Fix.** The index answers for dropped blocks, and is not freed while it has such keys. `DropRange` saves the keys of every part that is younger than the window, under the present time if the part's is later.
The state records the insert time of the last dropped part, so a retry with an older age gets 409.

**Still open.** The state takes 16,384 keys, and an entry 4,096. Further keys are only in the memory of the writer and the standby, so their retries are stored again once both have restarted.
Keeping such parts for the window would fill the disks that a short retention is meant to protect. Masking their rows instead was rejected unbuilt: merges do not join parts
that expire apart, so a shard would collect thousands of empty parts, and refuse inserts. `ForgottenKeys.KeysOfALargeExpiredPartOutliveEveryProcess` is expected to fail.

**Cost.** Only under a retention below the window: each expiry reads its parts' keys, and a checkpoint grows by up to 500 kB.

**Tests.** `RetryOfAnExpiredBatchStoresNothingAfterEveryReplicaHasRestarted`, `KeysOfAPartThatAFastClockHasStampedOutliveIt`, `RetryIsRefusedIfItsKeyMayHaveExpiredWithItsPart`, and the planted bug `forget-expired-keys`.
