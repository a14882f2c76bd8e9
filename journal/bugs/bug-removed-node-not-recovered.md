# A removed node exited before its lines were recovered

An independent tester (a model) found this on real processes. Of 1,500 lines on a given-up and removed machine, 1,401
were not recovered, and the node advised emptying its disk.

**Cause.** The node exited on the cluster map alone.

**Fix.** A removed node runs until it has deleted its replicas, which follows branch recovery and needs three complete
successors. A second tester found that it then exited with blocks in its quarantine, which no status reports. It now has a
replica quarantine them, and names any older ones in its last message instead of advising an empty disk.

**Cost and limits.** A removed node that still has a replica keeps running while one of the successors is down.

**Test.** `tests/cluster/test_removed_node.py`, and `Routing.RemovedNodeQuarantinesItsBlocksOnAReplica`.
