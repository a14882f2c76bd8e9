# Retries did not renew their keys across a restart or another shard's outage

**Found by** an independent tester (a model), on real processes.

**How it showed.** Retries that were under half a window apart were stored twice if the writer died just after it had answered one. After `add-shards`, they were also stored twice if one old shard was down for a window.

**Cause.** A renewal stayed in the writer's memory for up to 3.5 s after the answer. And a gateway sent no piece while one key lookup failed, so no retry reached the healthy shards.

**Fix.** `KeyRenewer::confirm_retries` answers a duplicate, or a lookup that finds a key, only once two replicas have the renewal. A writer that holds the block logs the renewal even if no second
replica can confirm the block. When a lookup takes 500 ms, the gateway looks each piece's key up in its current shard, which renews it.

**Rejected.** Sending the pieces whose own lookups have succeeded: their omission keys depend on all lookups of the batch.

**Cost.** A retry of a key that is over 15 minutes old waits for one log entry, and gets 503 if the store does not take it. A shard logs up to ten such entries a second, or more if they are full, instead of one in 3.5 s.

**Tests.** `AnsweredRetryHasRenewedItsKeyOnTwoReplicas`, `FormerShardOutage.RetriesRenewTheirKeysInTheOtherShards`, and the planted bug `answer-before-renewal`, which the first test finds, but seven minutes of seeds on two cores did not.
