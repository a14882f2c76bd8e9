# A count omitted a line from a clock that is ahead

**Found by** an independent tester (a model) of clients.

**How it showed.** With the default end, a log query returned a line that was 4 s ahead, and `count_over_time` did not count it.

**Cause.** Only log queries read up to 5 s beyond the clock.

**Fix.** A metric query without `end` or `time` first counts its lines of the next 5 s, and is evaluated at the latest. Always
evaluating 5 s later would lower every rate, and a longer window would raise that of a sender that is always ahead.

**Cost.** One more round of shard requests for such a query. Grafana always sends its times.

**Test.** `test_default_time_covers_a_line_ahead_of_the_clock` in `tests/cluster/test_query_metadata.py`.
