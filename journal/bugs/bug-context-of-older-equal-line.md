# `query --limit N -C K` printed the context of an older equal line

**Found by** an independent tester (a model) of the clients.

**How it showed.** A line was logged twice with one timestamp, and `--limit 1` selected the later one. The command printed the neighbours of the earlier one.

**Cause.** Each match was assigned to the first equal line of its timestamp, but a backward search returns the last ones.

**Fix.** After a backward search, matches are assigned from the end.

**Cost.** One more copy of the lines at a match's timestamp.

**Test.** `test_context_surrounds_the_equal_line_that_the_limit_selects`.
