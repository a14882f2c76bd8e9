# A replica that was still fetching parts counted as complete

**Found by** an independent tester (a model) of the operator's tools, in three places.

**How it showed.** A node returned after a short absence, with a backlog of parts.

- Status was `HEALTHY` at once, so the runbook's rolling restart stopped the last replica that could answer, and queries got 503.
- A drain moved the only complete replica, with the same result.
- `set-retention` announced the deletion of 1 line, and deleted 32,001.

**Cause.** A replica is `active` once its log is current, whatever parts it lacks, and all three took that for complete.

**Fix.** A probe waits 0.5 s for the replica to show the log that it had when the probe began. If it does not, status is `DEGRADED` and names it, and no move relies on it. The retention's preview
skips a replica with a gap, and counts the shard as unknown if all have one.

**Second fix.** A tester (a model) cut a replica off from its peers and the store, so that its log was as old as its parts. Moves and the preview no longer rely on a node without the store.
For the moment between the end of a partition and its next read of the log, it still counts.

**Rejected.** Requiring no pending part would flap under any ingest, and during the fetch of a merge. Treating a lagging replica like a rebuilding one would let it move while it has the only copy of most parts.

**Cost and limits.** Status is also `DEGRADED`, and moves wait, while overload keeps a replica over 0.5 s behind. A backlog that arrives within that time goes unnoticed. Nodes of `1eb9553` report no lag.

**Test.** `tests/cluster/test_lagging_replica.py`.
