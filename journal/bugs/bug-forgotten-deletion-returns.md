# Deleted lines returned after 512 later deletions

**Found by** an independent tester (a model) of replication, before any release had the check.

**Cause.** A returning machine's blocks are compared with the logged deletions, of which a shard keeps the last 512.

**Fix.** If all 512 follow the block, it is quarantined.

**Test.** `SupersededReplicas.BlockIsQuarantinedOnceTheLogHasForgottenALaterDeletion`.
