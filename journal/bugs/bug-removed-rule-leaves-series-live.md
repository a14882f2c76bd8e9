# The series of a removed or relabelled recording rule got no staleness marker

**Found by** two independent testers (models), on real processes.

**How it showed.** After an edit of a label, sums counted both series for five minutes.

**Cause.** The runner was dropped with the list of its series.

**Fix.** The runner stays for two intervals, or a minute at most. If no node then says that it has the rule, it writes the markers 1 ms after the last sample. Prometheus refuses them as out of order if anything has continued the
series, so a node that does not answer needs no guess. A rule that only moves to another group writes none.

**Rejected.** A marker at the present time would interrupt a series that another rule continues.

**Still open.** If the last node loses the rule by a restart, nobody has the list (`EndsTheSeriesOfARuleThatARollingRestartRemoves`, an expected failure).

**Test.** `RulerEditTest.EndsTheSeriesOfARelabelledOrRemovedRuleOnceNoNodeHasIt` and `ContinuesASeriesWhoseGroupIsRenamed`.
