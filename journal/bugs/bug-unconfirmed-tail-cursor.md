# A valid tail cursor got 400 once the log was trimmed

**Found by** an independent tester (a model) of the core.

**How it showed.** A tail polled while two replicas were paused, and next after more than `--log-retention-entries` entries.

**Cause.** A cursor holds the hash of an entry that two replicas have not confirmed. The replica took a position that it had
trimmed for a fork.

**Fix.** A replica remembers the hashes of its last 131,072 entries. One that does not know the position lets the gateway ask
the others. Accepting an unknown hash would skip lines after a real fork, and waiting longer for the confirmation cannot help
while two replicas are away.

The hashes are in memory, so the cursor was still refused after a trim and a restart of all three replicas. It now also names the writer session of its
last block. Checkpoints keep the sessions, and a log that knows that one has the same blocks.

**Cost.** Up to 2 MiB for each replica, and about 20 characters in a cursor for each unconfirmed shard. A replica of an earlier release knows no sessions, so its
cursors still depend on the hashes.

**Test.** `TailCursorOfAnUnconfirmedEntryOutlivesTheRecentEntries` in `tests/simulation/second_history_test.cpp`.
