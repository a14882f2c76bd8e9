# With another `--store-prefix`, a new shard needed all three nodes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster with coordinators and the prefix `/logs/` was bootstrapped with one node down, and accepted no insert.

**Cause.** The bootstrap waited for the coordinators' heartbeat, which exists only under the default prefix, so it recorded no evidence.

**Fix.** Under another prefix the nodes write the heartbeat, as with an external etcd, and the bootstrap now starts it for them.

**Cost.** Such a bootstrap waits up to 8 s for a node.

**Test.** `test_two_replicas_serve_after_the_bootstrap_without_the_third` in `tests/cluster/test_first_start.py`.
