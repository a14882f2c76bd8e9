# Replicas moved to a full or failed disk

Found by an independent tester (a model) of the operator's tools. A repaired shard stayed at two replicas for ever, beside a healthy empty node.

**Cause.** The planner took every node that answered a probe for a possible target.

**Fix.** A probe's reply reports the disk. Repairs, drains and rebalances skip such a node, `add-shards` avoids it, and `replace-node` refuses it. A move whose target fails later is redirected after
`--repair-after`; doing so at once would restart hours of copying after one slow write. Earlier releases report no disk, and count as writable.

A second tester showed that a disk which is too small for one large part looked writable between the attempts. A replica that lacks the space for a part now counts too.

**Test.** `SelfRepairTest.MovesNoReplicaToAnUnwritableDisk`, `RedirectsAMoveWhoseTargetStaysUnwritable` and `test_full_disk_gets_no_new_replica`.
