# A superseded replica set ruled again

An independent tester (a model) found this on real processes. After two moves, a store rollback and one lost disk, the
old replicas answered without 80 of 81 lines and acknowledged inserts.

**Cause.** The start rule took a node that had retired and deleted its log for the one permitted empty disk, and let an
unverified store vouch for two empty disks.

**Fix.** A node without a replica gives no evidence. Two incomplete logs need the store's evidence, except at position
0. The retiring nodes answer for an incomplete log that is moving in, which covers a node that moves back, without a
tombstone file. `restore-log` asks for the same nodes, and restores shards that wait for this reason. A first version
also restored a shard whose replica had merely missed an answer; seed 265 showed that this fenced a healthy shard.

**Cost and limits.** More starts wait for a peer or for `restore-log`.

**Test.** The first four tests of `superseded_replicas_test.cpp` failed before the fix. The simulator gained a round
that completes two moves before the loss; with it, seeds 15 and 687 of the first 2,000 failed before the fix.
