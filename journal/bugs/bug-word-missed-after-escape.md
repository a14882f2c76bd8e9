# `--word` missed a word after an escape or a colour code

Found by an independent tester (a model) of the clients. A query and a deletion missed `alice` in `["denied for\nalice"]`.

## Cause

An array is stored and indexed as JSON text, where the letter of the escape adjoins the word. So does the `m` of a colour
code.

## Fix

`any_field` decodes the one-letter escapes of an array, or of JSON text in a message or a string, for an expression. It looks an id up under each such
letter too. `--word` also accepts a colour code or a `\u` escape before the word.

The id index holds an id after one of those two together with the code's end, such as `36m7c1e55aa`. A new index format would
not help stored parts, so the query planner knows the expression for these codes, and looks the id up under each of their 403
endings. Older nodes scan instead.

## Cost

An id search in any field makes up to six index lookups in each part instead of one, and `--word` makes 409. By the figures of
[id-index.md](../id-index.md), those pass about 5% of a full shard-hour's granules.

## Test

`tests/cluster/test_word_search.py`.
