# A forked map replaced the live one, and nodes aborted

**Found by** independent testers (models) of administration and replication.

**How it showed.** After a rollback of the store, a node with an old or empty disk edited the old map, or ran the
`restore-log --give-up` that its status asked for. The fork outranked the live map. Queries omitted 20 of 21 lines, and the
nodes that the fork lacked aborted. So did a node that had joined the rolled-back map, once `restore-log` ran.

**Cause.** Maps were ranked by counters that any fork can raise. A node with an old map asked only the nodes of that map,
and no other node offered the newer one.

**Fix.**
- A node adopts or edits only a map that contains all the nodes that it knows. Otherwise the store needs a restore.
- While the store is behind or has no quorum, each node exchanges its map with one peer a second.
- Placement and merge commands exchange maps before they edit.
- `restore-log` merges the forks that it sees. A completed move to a node that the other fork lacks outweighs the counters.
  If two forks gave one id to different nodes, the loser is recorded as removed, exits and keeps its data.

The first and last change alone ended the aborts, but the give-up reproduction still failed until nodes offered their maps.

**Cost.** One more round of messages for each such command. Forks with the same nodes are still ordered by their counters;
[retirement records](bug-forked-map-revives-replica-set.md) make that safe.

**Test.** `MapVerification` in `tests/unit/coordination/map_verification_test.cpp`, and
`tests/cluster/test_map_exchange.py`. The exchange also ends the failed queries of a gateway that missed a routing change
and restarted while the store had no quorum.
