# A full disk at the first replica stopped a deletion's rewrite

**Found by** an independent tester (a model) of the core. The deleted lines stayed in the files of the two healthy replicas too, and `admin deletions` said that the first one did not answer.

**Cause.** A replica reported that it can merge although it had no space for the mask. It skipped the masked part without a failure, so no peer took over. The same held for a masked part that it could not fetch.

**Fix.** A replica that has failed to obtain a mask or a masked part reports that it cannot merge. It still runs the merges that it can: if it stopped, a file that every replica lacks would end all merges.

**Cost.** Until it has the file, two replicas can run the same merge. The deletion completes only once the full replica has space.

**Tests.** `Deletion.PeerRewritesThePartIfTheFirstReplicaHasNoSpaceForTheMask` and `PeerRewritesThePartIfTheFirstReplicaCannotFetchIt`.
