# Parentheses around a log range were refused

**Found by** an independent tester (a model) who compared the parser with that of logcli 3.5.8.

**How it showed.** `count_over_time(({app="a"} |= "x" [5m]))` got a parse error.

**Cause.** The parser expected the closing parenthesis directly after the log query.

**Fix.** The range, with its offset and later stages, may stand at any depth of the parentheses, once. Only the gateway parses it, so it needs no format version.

**Test.** `EventLabelsTest.ParenthesesMayEncloseALogRange`.
