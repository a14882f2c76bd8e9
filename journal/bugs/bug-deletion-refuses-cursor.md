# A deletion ended exports and tails with 400

**Found by** the fault harness, whose check of Q3 was then loosened to accept it.

**How it showed.** A cursor among lines of one service, block and timestamp was refused after any deletion in its part.

**Cause.** Such lines differ only in their ordinal, and a rewrite leaves no record of the rows that it removes.

**Fix.** A filter decides by content, so a deletion removes all of those rows that have one content, or none. The cursor holds
the hashes of the last 128 distinct contents that it has passed, with their counts. After a deletion, the replica hashes the
remaining lines, and continues after the last passed one that remains. It refuses rather than guesses. The promise and its check
are strict again.

An independent tester (a model) of the core showed that a stale replica, which lacked the deletion, refused the cursor with 400 too. Its
error is now transient (`ReplicaThatLacksACursorsDeletionGivesATransientError`).

**Cost.** A tied line is decoded once more for its hash, and a cursor among tied lines grows by up to 1.5 kB.

**Second fix.** The cursor was still refused if it had passed over 128 contents and all the remembered ones were deleted, or the last survivor was a
repeated content whose count was lost. A deletion may leave any one line, so an exact answer needs a record for each, and a cursor must fit a URL.
The part now has it: a rewrite stores the ranks of the removed rows within each group of over 128 (`TieGaps`), and merges carry them on. From its 129th line
on, a cursor holds the line's rank as it was inserted. A tester (a model) showed that an earlier deletion lowers the ordinal but not the
history, so the size of either decides. The replica uses the rank only where it would have refused.

Hidden rows for the record would have changed the row count of a rewrite, which nodes of the previous release verify. They ignore a further section, but drop
it when they merge. So the footer counts the deleted rows that the record accounts for, and it is used only if the log has the same count. A part without
deleted rows keeps its bytes. A Bloom filter in the cursor would have been a guess.

A rewrite decodes the timestamps and blocks of the whole part once more, and holds up to 16 MiB for the record. A result with over 128 tied lines, instead of
255, is not cached. During an upgrade, a replica of the other release fetches a rewritten part instead of reproducing it.

**Still open.** The refusal remains in a part with deleted rows that `1eb9553` has written, or whose record would exceed that size. The ranks no longer exist
there. `CursorOutlivesADeletionInAPartThatAnEarlierReleaseHasRewritten` is expected to fail.

**Tests.** `test_deletion_between_two_reads_skips_and_repeats_no_line` in `tests/cluster/test_tail_completeness.py`, and
`tests/unit/query/tie_history_test.cpp`. `test_cursor_outlives_the_deletion_of_the_tied_lines_around_it` and `CursorOutlivesAnyDeletionsAndMerges` show the second fix.
