# `--word` missed a word in a truncated JSON string

**Found by** an independent tester (a model) of the word search. A deletion left such a line too.

**Cause.** `decode_embedded_text` needed a string's closing quote, and an array's closing bracket.

**Fix.** A value that is, as a whole, the beginning of an object or an array is decoded. Unclosed JSON after other text is ambiguous, since the text may go on:
`rejected {"name":"Jo... sent by CORP\nsmith`. It is decoded only for the expression that also accepts [a logfmt value's escapes](bug-word-in-embedded-json.md), so a
search finds it, and a deletion counts it and needs `--ambiguous-escapes`.

**Failed attempt.** The first fix decoded unclosed text anywhere, unless a `key=` followed an ellipsis. Another tester (a model) showed that a deletion of `smith` then
removed the line above, and that the exception hid words in Java stack traces.

**Cost.** A candidate value with a backslash is scanned once more, and for `--word` twice.

**Test.** The cases `truncated` and `truncated-id` in `tests/cluster/test_word_search.py`.

**Third fix.** Another tester showed that a deletion still took the opening quote of a later value, as in `{"name":"Jo... user=CORP\nsmith agent="curl"`, for the end of the excerpt's string.
A member now counts as certain only before a comma, a closing bracket or the end of the text. Any other member is ambiguous; the first version forgot that for keys such as `/path`.
