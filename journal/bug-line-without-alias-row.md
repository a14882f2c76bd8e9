# A selector missed a line of a partly stored batch

**Found by** reading, during the fixes in [bug-alias-routing.md](bug-alias-routing.md).

**How it showed.** An insert failed while the shard of a line's `service_name` field was down. `{}` then returned the line, and the selector of that field did not.

**Cause.** The line and the alias row that leads a selector to it were pieces of one delivery, which is not atomic.

**Fix.** `AliasWriter` first delivers the alias rows that lead to another group, under a key of their own, to the shards that the batch needs anyway. The batch
follows unchanged, so its retries and the nodes of earlier releases see no difference. A gateway remembers the rows that it has delivered, for a sixteenth of the
retention and until the alias moves or the log is restored.

Ordering the batch's own pieces would have needed no second key, but two pieces can each hold the other's alias row. Delivering the rows after a failure leaves
the gap if the gateway dies.

**Regressions.** An independent tester (a model) of this fix found two. The request held its credit during the first commit, so a shard that was down made the
gateway refuse other services; the first delivery now returns the credit (`CommitOfAnAliasRowHoldsNoCredit`). And the rows went as resends, whose tokens ran out at
once, so that 300 new pairs raised the acknowledgement p99 to 1.7 s. They now count as late pieces, which draw on the cluster's early seals, and only a move of the
alias makes a gateway forget them.

**Cost.** A batch with a pair of names that is new to its gateway waits for one more commit, of about 0.1 s. If such batches keep a cluster's early seals spent, which
takes 15 a second, it waits for up to two part intervals. `BatchWithANewAliasWaitsForOnePartInterval` is expected to fail. Unlimited early seals would multiply the
parts under overload. Any batch with alias rows passes through a worker once more. A gateway of `1eb9553` keeps the gap.

**Test.** `test_selector_finds_every_stored_line_of_an_unacknowledged_batch`. It replaces `LineOfAPartlyStoredBatchIsFound`, which wrote to the shards the state that a gateway no longer produces.
