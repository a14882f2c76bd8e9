# Line counts included alias rows

Found by an independent tester (a model) of the operator's tools: a backup reported more lines than the cluster had, if lines had a `service_name` field.
The status, the retention's estimate and the metrics of inserted and expired lines counted the same way.

**Cause.** Each took a part's row count, which includes its alias rows.

**Fix.** The part writer counts alias rows into the part's summary, for inserts and merges alike, and each of those counts subtracts them.
The `rows` of a single part or log entry remain the rows of its file.

**Cost.** One byte in each part's log entry. A part that `1eb9553` wrote keeps its higher count until it is merged or expires.

**Test.** `test_line_counts_leave_out_alias_rows`.
