# `logcli --tail --from` omitted the line at that time

**Found by** an independent tester (a model) of clients, after the fix for reconnections.

**How it showed.** With `--from` copied from a line, that line was missing.

**Cause.** A reconnection's `start` is the timestamp of a delivered line, and its request is the same as a first one.

**Fix.** The line is omitted only if a logcli connection of that query has ended within a message at this node, or the node has started within 2 minutes, after a
`start` with more than milliseconds.

**Cost.** Any other reconnection repeats one line.

**Failed attempt.** Any earlier connection of the query counted at first, so a second `logcli --tail` omitted the line at its `--from`.

**Still open.** No server can tell the two requests apart, so a first connection in those two situations still omits that
line. Lines that arrive with an earlier timestamp while logcli is disconnected are missed, since it sends no other state;
`test_logcli_reconnection_gets_a_late_line` is expected to fail.

**Test.** `test_first_logcli_connection_gets_the_line_at_its_start` in `tests/cluster/test_tail_completeness.py`.
