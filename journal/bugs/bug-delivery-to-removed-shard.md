# A gateway crashed if a give-up removed a shard during a delivery or a tail

**Found by** an independent tester (a model), by reading the code. A unit test then aborted the process. The crash has since been shown on real clusters:
another tester (a model) kept tails open on two given-up nodes, and both died of SIGILL in 3 of 3 runs when they adopted the smaller map.

**Cause.** The map of a give-up can have fewer shards than the one that a gateway has routed by. After a failed attempt, `PieceSender` read the placement beyond the end of the map,
and took the first of no replicas. `ShardClient::wait_for_shard` also took the first of none, after a tail's sleep between two scans.
That map can have fewer nodes too, and `race_replicas` read a failed replica's name from it. Only a unit test has shown this third crash.

**Fix.** The delivery ends with 503 once its active attempts have ended. The client's retry is routed by the new map.
A tail skips the wait, and its next scan refuses the cursor: with 400 if the node can confirm its map, and otherwise with 503. A Loki tail uses the same code.
A query reads the name from the map by which it chose the replicas.

**Open.** By reading, `select_upgraded_nodes` has the same kind of access. It needs a restored map of format version 1 that arrives while a query is being planned.

**Cost.** None.

**Test.** `Gateway.RefusesAPieceWhoseShardHasLeftTheMap`, `ChangingShardsTest.TailEndsWithAnErrorAfterItsShardHasLeftTheMap` and `QueryFailsOverFromANodeThatHasLeftTheMap`.
