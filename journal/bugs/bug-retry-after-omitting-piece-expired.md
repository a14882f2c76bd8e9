# A retry duplicates the rows that an earlier retry stored again, once the omitting piece has expired

**Found by** the simulator, in one of 100,000 seeds: 33128 reports "P6: piece 3 is in blocks 73 and 100" on `f4ea9ff4`. It was not run on real processes.

**How it showed.** It takes no loss of data, but a retention of less than an hour (the default is 30 days), a routing change and four attempts:

1. The first attempt is stored in part (block 5 in the seed).
2. After a routing change, the second stores the rest, with an [omission key](../../docs/internals/routing.md#retries-across-a-change) (block 58).
3. Retention drops the first piece. The third attempt finds the omission key, and stores the first piece's rows as a batch of lost rows (block 73).
4. Retention drops the second piece. The fourth attempt finds no key, and stores the whole batch (block 100) while the third's rows are visible.

**Cause.** Only the omission keys lead a retry to a batch of lost rows, and they are older than it, so they expire first. This is the rest of
[an earlier bug](bug-second-loss-duplicates-lost-rows.md), with expiry in place of both losses. It came with `1627a872`, so no release has it.

`docs/guarantees.md` allows a retry to be stored again once retention has dropped the first copy, which it has here. The checker demands more: a shard never
holds two copies within the deduplication window. It was left as strict, because a query shows these lines twice.

**Built and rejected.**

- Storing no lost rows if their former group reports that its keys have expired. The seed passes, but a shard reports the same after a give-up, so `LostFirstAttempt` loses acknowledged lines.
- Storing the batch's own piece key and omission keys with the lost rows. The seed still fails. In the scripted test, the fourth attempt is acknowledged with 6 of 12 pieces visible.

**Not built.** The fourth attempt cannot be told from a first one, so every insert would have to look up the derived keys, also after its former groups' keys have expired. Keeping the
omitting piece's keys in the shard's state would need the keys of every expiring part to be read, and that state [holds only 4,096](bug-retry-after-expired-deletion.md).

**Test.** `Routing.RetryAfterTheOmittingPieceHasExpiredDuplicatesNoLine` in `tests/simulation/routing_test.cpp` is expected to fail: it finds 18 copies of 12 pieces.

On `296567c`, seed 33128 passes and seed 90424 fails instead, with a retention of 16 s and a routed batch that is sent again after expiries. That fits this cause, but was not traced.

**Later.** Batches of lost rows were removed, and this case with them: see [one key for each row](../one-key-for-each-row.md).
