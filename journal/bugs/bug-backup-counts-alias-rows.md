# A backup counts alias rows as lines

Found by two independent testers (models) of the backup tools: 50 lines were reported as 123.

**Cause.** `ShardImage::row_count` summed the parts' rows, and the log did not record how many of them are alias rows.

**Fix.** The log now records that, and the backup subtracts it, like [the other line counts](bug-line-counts-include-alias-rows.md).

**Cost and limits.** One byte in each part's log entry. A part that `1eb9553` wrote keeps its higher count until it is merged or expires.

**Test.** `test_line_counts_leave_out_alias_rows` in `tests/cluster/test_backup.py`.
