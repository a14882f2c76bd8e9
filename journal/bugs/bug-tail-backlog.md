# A backlog blocked a tail for good

**Found by** an independent tester (a model) of clients.

**How it showed.** A paused tail with an expensive filter got 400 at every later poll.

**Cause.** Each poll scanned every block after its cursor, within one `--query-timeout`, and kept no progress.

**Fix.** After a limit error, the cursor restricts a scan to 64, 8 and then 1 block of each shard. The count doubles after a
quick scan, and is dropped once the tail has caught up. A second tester found that the remainder of a range whose first lines
had been delivered was not reduced. The cursor now keeps that range and its key, and reads the remainder in smaller ranges.

If one block still exceeds a limit, a scan takes 64 rows of the selected services, or 8 or 1, and returns the discarded ones without a text.
So the cursor advances without a match. Splitting by time would not have divided rows with one timestamp.

A busy replica refuses a long scan with 503 just before its time limit, so such a backlog was never reduced. That refusal now counts too. A scan of
one row that reaches the time limit gets 503 instead of a final 400 (`StalledTailTest`).

**Cost.** Each reduction wastes one timeout, and its poll may be empty although lines are waiting. A scan of rows needs upgraded replicas. If
it starts among tied lines of which some are delivered, it skips those by their contents. The first fix skipped them by count, and a third
tester (a model) showed that any deletion then refused the cursor. After over 128 distinct tied lines they are still counted, unless their part
has a later deletion. The replica then finds the key by its contents, as it does for any cursor (`TailOfSingleRowsOutlivesADeletionAfterManyTiedLines`).

**Tests.** `test_tail_passes_a_backlog_that_exceeds_the_query_timeout` and `test_tail_passes_a_block_that_exceeds_the_query_timeout` in
`tests/cluster/test_tail_completeness.py`.
