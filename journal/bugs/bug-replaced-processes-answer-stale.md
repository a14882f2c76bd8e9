# Replaced processes behind a partition answer stale

**Status.** Open. No fix is possible while queries must outlast the store.

**Found by** independent testers (models); see [the map lease](../map-lease-and-external-store.md), which also records the attempt that was undone.

**Argument for three processes.** In one run the store has lost its quorum, and three replicas reach each other and a client. In another they are cut off, and the operator has replaced them.
They receive the same messages in both. Queries must continue in the first, for as long as it lasts, so they do in the second. A read lease does not help: if the replicas renew it among themselves,
the give-up can never wait it out, and if only the store renews it, the first run fails.

**Argument for two.** They reach a store that has returned to a snapshot from before their replacement, and no process that knows of it. That equals a run in which the third replica has
died and the store has restarted. Two running replicas must answer there.

**Test.** `test_partitioned_processes_do_not_answer_from_a_store_that_was_rolled_back` is expected to fail.
