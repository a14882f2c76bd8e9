# One insert under a fast clock kept every later batch key in memory

**Found by** an independent tester (a model) of the core.

**How it showed.** After one insert with a clock 40 days ahead, keys stayed in the writer's index beyond the deduplication window.

**Cause.** The index took the later of two clocks for the writer's own blocks, and expires blocks in order.

**Fix.** It limits that time to the one that the part file stores with its keys, which two clocks must have reached. A writer that loads the keys
already used that time. The part's time for retention is unchanged.

**Cost.** None.

**Test.** `KeyExpiry.InsertUnderAFastClockDoesNotKeepLaterKeysInTheIndex`.
