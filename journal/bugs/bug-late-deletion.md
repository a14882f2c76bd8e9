# An abandoned deletion deleted later lines

**Found by** an independent tester (a model) of late requests.

**How it showed.** A deletion timed out at a paused node and was repeated at another. When the first node resumed, it deleted
20 matching lines that had been acknowledged since.

**Cause.** A deletion took its scope when a replica ran it. The HTTP session also started a handler although the client's end
of input was already queued, and cancelled it only a round trip later.

**Fix.** The gateway first reads each shard's position and last block, and sends that bound with every attempt at every
replica. A dry run returns the bounds as `scope`, and the command sends them back, so a line that arrives during the
confirmation prompt stays too. A bound is checked like a tail's cursor, because a restore can renumber blocks. Clients
without a `scope` rely on a second rule: an administrative handler other than `GET` neither starts nor continues after the
end of input. A limit error is now final, instead of being repeated twice on each replica. A timestamp was rejected as the
bound, because late lines carry old timestamps.

**Cost.** One more round trip to each shard, and nothing is deleted while any shard is unavailable. Clients that half-close
get 400 for administrative requests. A request without `scope` that a proxy delivers late, on a connection that it keeps
open, cannot be told from a new one.

**No fix without `scope`.** In one run a client sends the request, a line is acknowledged, and the proxy then forwards the request. In another the line is acknowledged first, and the client then sends the same bytes.
The node receives the same input at the same times. It must delete the line in the second run, so it does in the first. Loki's request has no field for the time at which it was sent, and its `end` bounds timestamps, not arrivals.
Refusing every request without `scope` would remove Loki's deletion API.

**Test.** `tests/cluster/test_late_deletion.py`.
