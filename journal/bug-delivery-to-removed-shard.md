# A gateway crashed if a give-up removed a shard during a delivery

**Found by** an independent tester (a model), by reading the code. A unit test then aborted the process. It was not shown on a real cluster.

**Cause.** The map of a give-up can have fewer shards than the one that a gateway has routed by. After a failed attempt, `PieceSender` read the placement beyond the end of the map,
and took the first of no replicas.

**Fix.** The delivery ends with 503 once its active attempts have ended. The client's retry is routed by the new map.

**Cost.** None.

**Test.** `Gateway.RefusesAPieceWhoseShardHasLeftTheMap`.
