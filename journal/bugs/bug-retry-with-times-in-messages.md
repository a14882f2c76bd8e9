# A keyless retry with times in its messages is stored twice

**Open.** Found by an independent tester (a model) of the clients. `1eb9553` stores it once.

**How it shows.** Twenty lines have one whole-second timestamp, and messages such as `02:37:36.001 GET /` or `1799375856.001 GET /`. Sent twice without a key, they are stored twice.
The manual still listed both forms as evidence of a retry, above a table that excludes them. That list is corrected.

**Cause.** Since [durations were taken for a retry](bug-durations-taken-for-retry.md), a time in a message counts only if it has a date and begins the message.

**Why no rule can cover these forms.** Two workers that each log the offsets of one recording (`02:37:36.001 frame`), or the modification times of the same files (`1799375856.001 a.txt`), within one second
send equal bodies of exactly this form. Both must be stored, and a gateway sees the same requests as for a retry. Counting such times loses the second body, so the duplicate stays.
`BatchKey.IsRandomUnlessEveryLineHasADateAndTime` requires that.

Counting only a time that agrees with its line's timestamp was rejected by reasoning, and not built. The zone of a time of day is unknown, so an offset can still agree by chance. The reported bodies would not count either.

A constant `Idempotency-Key` for each sender restores deduplication.

**Test.** `test_retry_with_times_in_messages_is_stored_once` in `tests/cluster/test_keyless_requests.py`, expected to fail.
