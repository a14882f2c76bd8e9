# `logcli --tail --from` omitted the line at that time

**Found by** an independent tester (a model) of clients, after the fix for reconnections.

**How it showed.** With `--from` copied from a line, that line was missing.

**Cause.** A reconnection's `start` is the timestamp of a delivered line, and its request is the same as a first one.

**Fix.** The line is omitted only if the node has served that query to logcli before, or has started within 2 minutes, after a
`start` with more than milliseconds.

**Cost.** A reconnection to another node repeats one line.

**Still open.** No server can tell the two requests apart, so a second `logcli --tail` of one query still omits the line at its
`--from`. Lines that arrive with an earlier timestamp while logcli is disconnected are missed, since it sends no other state;
`test_logcli_reconnection_gets_a_late_line` is expected to fail.

**Test.** `test_first_logcli_connection_gets_the_line_at_its_start` in `tests/cluster/test_tail_completeness.py`.
