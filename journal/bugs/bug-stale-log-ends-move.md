# A stale log ended a move

An independent tester (a model) found this on real processes. `remove-node` succeeded with most of the data not copied.

**Cause.** A replica that moved back compared the placement with its log from before it left.

**Fix.** It synchronizes with the store before it records the end of the move.

**Cost and limits.** One more read of the store for each move.

**Test.** `SupersededReplicas.StaleLogDoesNotEndAMoveBack` failed before the fix and passes after it.
