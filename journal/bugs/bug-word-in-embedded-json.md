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

## Other logfmt values

`--word bob` still missed `msg="a\nbob"`. The same bytes can be an account name, so no rule is right for both, but the two errors differ: a search that
shows one line too many is harmless, and a deletion of one is not. The clients' expression now also accepts a `\n`, `\r` or `\t` in a quoted value
before the word, which is how the `logfmt` stage reads it. `admin delete` leaves that alternative out, counts the lines that it would add, and
names `--ambiguous-escapes`, which deletes them. Decoding such values in `any_field` would have widened every deletion through the API.

The planner knows the expression, and makes three more index lookups. A deletion with `--word` makes a second dry run.
`test_word_after_an_ambiguous_escape_is_found_but_deleted_only_on_request` shows it.

## Cost

An `any_field` expression scans a candidate value with a backslash up to two more times.

## Test

The cases `embedded`, `prefixed`, `bracketed`, `account-name` and `bare-token` in `tests/cluster/test_word_search.py`.
