# `--word` missed a word after an escape in embedded JSON or logfmt

Found by an independent tester (a model) of the recent client fixes. A search and a deletion missed `alice` in
`"a\nalice"` if the JSON text had a prefix or a final newline, or was a logfmt value.

## Cause

Escapes were decoded only in a value that began and ended with a bracket.

## Fix

They are also decoded in JSON text within a value, and in quoted logfmt values whose escapes are all valid. Other
backslashes stay, so that a deletion does not match the rest of a Windows path.

Any bracketed text with a quote first counted as JSON, and another tester (a model) showed that a deletion of `smith` then removed
`[INFO] "main" accepted CORP\tsmith []`. Only a sequence of JSON tokens counts now. `Account="CORP\nsmith"` still matches, since it is also
the logfmt of a line feed.

## Cost

An `any_field` expression scans a candidate value with a backslash up to two more times.

## Test

The cases `embedded` and `prefixed` in `tests/cluster/test_word_search.py`.
