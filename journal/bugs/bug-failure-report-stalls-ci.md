# The report of an expected failure stalled CI

**Found by** CI, which ended `a2c8b60` at its limit of 90 minutes. `make test` had passed on that commit in a fresh clone.

**How it showed.** pytest had printed 878 of 916 results, with 34 of its 43 expected failures. Only the last 38 tests of `test_shippers.py` hold exactly nine, so the first of them had not ended:
`test_rsyslog_stores_lines_once_if_it_is_killed_while_it_drains_a_saved_backlog[False]`. The first guess was a wait without a timeout in rsyslog's harness or the proxy, and it was wrong.

**Cause.** The test is expected to fail in a comparison of two counters of 30,000 lines, of which about 1,000 are duplicates. If the variable `CI` is set, pytest explains that with `difflib.ndiff`, whose time grows
about cubically with a block of similar lines: 2 s for 100 duplicates, and 8 s for 300. With `CI=true`, seven of eight runs of the test were still in `difflib` after 300 s, and one ended in 23 s.
The local runs had never set the variable. The product was not involved.

**Fix.** `tests/conftest.py` removes the two variables that pytest reads, so every comparison of every test is reported as on a developer's machine. The test itself is unchanged.
A test that runs for 15 minutes now prints its stack.

**Test.** `tests/test_failure_report.py` timed out without the fix, and takes about a second with it.
