# A connection reset quarantined a returning machine's blocks

**Found by** an independent tester (a model) of the core, before any release had the search.

**How it showed.** A machine returned after the deduplication window, and its connections were reset while it read the kept batch keys.

**Cause.** Every error of that search counted as proof that the keys were gone.

**Fix.** Only expired keys, or too many, lead to the quarantine. After any other error the part is tried again.

The same tester saw a quarantine under a window of 10 blocks. The recovery's own appends had moved the window past the end of the search, which now continues
to the head for each block.

**Cost.** A read of the store for each refused block.

**Tests.** `BranchBeforeWindow.FailedKeySearchIsRepeated` and `RecoveryThatOutlastsTheWindowAppendsEveryBlock`.
