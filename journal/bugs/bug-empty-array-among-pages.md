# An empty array turned the other arrays of a file into text

Found by an independent tester (a model) of the recent fixes, with an API's pages. 150 events became 3 text rows.

## Cause

An array without an object made the whole input text.

## Fix

An empty array decides nothing. Among arrays of events its line is skipped. A second tester found that a last one without a newline was still stored; it is skipped too.

## Cost

A first line `[]` of a pipe waits for the next line.

## Test

`test_empty_array_is_skipped_among_arrays_and_kept_in_text` in `tests/cluster/test_insert_inputs.py`.
