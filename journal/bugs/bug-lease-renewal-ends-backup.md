# The renewal of a lease ended a backup

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A backup failed because of a lost tiered object, which an earlier backup already held.

**Cause.** The renewal read one byte of the shard's first file, and a node ends a lease whose read fails.

**Fix.** The renewal reads no bytes. A new endpoint was rejected, because nodes of 0.4.0 lack it; they renew the lease before they refuse this length. It costs nothing.

**Test.** `BackupTest.RenewsItsLeaseWhileTheStoreIsBusy`.
