# A block of a fork was quarantined because its copy had expired

**Found by** the simulator, in one seed with a retention of 8 s.

**How it showed.** Both branches of a fork had one batch. The kept copy expired 50 ms before the other branch's holder offered its block, which was then
quarantined although nobody had given anything up. No line was lost or repeated.

**Cause.** The keys of a dropped block counted as absent, and the shard no longer knew every key since the fork. The block's wall-clock age had hidden that,
until expiry also required a retention to have passed since the restore.

**Fix.** None of its own: a shard now keeps the keys of expired parts for the deduplication window, so the block is skipped.

**What remains.** If the shard has forgotten such a key, or never had it, and less than a retention has passed since the restore, the block is still quarantined. Only wall clocks
could show that it has expired. The checker does not excuse that case.

**Test.** `ExpiringFork.BlockIsSkippedAfterItsCopyInTheKeptLogHasExpired`.
