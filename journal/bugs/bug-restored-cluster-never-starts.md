# A cluster that was restored from a backup never started

**Found by** an independent tester (a model) of the operator's tools, before any release had the bug.

**Cause.** [An earlier fix](bug-superseded-replica-set.md) made two incomplete logs wait for the store's evidence, except at
position 0. Seeded logs count as incomplete, and start at a later position.

**Fix.** The exception covers a log that ends in the restore's own `StartEpoch`, in the start rule and in `restore-log`.

**Test.** The restores of `tests/cluster/test_backup.py`.
