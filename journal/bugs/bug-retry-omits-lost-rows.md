# A retry after a give-up was acknowledged without the rows of a former group

Found by an independent tester (a model) of the core. A batch was stored in one shard only. After `add-shards`, its retry stored the rest. A give-up then lost the first
shard's block. The next retry got 200 with every line deduplicated, and 136 of 192 lines existed.

**Cause.** A group's piece key stood for all its rows, also if the piece had left out those of a former group.

**Fix.** Such a piece stores an omission key for each of those groups in the same block, and one that marks it as partial. The writer reports the latter with a duplicate.
For each service, a retry takes the first group that has the batch, and asks it for the omission keys of the service's earlier groups. The rows of one that it finds are
lost, and go out as a batch under a key derived from it.

A second tester (a model) showed that a widening divided the lost rows into two batches under one key, so that the alias rows of one hid the other's lines. Each key now has one batch.
`WideningOfAServiceChangesNoBatchOfLostRows` tests that grouping, and `test_widening_of_a_lost_service_hides_no_line_of_another` the whole case, which loses 144 of 384 lines without the fix.

**Rejected unbuilt.** Another key for a partial piece turns the loss into duplicates, and the gateways of two releases would not recognise each other's pieces. Asking for omission keys
after every duplicate would add a round trip to each failover.

**Cost.** Two or more further keys for a partial piece, a byte in each piece and reply, and one hash for each duplicate. A retry may need one more round of lookups. One that comes after the former
group's window stores that group's rows again, as it would without a routing change. A piece that an earlier release sent or wrote has no omission keys.

**Test.** `LostFirstAttempt.RetryStoresTheRowsThatAnEarlierRetryOmitted`, with and without a further routing change.

**Later.** Batches of lost rows were removed, and this case with them: see [one key for each row](../one-key-for-each-row.md).
