# A backup kept a node from taking a shard again

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A replica moved off the node from which a backup was reading it. That node later became the shard's temporary replica, but never opened it,
so a second failure stopped the shard's inserts.

**Cause.** A node opens a shard again only after it has deleted the former replica's directory, and it deletes that only once no file is in use. The backup's lease
kept the files for as long as the backup read. A streamed query's lease did the same for up to ten minutes.

**Fix.** Both kinds of lease release the files of a replica that the node has closed. The backup then continues at another replica, as after a node's failure. A query
could not have used that snapshot anyway. Opening the new replica beside the old files was rejected, because the pending removal of an old file could name a new one.

**Test.** `TemporaryReplica.OpensOnANodeFromWhichABackupWasReadingTheShard` and `LeasedSnapshotsTest`.
