# `restore-log` succeeded on a quorum of two diverged coordinators

**Found by** the acceptance scenario `roll_back_coordinators_to_diverged_snapshots`, on `a50875b`.

**How it showed.** Two coordinators returned to snapshots of different histories, and the third was empty. `restore-log` reported success.
Five seconds later every shard refused inserts and asked for `restore-log` again.

**Cause.** Both raft logs ended in the same term, so both members applied writes, to different data. The restore's conditional writes
succeeded on one of them. The empty member then copied the other, and the first was discarded as the minority.

**Fix.** Before a restore, all members that apply writes must agree on the count of keys and on the supervisors' markers, at one revision.
The command waits up to 25 s for the diverged member's replacement, and otherwise names the two members. etcd's hash of all keys would be
stronger, but only its peer port serves it. Members with equal counts and markers but other values are still found only by their supervisors.

**Cost.** Two reads for each member, and 1 s if one member is frozen.

**Test.** `StoreRecoveryTest`.
