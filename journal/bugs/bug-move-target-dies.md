# The death of a move's target left two replicas

An independent tester (a model) found this on real processes. Neither self-repair nor a command returned the replica to
its source.

**Cause.** The planner excluded retiring nodes, and only the dead target could clear that list.

**Fix.** A retiring node may take the replica back.

**Cost and limits.** None is known.

**Test.** `SupersededReplicas.ReplicaReturnsToItsSourceWhenTheTargetDies` failed before the fix and passes after it. The
simulator's operator no longer works around this.
