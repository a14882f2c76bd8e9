# A retry was answered without a renewal, and the next one was stored again

**Found by** the simulator, in seed 12747.

**How it showed.** A writer recognised the retry of an expired batch from its index in memory, and restarted. A retry half a second later was stored.

**Cause.** Only the block's insert time, a wall clock's, decided whether a renewal was due. But an expiring part leaves its keys out of the log by its measured age. After a wrong clock, the key
seemed young to the first rule and old to the second.

**Fix.** A renewal is also due if the block's measured age says so, or if the block was dropped without its key. The latter also protects each retried key of a part with too many keys for the log.

**Cost.** An earlier log entry for such a retry.

**Test.** `FastClockStamp.DoesNotPreventTheRenewalOfAKey`, for a retry before and after the expiry.
