# A node that never started could not be given up

An independent tester (a model) found this on real processes. Its shards waited, and the command that status gave was
refused.

**Cause.** New logs count as incomplete until all three replicas have met.

**Fix.** `--give-up` suffices if the store and every log that answered are at position 0.

**Cost and limits.** The shards still wait until the operator runs that command.

**Test.** `SupersededReplicas.NodeThatNeverStartedAfterTheBootstrapCanBeGivenUp` failed before the fix and passes after
it.
