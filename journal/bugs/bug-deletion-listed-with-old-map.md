# A node with an old map listed an acknowledged deletion as unacknowledged

**Found by** an independent tester (a model), as a lead; then reproduced in the simulator.

**How it showed.** After `add-shards`, a node that had missed the new map reported the state `unacknowledged`.

**Cause.** It asked only the shards of its map, and compared their confirmations with the deletion's higher shard count.

**Fix.** If a deletion names more shards than the map has, the node reads the map, has shard 0 confirm it, and lists again.

**Cost.** Such a listing fails while the node cannot reach the store.

**Test.** `DeletionWithOldMap.ListsNoDeletionWithoutAllOfItsShards`.
