# An expression of plain text saw no escapes

**Found by** an independent tester (a model) of queries.

**How it showed.** `|~ any_field("José")`, as the web UI writes it, missed `{"a":"Jos\u00e9"}`, which `Jos[é]` found.

**Cause.** Such an expression ran as a substring search, on the stored text.

**Fix.** It does so only if it has nothing but ASCII letters and digits.

**Cost.** Any other text is checked again on each candidate row, which for non-ASCII text includes those with a `\u`.

**Test.** `AnExpressionOfPlainTextSeesEscapes`.
