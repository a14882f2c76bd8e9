# `wintrail query` missed the newest lines on a machine with a slow clock

**Found by** an independent tester (a model), by reading.

**Cause.** Without `--until`, a log query ended 5 s after the client's clock, so a client that was slower than that missed acknowledged lines.

**Fix.** It leaves the end to the node, and sends a duration as `since`, as a metric query does. Later pages take the range from their cursor.

**Cost.** None. The history of `tail` still starts by the client's clock.

**Test.** `test_log_query_of_the_command_ends_by_the_clock_of_the_node`.
