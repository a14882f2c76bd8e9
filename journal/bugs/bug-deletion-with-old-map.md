# A deletion omitted shards that its node's map lacked

**Found by** a model's reading of the code; then reproduced in the simulator.

**How it showed.** After `add-shards`, a deletion through a node that read an old map from the store succeeded on the old shards alone.

**Cause.** A shard's later fence made the node read the map again, but it kept the old shard count. A `scope` with more shards than the map was truncated.

**Fix.** The node reads the scope again with the new map, and refuses a `scope` with unknown shards with 503.

**Cost.** None.

**Test.** `tests/simulation/deletion_scope_test.cpp`.
