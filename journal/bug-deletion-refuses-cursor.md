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

**Still open.** The cursor is refused if it has passed over 128 contents and all the remembered ones are deleted, or the last
survivor is a repeated content whose count was lost. Any exact answer needs a record for each line: either in the cursor, which
must fit a URL, or in the part. A deletion may leave any one line, so the cursor would need a bit for each, and a block can have millions. Rows that record the removed ordinals would change the row count of a rewrite, which nodes of
the previous release verify. A Bloom filter in the cursor would have been a guess.

**Tests.** `test_deletion_between_two_reads_skips_and_repeats_no_line` in `tests/cluster/test_tail_completeness.py`, and
`tests/unit/query/tie_history_test.cpp`. `test_cursor_outlives_the_deletion_of_the_tied_lines_around_it` is expected to fail.
