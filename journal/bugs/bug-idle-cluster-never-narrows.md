# A cluster with idle minutes never narrowed a group

**Found by** an independent tester (a model) of replication, as a lead; then reproduced.

**How it showed.** A widened service kept its group for over 50 hours.

**Cause.** Without traffic reports the policy was not called, and it takes a minute without a call for a gap that may hide a peak.

**Fix.** The first replica of shard 0, to which gateways report, also calls it while there is no traffic.

**Cost.** If no gateway reaches that replica for 25 hours, it narrows a busy service, which another then widens again.

**Test.** `Narrowing.GroupNarrowsAlthoughTheClusterHasNoTraffic`.
