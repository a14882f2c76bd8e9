# restore-log left a fork of the cluster map in place

Seeds 58396 and 89851, two of 100,000, ended with nodes that took the store for rolled back, however often `restore-log` ran. No line was lost.

**Cause.** After a rollback, two runs of `recover-quarantine` had each written the same version of the map, with different run ids. A merge keeps the higher id, so its result equalled the store's map, and `restore-log` wrote nothing.
A node adopts no other map of its own version.

**Fix.** `restore-log` also writes a new version if any node's map is neither older than the store's nor equal to it. That covers every field that a merge takes the maximum of.

**Test.** `RestoreSupersedesForkThatDiffersOnlyInItsRecoveryRun`.
