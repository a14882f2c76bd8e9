# An answer could reflect a deletion beyond its position

**Found by** an independent tester (a model), by reading. It was reproduced only in a unit test.

**Cause.** A replica that lacks a part reports the position before it, but applies the deletions of its whole log.

**Fix.** A query waits until that position includes the tenant's last deletion, or else asks another replica.

**Cost.** A replica that is cut off in this state refuses even `allow_stale` queries of that tenant.

**Test.** `ReportedPositionIncludesEveryAppliedDeletion`.
