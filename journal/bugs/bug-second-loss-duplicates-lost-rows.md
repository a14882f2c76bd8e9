# A second loss of data duplicated the rows that a retry had stored again

**Found by** a model that read [the earlier fix](bug-retry-omits-lost-rows.md); reproduced on real processes.

**How it showed.** A retry stored [lost rows](../../docs/internals/routing.md#retries-across-a-change) as a batch of their own. Another shard then lost the piece with the omission keys. The next retry
stored the whole piece, and 384 lines had 432 copies. That takes a routing change, two losses of data and four attempts within one deduplication window.

**Cause.** Only the omission keys lead a retry to the batch of lost rows, whose key selected any shard of the group.

**Fix.** That key selects the same shard as the batch's own. The lost rows follow the piece in one log, so a give-up that loses the piece loses them too.

**What remains.** The fix failed for a routing change between the piece and the lost rows, which then go to another group. By reading, it also misses a lost part that holds only the piece, and a
given-up machine that returns with the lost rows after a retry. An attempt that finds no piece cannot be told from a first one, so a full fix would have every insert look up a derived key for each pair of
its services' former groups. That was not built.

**Cost.** The two keys differ in 64 bits instead of 96. Keys of different batches still differ in all.

**Tests.** `test_loss_of_the_omitting_piece_duplicates_no_line` in `tests/cluster/test_lost_rows.py`. The one `_after_another_routing_change` is expected to fail.

**Later.** Batches of lost rows were removed, and this case with them: see [one key for each row](../one-key-for-each-row.md).
