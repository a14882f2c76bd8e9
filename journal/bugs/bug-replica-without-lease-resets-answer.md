# A replica without the lease broke off a streamed answer

**Found by** an independent tester (a model) of recovery.

**How it showed.** During a 60 MB answer, one replica restarted and another service's line was deleted. The connection was reset, although two
replicas still held the answer's snapshot.

**Cause.** The gateway took the first reply. The restarted replica answered from its newest snapshot, which had the deletion.

**Fix.** If a reply to a leased query shows a deletion or an expiry since the shard's first reply, the gateway asks the other replicas. It uses
that reply only if none does better, since the removed lines may be outside the answer.

**Cost.** Once no replica holds the lease and lines have expired, each further page asks all three in turn.

**Test.** `ChangingShardsTest.AnswerThatHasBegunSkipsAReplicaWithoutItsLease`.
