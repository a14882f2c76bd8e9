# A valid tail cursor got 400 once the log was trimmed

**Found by** an independent tester (a model) of the core.

**How it showed.** A tail polled while two replicas were paused, and next after more than `--log-retention-entries` entries.

**Cause.** A cursor holds the hash of an entry that two replicas have not confirmed. The replica took a position that it had
trimmed for a fork.

**Fix.** A replica remembers the hashes of its last 131,072 entries. One that does not know the position lets the gateway ask
the others. Accepting an unknown hash would skip lines after a real fork, and waiting longer for the confirmation cannot help
while two replicas are away.

**Cost.** Up to 2 MiB for each replica.

**Still open.** The hashes are in memory, so such a cursor is refused if the log is trimmed and all three replicas restart
before its next poll. The test's last check expects that failure. Saving only the hashes of issued cursors would
still depend on one disk; a complete fix needs every replica to sync its hashes before it trims its log. A tail that withheld
unconfirmed entries would need no hash, but would hide acknowledged lines on a last survivor, which must answer.

**Test.** `TailCursorOfAnUnconfirmedEntryOutlivesTheRecentEntries` in `tests/simulation/second_history_test.cpp`.
