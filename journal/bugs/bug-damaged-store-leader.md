# One flipped bit on the store's leader stops a shard's inserts

**Found by** an independent tester (a model) of the core. It stays open.

**How it shows.** One bit of an idle shard's head flips in the database of the running leader. The shard's inserts got 503 `log_diverged` for 569 s, until the leader's supervisor compared hashes and discarded its disk.
In one run, `restore-log` exited with 0 meanwhile, but its comparison with the damaged head held only on the leader. When that member rejoined, the shard needed a second `restore-log`. No line was lost.

**Cause.** Nodes read from the leader, and never ask another member for a value that fails its verification. Supervisors compare hashes every ten minutes, and `restore-log` compares only the members' key counts and markers.

**Why it is not fixed.** It was found in the last hour of the work. These were reasoned through, not built.

| Design | Risk |
|---|---|
| Compare hashes every few seconds | Each comparison reads all three databases, and a mismatch discards a disk. Neither the cost nor the rate of false alarms under load has been measured. |
| Read and append at another member | The append's comparison still fails on the leader, so its data diverges further while other shards read from it. |
| Compare the heads on all members in `restore-log` | It prevents the misleading success, but not the outage. |

A restart of the leader's coordinator makes it compare hashes at once.

**Test.** `DamagedLeader.HeadIsReadFromAnIntactMember` is expected to fail. It covers the nodes' reads, not `restore-log`.
