# `logcli --tail` repeated its last line at every reconnection

**Cause.** A reconnection has the last line's timestamp as `start`, and so equals a first request with `--from`. Release
0.3.0 guessed which it was from the node's uptime and the precision of `start`, and sometimes omitted the line at `--from`.
Removing the guess made `start` always inclusive.

**Fix.** `TailRecorder` records the timestamp and a hash of the last line of each wholly sent message. The record is
dropped when the client disconnects, and kept after a send timeout, a shutdown or a crash. The next connection with that
tenant, query and address consumes it. The read stays inclusive, and its first line is removed only if it is the recorded
one, has the timestamp `start`, and has no tie. The record is consumed after the upgrade, so a 503 from a starting node does
not use it up.

**Rejected.** Moving the cursor past the timestamp would omit a line that replaced a deleted one. A record in memory does not
survive a restart. A record in the store would serve other nodes too, but would add writes to it for every tail.

**Remaining ambiguity.** A node cannot see a client quit while it is down, or after it has closed the connection, and it
stores a removal up to 250 ms late. A new `logcli` with the same query and address, and with `--from` equal to the recorded
nanosecond, then lacks that one line, which was sent to its predecessor. Expiry bounds this to a minute, or an hour after a send timeout.

**Tests.** `tests/cluster/test_tail_reconnection.py`. Expiry and the limit of 4,096 records have none.
