# `--word` missed a word after an escape in embedded JSON or logfmt

Found by an independent tester (a model) of the recent client fixes. A search and a deletion missed `alice` in
`"a\nalice"` if the JSON text had a prefix or a final newline, or was a logfmt value.

## Cause

Escapes were decoded only in a value that began and ended with a bracket.

## Fix

They are also decoded in JSON text within a value, and in quoted logfmt values whose escapes are all valid. Other
backslashes stay, so that a deletion does not match the rest of a Windows path.

Any bracketed text with a quote first counted as JSON, and another tester (a model) showed that a deletion of `smith` then removed
`[INFO] "main" accepted CORP\tsmith []`. Only a sequence of JSON tokens counts now. A third tester showed that one
bare token such as `[REDACTED]` then hid a whole object, so a well-formed `"key":"value"` after `{` or `,` counts by itself.

A deletion of `smith` also removed `Account="CORP\nsmith"`. A logfmt value is now decoded only if it has JSON text or a `\u` escape.

## Still open

`--word bob` misses `msg="a\nbob"`, as in `1eb9553`. No fix is possible, since the same bytes are an account name, and a deletion must not guess.
`|= "bob"` finds the line. `test_word_is_found_after_an_escape_in_a_logfmt_value` is expected to fail.

## Cost

An `any_field` expression scans a candidate value with a backslash up to two more times.

## Test

The cases `embedded`, `prefixed`, `bracketed`, `account` and `bare-token` in `tests/cluster/test_word_search.py`.
