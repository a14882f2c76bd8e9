# The pages misreported tiered storage and temporary replicas

Found by an independent tester (a model) in Chromium. With unreadable objects, the cluster page said that queries work on every shard. A
dead node had "0 / 0" replicas, and its later rebuild was hidden behind "12 / 12 active".

**Cause.** The page never read `tier_problem`, `absent` or `postponed_bytes`. Reading them was not enough: the status did
not describe the absent node's replica, and a failed upload hid a failed read.

**Fix.** The status has `absent_replica`, and puts a read failure first. The page lists the absent replica, counts
temporary ones apart, and says which queries fail. One finding stands for all replicas with the same problem. The search
page offers a recent range, because a shard still fails as a whole if one object of the range is unreadable.

**Test.** `tests/ui/test_storage_states.py`.
