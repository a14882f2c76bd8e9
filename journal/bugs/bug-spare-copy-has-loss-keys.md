# A lost part waited an hour for keys that three replicas had

**Found by** the simulator, in the round `ForkedHistories` of one seed.

**How it showed.** The chosen log of a shard was only on a temporary replica, and named a merged part with deleted rows. The other
replicas had merged the same blocks with two of their own history. After `restore-log --allow-data-loss` the shard answered nothing for
an hour: "no replica holds the batch keys".

**Cause.** The replacement of a part with deleted rows needs its batch keys, and `read_loss_keys` read only parts that the log names.
The replicas' spare copies are recovered only after the replacement, so each waited for the other until the keys had expired.

**Wrong guess.** That the new `LossConsent` had caused it. Release 0.4.0 has the same condition for a part with deleted rows, and the checker is right.

**Fix.** A spare copy records its last common block, and serves the keys up to that block to `read_loss_keys`. No other reader gets them:
`BlockComparison` would take a copy's own keys for proof that the log has its rows.

**Cost.** One trailing field each in the local log and in `ReadKeysRequest`. A node of 0.4.0 offers no spare copy, and the shard then waits as before.

**Test.** `LineageOfTemporaryReplica.PartWithDeletedRowsIsReplacedAtOnce`.
