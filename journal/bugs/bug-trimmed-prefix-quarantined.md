# A replica that returned across an upgrade quarantined committed blocks

**Found by** two independent testers (models), of the protocol and of recovery, before any release had the bug.

**How it showed.** A node stopped under `1eb9553`, and returned upgraded after a trim. It quarantined blocks that a deletion had changed, or that
had expired under a shorter retention. The files held up deletions, and could fill the disk. Downgraded during its rebuild, it quarantined every block.
Beside peers of `1eb9553`, its comparison waited for a fetch that needed the old files' space.

**Cause.** [The comparison](bug-unproven-blocks-deleted.md) required evidence for each block, which a log without writer sessions cannot give
for removed rows. `1eb9553` read the parts that awaited the comparison as a fork.

**Fix.** Only `restore-log` abandons an acknowledged block. So in a shard's first epoch, an expired block counts as common, and so does one whose
difference a deletion explains, unless another block of its part shows a fork. Such parts are saved in a field that earlier releases ignore.
If the disk is full and nobody can compare them, they count as common too.

**Cost.** None within the fault model.

**Still open.** A shard that `restore-log` has rewritten keeps the strict rule. Equal epochs and `EpochStart` records prove nothing there, because
two give-ups can write the same ones. The four tests whose names end in `InARestoredShard` are expected to fail.

**Tests.** `DeletedPrefixWithoutBatchKeysIsNotQuarantined`, `PrefixThatExpiredUnderAShorterRetentionIsNotQuarantined`,
`RebuildOnAFullDiskDoesNotWaitForPeersOfAnEarlierRelease` and `EarlierReleaseFindsNoAbandonedPartInTheLogOfAPrefix` in `tests/simulation/trimmed_log_test.cpp`.
