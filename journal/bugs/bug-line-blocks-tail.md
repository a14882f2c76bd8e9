# One line blocked a tail for good

**Found by** independent testers (models) of limits and of clients.

**How it showed.** Every poll got 400 at a line with a key of 46 MiB of control characters, or at one that `line_format` inflated.

**Cause.** Keys and short values were escaped to six times their size before the memory check, and a stage's limit failed the scan.

**Fix.** The escapes of keys and of many short values are deferred too. In a tail, a stage's limit sets `__error__`, and a line that
is still too large is delivered as a marked placeholder.

**Cost.** None. Other queries still get the 400 that names the limit.

**Test.** `test_tail_passes_a_line_that_exceeds_a_limit` in `tests/cluster/test_tail_completeness.py`.
