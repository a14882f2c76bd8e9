# An answer lacked lines that its positions covered

**Found by** an independent tester (a model), in a recorded history with a short retention.

**How it showed.** Two reads reported position 463, but lacked lines that entry 464 dropped.

**Cause.** A later round of a log query reads the blocks of the first round, but from the replica's newest snapshot.

**Fix.** Each reply names its first block, bounds the timestamps of its oldest parts, and gives the position of the tenant's last
deletion. If lines that the answer needs have expired, or any were deleted, a query that has sent nothing starts again, up to
three times. Otherwise expiry fails it. Keeping the first snapshot was rejected: it would hold deleted files for idle clients,
and would not survive a failover.

**Cost.** About 15 bytes in a reply for each doubling of the part count. A streamed answer that reaches expiring lines is reset.

**Still open.** A streamed answer omits the lines that are deleted while it is read, so that a deletion ends no export.
`test_streamed_answer_reflects_its_positions_through_a_deletion` in `tests/cluster/test_tail_completeness.py` is expected to fail.

Another independent tester (a model) showed that the reset also happens if only other services' lines expire, because the bounds cover
whole parts. Bounds for the query's services would need the index of parts that most queries never open. The fix stays, since the
answer now fails instead of being wrong; `ExpiryOfAnotherServicesLinesIsHarmless` is expected to fail.

**Tests.** The last four in
`tests/unit/query/changing_shards_test.cpp`.
