# Settings that belong to the cluster

## Problem

Retention was a node flag, and any replica could log a drop. In a cluster with 90 days' retention, one node restarted with
`30s` deleted all 200,000 lines on all replicas within 3 s, without a log line. Format version 2 needed a similar
cluster-wide decision: nobody may write it while a version 1 node runs.

## Agreeing on a value

These options were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Each node records its version in its own map record | A version 1 node drops unknown fields whenever it rewrites the map. Worse, the record outlives a downgrade, so the raise could happen under a running old binary. |
| One store key for each node | Survives rewrites, but outlives a downgrade too. |
| An operator's command | Safe, but a cluster that nobody finalises has no retention. |
| The first node asks all nodes in one round | Chosen. Nothing is stored, and while one node holds the raise back a round is one request. |

Before the round succeeds, upgraded nodes drop nothing. They cannot learn an old node's retention, so any other rule could
delete what that node was configured to keep. The cost is that a dead node suspends expiry until it is removed, which
status and an alert say.

A longer flag on a restarted node was considered as a way to lengthen the retention. It was rejected, because a node added
with the default of 30 days would silently undo a deliberate 7 days.

## An old binary after the raise

It ignores tenants, so it would answer with another tenant's lines. One barrier was not enough:

| It starts on | Stopped by |
|---|---|
| The node's disk | `identity.json`, which every node raises in a second round before the map changes |
| An empty disk | The map's version byte |
| A copy of a disk from before the raise | The peer handshake, in both directions. It has an old map, so the other two do not apply. |

The last kind can still reach the store. It cannot append, which needs a peer, and cannot obtain any newer part.

A new gateway that has missed the raise would ignore the tenant header as well. Closing its connections would fail queries
in progress. Instead, from the second round on, and after a start, it reads the store before it serves such a request.

## Parts stamped in the future

Drops take a prefix of the blocks, so one such part blocked all later ones. The first idea was to bound each part's time by
that of every later part. But one part stamped by two clocks that were reset to 1970 would then expire the whole shard. So
the bound applies only to parts that are in the future by two machines' clocks. A monotonic timer alone was not enough
either: nodes restart more often than a retention passes. It remains as the fallback for a shard with no later part.
