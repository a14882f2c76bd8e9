# A retry stored deleted lines again once their part had expired

**Found by** an independent tester (a model) as a lead, with a retention of 1 s. The simulation reproduces it under any retention below `--deduplication-time`.

**Cause.** Batch keys live in the parts, and a retry of an expired batch is stored again by design. That ignored whether its lines had been deleted.

**Fix.** If a part with deleted rows expires within the window, `DropRange` carries its keys into the shard's state. Writers, key filters and the lookups of former groups
consult them. The entry is not appended if a deletion has been logged since the keys were read.

**Rejected.** Always keeping such a part for the window breaks the upper limit of every short retention. Keeping the keys of all expired parts does not fit the log.

**Cost and limits.** The state holds at most 4,096 keys. Beyond that, or while the keys cannot be read, the part and all later ones stay until the window has passed,
which is at most an hour after their insert. A deletion that finds its lines already expired protects nothing.

**Still open.** An independent tester (a model) saw a retry store a deleted line again beside one replica of `1eb9553`, under a retention of 4 s. That release ignores the keys, and expires parts without saving any.
It appends its `DropRange` to the store without asking an upgraded replica, and that entry is valid under its rules, so an upgraded replica cannot prevent it. Refusing deletions during the upgrade was rejected unbuilt: the lines would stay visible, and a node of that release accepts them anyway.

**Tests.** `tests/simulation/expired_deletion_test.cpp`. `PartWithManyKeysExpiresInTime` and `RetryStoresNothingAfterAnEarlierReleaseHasDroppedThePart` are expected to fail.
