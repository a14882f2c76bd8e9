# Pages and tails skipped lines after a deletion's rewrite

**Found by** an independent tester (a model) of the backup and deletion tools.

**How it showed.** Of 3,000 lines with one timestamp, a third were deleted. A cursor that was issued before the rewrite then
skipped lines that had not been deleted.

**Cause.** From the 256th tied line on, a cursor holds a physical row number, which counted masked rows. The rewrite removes
those.

**Fix.** A part with a mask neither issues nor uses a row number. The cursor's ordinal, which counts only visible lines,
applies instead. The second half covers a failover to a replica that has not fetched the rewrite yet. A cursor among tied
lines is still refused after a later deletion: continuing exactly needs a record of the removed rows, which no part has.

**Cost.** Until the rewrite, each page finds the tied lines before its cursor again.

**Test.** `test_rewrite_between_two_reads_skips_no_line` in `tests/cluster/test_tail_completeness.py`.
