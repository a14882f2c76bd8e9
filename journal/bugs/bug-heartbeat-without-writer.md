# The store's heartbeat ended with its writers

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** When the only upgraded coordinator died, no replica could start while a peer was down. With an external etcd, the loss of shard 0's
nodes failed the queries of every shard with one survivor.

**Cause.** Only the nodes of shard 0 wrote the heartbeat, and never again once a coordinator had.

**Fix.** Any node starts an incarnation when the heartbeat has stalled while the store answers. Without coordinators, the first nine nodes hold the lease too.
Letting every node hold it was rejected: hundreds would compete for one key after each election.

**Cost and limits.** Up to nine more reads a second of an external etcd. If all holders fail together, the incarnation ends, and a lone replica waits for a peer.

**Test.** `tests/simulation/heartbeat_test.cpp`.
