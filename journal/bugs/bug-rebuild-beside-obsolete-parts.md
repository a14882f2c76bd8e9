# A replica's obsolete parts blocked its rebuild

**Found by** an independent tester (a model) of replication.

**How it showed.** A node returned after its lines had expired and as many new ones had arrived. Its disk filled, and it stayed
`lost`.

**Cause.** Files that the new log does not name stayed while any part was missing.

**Fix.** When a fetch finds the disk full, the replica asks its peers. If both are complete at its position, those files cannot
be a last copy, and go by the usual rule for staged files. The first idea, to delete parts below the checkpoint's first block,
covers neither merged parts nor a restart, after which the files' block ranges are unknown.

Another tester showed that this still waited for the local log on a disk without a free block. The position that the store and a peer
have shown now suffices, as for [expiry](bug-expiry-on-full-disks.md).

The simulator's checker had no such case, and one seed in about 30,000 reported the freed sources of a merge as a lost copy. Keeping them until a held part covers them failed
`RebuildOnAFullDiskGetsTheSpaceOfMergedParts`, because that disk has no room for the result beside them. So the checker now allows exactly this: a full disk, a replica that is not active, and two other copies.

**Cost.** None in normal operation. With a second replica down, the files stay and the rebuild waits.
`StorageFailure.RebuildGetsTheSpaceOfExpiredPartsWhileAPeerIsDown` is expected to fail.

**Tests.** `StorageFailure.RebuildGetsTheSpaceOfObsoleteParts`, `RebuildGetsThatSpaceOnADiskWithoutAFreeByte` and
`RebuildKeepsObsoletePartsUntilBothPeersAreComplete`.
