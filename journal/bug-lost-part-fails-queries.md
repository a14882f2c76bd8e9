# One lost part fails a shard's queries, even after `--allow-data-loss`

**Found by** a model, as a limit of [the restore](second-history.md). **It is still open.** These designs were rejected
on reading; none was built.

| Design | Why it fails |
|---|---|
| Mask all its rows, and rewrite it as an empty part | It is a deletion to every replica, so a machine that returns with the only copy erases it. |
| A new entry that replaces it | Earlier releases reject the entry, so it needs a new cluster format, and the same protection for a returning copy. |
| Cut the log before it | The survivors' logs then fork from the store's, and no replica has a checkpoint of the earlier state. |
| Let snapshots skip it | A returning copy shows on one replica only, and has missed every deletion since. |

Queries fail, and name the blocks. `allow_partial` reads the other shards.

**Fixed.** An independent tester (a model) found that the shard also refused inserts for an hour, because the part's batch
keys were unknown. `StartEpoch` now records the accepted loss, which ends that wait.

**Test.** `SecondHistory.InsertsResumeAfterConsentToTheLossOfARecentPart`. `tests/cluster/test_known_restore_bugs.py`
expects the query to fail.
