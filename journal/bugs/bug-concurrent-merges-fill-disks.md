# Unlogged merge results took all free disk space

**Found by** an independent tester (a model), before the release of [concurrent merges](../merge-throughput.md).

**How it showed.** With a backlog of merges, slow copies and 150 MiB above the reserve, every replica filled its disk down to the reserve. The status was `unavailable` in 15 to 21 of 60 samples, and pushes
failed and were retried. Nothing was lost. With serial merges, at least 64 MiB stayed free.

**Cause.** A merge needed only twice its sources' bytes, beside those of running merges. Each replica could thus fill its disk with results that waited for their copies, and then had to
fetch the other replicas' results too.

**Fix.** A helper's merge, and any that starts beside another of its lane, needs 16 times its sources' bytes above the reserve, which is twice a lane's eight results. Otherwise it is deferred, without
a takeover. The owner's first merge and the rewrites of deletions keep their rule. [Copies now take turns](bug-merge-copies-time-out.md), which bounds the fetched results too.

**Cost.** On a disk with less space, a shard's merges of one size are serial, and no replica helps.

**Test.** `MergeThroughput.UnloggedResultsLeaveScarceDiskSpaceToInserts`. In the tester's script, all 72 samples of the status are now healthy.
