# `insert` rewrote text that started like an array

Found by an independent tester (a model) of the clients. After a first line with a shortened array, lines were joined and
commas became line breaks.

## Cause

`JsonArraySplitter` decided after three characters, and checked no syntax.

## Fix

It checks that no value follows a value, and holds the input back until the input ends, an element ends on a later line, or 1
MiB has passed. A fault before that passes the text unchanged. A later one is an error.

## Cost

Up to 1 MiB is held back.

## Test

`test_text_that_starts_like_an_array_is_unchanged` in `tests/cluster/test_insert_inputs.py`.

## Beyond 1 MiB

A later tester found that a longer text was refused if its array was shortened outside a string: the malformed element took in every later line until the size confirmed
the array. Such an input is now text, unless its second half MiB has `},{"`. The test is `LongTextThatStartsWithAShortenedArrayIsUnchanged`.
