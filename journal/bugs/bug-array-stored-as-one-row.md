# A JSON array with one bad byte became one text row

Found by an independent tester (a model) of the clients. One Latin-1 byte, or a truncation, turned 100 events into one
message.

## Cause

Arrays and indented objects were indexed before UTF-8 repair, and any failure fell back to text.

## Fix

An array that the fast path declines goes through the command line's `JsonArraySplitter`, and is read as NDJSON. A truncated
one gets 400. An indented object is repaired first.

## Cost

An irregular array is copied before it is decoded.

## Test

`test_invalid_utf8_changes_only_its_own_byte`, `test_truncated_array_is_refused` in `tests/cluster/test_insert_inputs.py`.
