# A removed node exited before its lines were recovered

An independent tester (a model) found this on real processes. Of 1,500 lines on a given-up and removed machine, 1,401
were not recovered, and the node advised emptying its disk.

**Cause.** The node exited on the cluster map alone.

**Fix.** A removed node runs until it has deleted its replicas, which follows branch recovery and needs three complete
successors.

**Cost and limits.** A removed node that still has a replica keeps running while one of the successors is down.

**Test.** `tests/cluster/test_removed_node.py`.
