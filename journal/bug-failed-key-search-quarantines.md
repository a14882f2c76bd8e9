# A connection reset quarantined a returning machine's blocks

**Found by** an independent tester (a model) of the core, before any release had the search.

**How it showed.** A machine returned after the deduplication window, and its connections were reset while it read the kept batch keys.

**Cause.** Every error of that search counted as proof that the keys were gone.

**Fix.** Only expired keys, or too many, lead to the quarantine. After any other error the part is tried again.

**Cost.** None.

**Test.** `BranchBeforeWindow.FailedKeySearchIsRepeated`.
