# A replica refused inserts after its disk was freed

**Found by** an independent tester (a model) of earlier fixes. With one peer dead, the shard answered `disk_full` for 38 s with 1 GB free.

**Cause.** The [refusal of later parts](bug-full-disks-leave-no-complete-replica.md) lasted until every part that had once not fitted had been fetched.

**Fix.** A failed fetch refuses pushes for only a second, within which a lasting lack of space fails the next attempt. The comparison of the free space with the gaps still applies to every push.

**Cost.** Under a quota that the free space does not show, a small part can be accepted while a slow fetch has yet to fail.

**Test.** `StorageFailure.FreedDiskTakesInsertsWhileItFetchesItsBacklog`.
