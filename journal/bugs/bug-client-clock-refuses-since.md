# The client's clock refused a `--since`, and cut a tail's history

**Found by** an independent tester (a model), by reading. The refusal was then reproduced on real processes.

**How it showed.** `query --since TIME` failed if the client's clock had not reached that time, although the node had later lines. `tail` asked for the
hour before the client's clock, so a fast client got a shorter history, or none.

**Cause.** Both still used the client's clock after [the end had moved to the node](bug-slow-client-clock-misses-lines.md).

**Fix.** Without `--until`, only the node compares an absolute start with the end. Without `--since`, `tail` sends no start.

**Cost.** None. The start of a log query, and a duration in `tail --since`, still count from the client's clock, since the node's would move with each attempt.

**Tests.** `test_absolute_since_may_be_ahead_of_the_clock_of_the_command` and `test_history_of_a_tail_starts_by_the_clock_of_the_node`.
