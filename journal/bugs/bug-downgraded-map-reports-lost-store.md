# After a downgrade, a restored cluster reported a lost store

Found by an independent tester (a model) of upgrades. Status stayed degraded until the next change of the map.

**Cause.** `1eb9553` saves the map without the later fields. After the next upgrade, the node took the store's different map of the same version for a rollback.

**Fix.** A map that differs only by those fields completes the saved one.

**Test.** `MapVerification.MapThatAnEarlierReleaseSavedIsCompleted`.
