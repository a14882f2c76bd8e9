# `wintrail query` missed the newest lines on a machine with a slow clock

**Found by** an independent tester (a model), by reading.

**Cause.** Without `--until`, a log query ended 5 s after the client's clock, so a client that was slower than that missed acknowledged lines.

**Fix.** It leaves the end to the node. Later pages take the range from their cursor.

**Wrong guess.** The first fix also sent a duration as `since`. A tester showed that the start then moved with each attempt, so a failover omitted the oldest 2.5 s.

**Cost.** None. A log query starts by the client's clock. [A later fix](bug-client-clock-refuses-since.md) covers `tail`.

**Tests.** `test_log_query_of_the_command_ends_by_the_clock_of_the_node` and `test_start_of_a_log_query_is_absolute_so_that_a_failover_does_not_move_it`.
