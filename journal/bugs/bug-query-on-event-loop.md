# Compiling or evaluating a query blocked the event loop

**Found by** an independent tester (a model) of limits.

**How it showed.** A tail with 60 `regexp` stages delayed inserts by 2.7 s, and nested `label_replace` calls froze a node.

**Cause.** The gateway looked for `(?` in the text, which an escape hides, and sized an evaluation only by its input.

**Fix.** A query is planned on the event loop only if it is short and has no operator but `=`, `!=` and `|=`. Any `label_replace` is
evaluated on a worker, and the steps count even without input.

**Cost.** Two thread switches for a query with a parser or label filter stage, and two more for such a metric query.

**Test.** `CompilationAndReplacementsNeedAWorker` in `tests/unit/query/gateway_test.cpp`.
