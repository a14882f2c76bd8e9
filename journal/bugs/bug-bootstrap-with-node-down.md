# A node that never started could not be given up

An independent tester (a model) found this on real processes. Its shards waited, and the command that status gave was
refused.

**Cause.** New logs count as incomplete until all three replicas have met.

**Fix.** `--give-up` suffices if the store and every log that answered are at position 0. `cluster bootstrap` also
records the store's incarnation as evidence, so that two replicas start with no command.

**Cost and limits.** The bootstrap waits for the first heartbeat. In an external etcd it writes the heartbeat itself, for up to 8 s
until a node takes the lease over (`tests/cluster/test_external_store.py`). If no node runs by then, the shards wait for the third node or the
command: two empty disks and a store at position 0 may also be a lost disk, a node that never ran and a rollback.
`test_two_replicas_that_start_after_the_bootstrap_serve_without_the_third` is expected to fail.

**Test.** `SupersededReplicas.NodeThatNeverStartedAfterTheBootstrapCanBeGivenUp` failed before the fix and passes after
it. So does `tests/cluster/test_first_start.py`.
