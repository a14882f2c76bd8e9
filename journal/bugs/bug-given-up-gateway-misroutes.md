# A given-up gateway routed by a lost change

**Found by** an independent tester (a model) of the core.

**How it showed.** A frozen node was given up with the only record of routing version 1, and `add-shards` made another version 1. When the node resumed, it answered
15 of 20 waiting queries without an acknowledged line. It also stored 11 of 20 lines on shards where their services' selectors never look.

**Cause.** Pieces and replies named a routing only by its version. A node distrusted its map after a start, but not after a pause.

**Fix.** A fence records the `restore_count` of its map, which a replica now reads from the store before every fence. A shard refuses a piece with a lower count, and reports
its own with each reply. The gateway then reads the map and routes again. A shard also refuses to log a fence that its own map does not give it, which would have made it
refuse every current gateway. Comparing the change itself was rejected: after `--allow-data-loss` a log can keep a fence that no map has, and the shard would refuse every request for ever.

**Cost.** One byte in each piece and reply, and one read of the store for each fence. Gateways of earlier releases are not checked.

**Second fix.** The count rises only when `restore-log` has restored every shard, so a routing change after an interrupted give-up still took the lost version under the old count. Shard 0 now records no new change
while its last give-up is later than the map's count, and the error asks for the repetition. Busy services do not widen meanwhile. A shard 0 that lost all three logs restarts without a time, and is not covered.

**Test.** `tests/cluster/test_given_up_gateway.py` and `IncompleteGiveUp.RoutingChangesOnlyOnceTheMapRecordsIt`.
