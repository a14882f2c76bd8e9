# `--word` missed a word after an escape or a colour code

Found by an independent tester (a model) of the clients. A query and a deletion missed `alice` in `["denied for\nalice"]`.

## Cause

An array is stored and indexed as JSON text, where the letter of the escape adjoins the word. So does the `m` of a colour
code.

## Fix

`any_field` decodes the one-letter escapes of an array before an expression sees it, and looks an id up under each such
letter too. `--word` also accepts a colour code or a `\u` escape before the word.

Still open: a query misses an indexed id directly after one of those two. Looking it up under every code would take hundreds
of lookups in each part, so it needs a new index format. A deletion scans, and finds it.

## Cost

An id search in any field makes up to six index lookups instead of one. A deletion by a one-word id scans its time range.

## Test

`tests/cluster/test_word_search.py`.
