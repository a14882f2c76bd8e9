# A large mask delayed a shard's inserts

**Found by** an independent tester (a model) of deletions. On links of 100 Mbit/s, a mask of 63 MB gave an insert 503 after 5 s.

**Cause.** Mask files were pushed and fetched on the interactive connections, where the stages of inserts queued behind them.

**Fix.** A mask file that is larger than one chunk of a fetch uses the bulk connections.

**Second fix.** The first made the tester's deletion fail: inserts now went on, so the log passed the stage's 8 positions during every push. The positions of a bulk
push now count from its end. A wider fixed limit was rejected, because a restarted replica keeps an unlogged file for only 64 positions.

**Cost and limits.** If only a peer of an earlier release answers, the push is repeated on the interactive connection. It delays background fetches instead, and is not paced.

**Tests.** `LargeDeletion.MaskTravelsOnBulkConnections` and `SlowPushOfAMaskOutlastsManyInserts`.
