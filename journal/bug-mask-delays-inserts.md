# A large mask delayed a shard's inserts

**Found by** an independent tester (a model) of deletions. On links of 100 Mbit/s, a mask of 63 MB gave an insert 503 after 5 s.

**Cause.** Mask files were pushed and fetched on the interactive connections, where the stages of inserts queued behind them.

**Fix.** A mask file that is larger than one chunk of a fetch uses the bulk connections.

**Cost and limits.** It delays background fetches instead, and is not paced.

**Test.** `LargeDeletion.MaskTravelsOnBulkConnections`.
