# A count omitted a line from a clock that is ahead

**Found by** an independent tester (a model) of clients.

**How it showed.** With the default end, a log query returned a line that was 4 s ahead, and `count_over_time` did not count it.

**Cause.** Only log queries read up to 5 s beyond the clock.

**Fix.** In an instant query without `end` or `time`, each window reaches 5 s further, as a log query does. The windows of rates
stay as they are, because a longer one would raise the rate of a sender that is always ahead.

**Failed attempt.** The first fix counted the lines of the next 5 s, and evaluated the query at the latest. An independent tester (a
model) showed that one such line then lowered every other service's `rate[10s]` from 100 to 55.

**Not a bug.** A rate, and the last point of a range query, omit such a line until the clock reaches it. Q5 defines the window of a point
at `t` to end at `t`, so the answer is exact, and reflects the insert as P7 requires.

**Tests.** `test_default_time_covers_a_line_ahead_of_the_clock`, `test_range_query_counts_a_line_ahead_of_the_clock_only_in_its_window` and
`test_line_ahead_of_the_clock_leaves_other_series_unchanged` in `tests/cluster/test_query_metadata.py`.
