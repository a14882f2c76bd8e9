# An upgraded replica whose two peers of 0.1.0 are down refuses queries

**Found by** an independent tester (a model), on real processes. `1eb9553` has it too.

**How it showed.** One node of a cluster of 0.1.0 was upgraded, and the other two were killed. The store had no fault, but queries got 503: the shard "cannot rule out that the store was rolled back".
With a second node upgraded, or in an upgrade from `1eb9553`, the survivor answers.

**Cause.** A lone replica needs the store's evidence for the current incarnation. `StartVerifier::record_store_evidence` records it only after a peer has reported that incarnation, and 0.1.0 neither reports one nor records evidence.
A simulation whose peers omit only those two things gives the same error.

**Open.** No fix was tried: the evidence is safe only because two replicas confirm nothing that the store has not shown in that incarnation, and 0.1.0 lacks that rule. Start a peer, or pass `allow_stale=true`.

**Test.** `UpgradedSurvivor.AnswersAfterTheDeathOfTwoOldPeers` is expected to fail. `AnswersAfterTheDeathOfOneOldAndOneUpgradedPeer` is its control.
