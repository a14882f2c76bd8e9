# Status and alerts missed three outages

**Found by** an independent tester (a model) of administration; the gateway by reading.

**How it showed.** Status was healthy during a shutdown, so the runbook's rolling restart stopped all nodes at once. It was healthy with a
gateway-only node that could dial no replica. `WintrailShardUnavailable` was silent during a move, and no alert covered query timeouts or dropped connections.

**Cause.** The verdict ignored the shutdown flag. A node probed only the peers of its own replicas. A retiring replica counted as
active, and a timeout is a 400.

**Fix.** A shutdown or a broken link makes the verdict degraded. A gateway-only node probes every replica's node, and a spare node
those of one shard. A retiring replica has no `wintrail_replica_active` series. `WintrailQueriesRefused` and
`WintrailConnectionsDropped` are new.

**Cost.** A status request makes each gateway-only node send one message to each node with a replica.

**Test.** `tests/cluster/test_interrupted_operations.py`, and `monitoring/alerts_test.yml`.
