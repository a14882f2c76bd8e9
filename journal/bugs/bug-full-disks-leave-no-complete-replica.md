# Full disks left no complete replica

Found by an independent tester (a model) of the operator's tools. Queries and backups failed while every node ran.

**Cause.** A replica without space for a large part still took later, smaller ones. So each part landed on another pair, and a query needs all of them on one replica.

**Fix.** Such a replica refuses new parts until its gap is filled, so inserts get `disk_full` a little earlier. A replica that is being rebuilt still takes them.

At first the refusal began only when a fetch had filled the disk, and another tester (a model) repeated the bug during a slow fetch. A new part must now leave room for the gaps.

**Tests.** `StorageFailure.ReplicaWithoutSpaceForAPartTakesNoLaterOne` and `ReplicaKeepsSpaceForAPartThatItHasYetToFetch`. The tester's script now fails in its set-up, which needs those smaller batches to be acknowledged. `OneReplicaAnswersAfterPartsThatEachFitOnAnotherPair` replaces it.
