# A fork of the map with the same nodes revived a superseded replica set

**Found by** a model's review of [the first fix](bug-forked-cluster-map.md), which compares only the maps' nodes.

**How it showed.** In the simulator, two replicas moved away, and the store and the third replica's disk went back. Edits
raised the old map above the live one. A retired node adopted it, opened an empty replica, and passed for the one permitted
empty disk. Reads omitted 30 of 31 blocks. Giving up two replicas of an old log restored that log as well.

**Cause.** Retirement deleted the node's only record of the moves, and any fork can raise a map's counters.

**Fix.** A node records its successors' position before it deletes a replica, in the name of an empty file. No log that ends
before it starts on the peers' evidence. `restore-log` then asks every node for a later log, and otherwise needs
`--allow-data-loss`. So does a give-up of two voters. A give-up of one needs every other node to answer or be given up,
unless two replicas have run throughout: the given-up voter and an old disk may have moved the shard to any of them.

A version for each shard's placement was rejected: a fork can move the shard too, and the previous release would drop the field.

**Cost and limits.** Retirements under earlier releases have no record, and have [another fix](bug-retirement-without-record.md). The outranking map still reverts the placement, so
the replicas move back.

**Test.** `SupersededReplicas.RetiredNodeIsNoEmptyDiskInAForkOfTheMapWithTheSameNodes`,
`RestoreFindsTheLogsThatAForkOfTheMapDoesNotPlace` and `TwoVotersAreNotGivenUpWithoutConsentToDataLoss`, and
`GiveUpWaitsForTheNodesThatMayHaveTakenOverTheShard`. Seeds find the planted bugs `forget-retirement` and
`give-up-without-other-nodes`.
