# `--word` missed a word after an escape in embedded JSON or logfmt

Found by an independent tester (a model) of the recent client fixes. A search and a deletion missed `alice` in
`"a\nalice"` if the JSON text had a prefix or a final newline, or was a logfmt value.

## Cause

Escapes were decoded only in a value that began and ended with a bracket.

## Fix

They are also decoded in JSON text within a value, and in quoted logfmt values whose escapes are all valid. Other
backslashes stay, so that a deletion does not match the rest of a Windows path.

## Cost

An `any_field` expression scans a candidate value with a backslash up to two more times.

## Test

The cases `embedded` and `prefixed` in `tests/cluster/test_word_search.py`.
