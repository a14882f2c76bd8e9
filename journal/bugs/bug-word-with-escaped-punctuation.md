# `--word` missed a word whose punctuation was escaped

**Found by** an independent tester (a model) of queries.

**How it showed.** A query and a deletion of `alice@example.com` missed `{"a":"alice\u0040example.com"}`, and a UUID with `\u002D`.

**Cause.** The substring search and the id index that precede the expression allowed only for the eight characters that common encoders escape.

**Fix.** The substring search also looks for the escapes of the word's own punctuation. An id after an uncommon escape is found
[as after a non-ASCII one](bug-id-after-non-ascii-escape.md).

**Failed attempt.** The first fix read every row with a `\u`, and looked up only the longest token of a compound id. Another tester (a model) showed
that `connection_refused` then took 4 s instead of 2 ms, and that `ORD-20270109-48213377` scanned every line of its day.

**Cost.** One more substring search for each distinct punctuation character.

**Tests.** `AWordWithTheEscapeOfAnyPunctuationIsFound`, `AWordWithPunctuationSkipsRowsWithOtherEscapes` and `ACompoundIdUsesAllItsTokens`.
