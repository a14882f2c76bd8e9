# The array checks merged events, and refused a part of a text

Found by an independent tester (a model) of the fixes in [bug-text-rewritten-as-array.md](bug-text-rewritten-as-array.md) and
[bug-array-stored-as-one-row.md](bug-array-stored-as-one-row.md). Unescaped quotes in one element made 100 events one text row
without a warning. A batch of a text pipe that began inside an array dump got 400, which ended `insert`.

## Cause

Any syntax error made the whole array text. The node looked for an array in each batch, although the client had already decided
that its input was text.

## Fix

A malformed element ends where its brackets balance, and becomes a text row with a warning. The client sends
`Content-Type: application/x-ndjson; arrays=split`, with which the node splits no irregular array.

## Cost

None.

## Test

`test_malformed_element_changes_only_its_own_row` and `test_batch_of_a_text_file_may_start_like_an_array` in
`tests/cluster/test_insert_inputs.py`.
