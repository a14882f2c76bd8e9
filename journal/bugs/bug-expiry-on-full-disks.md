# Expiry freed nothing on a disk without a free block

**Found by** an independent tester (a model) of replication.

**How it showed.** Another program had taken the reserve. A shorter retention removed every line from the queries, but no file, and
inserts stayed refused.

**Cause.** A file was deleted only for an entry that the local log had saved, and the log needed the space.

**Fix.** While the log's writes fail for lack of space, a drop takes effect on the files once the store has shown its entry and a
peer has applied it. Merge sources still wait for the saved entry. A reserve file was rejected because another program can take
the space that it releases, and a preallocated log because it does not help on a copy-on-write file system.

**Cost.** If the store is rolled back and the replicas restart in the half second before their logs are saved, the logs name
parts that are gone. Those lines had expired, and reads fail until they expire again.

**Tests.** `StorageFailure.ExpiryFreesDisksWithoutAFreeByte` and `ExpiryFreesFullDisksAfterARestart`.
