# `--word` missed a word whose punctuation was escaped

**Found by** an independent tester (a model) of queries.

**How it showed.** A query and a deletion of `alice@example.com` missed `{"a":"alice\u0040example.com"}`, and a UUID with `\u002D`.

**Cause.** The substring search and the id index that precede the expression allowed only for the eight characters that common encoders escape.

**Fix.** Both allow for an escape of any character but an ASCII letter or digit.

**Cost.** A UUID takes about 50 more index lookups in each part, and a word with punctuation checks every row that has a `\u`.

**Test.** `AWordWithTheEscapeOfAnyPunctuationIsFound`.
