# Two seeds that fail on release 0.4.0

Of seeds 1 to 100,000 on `4a511531`, 99,998 passed. The other two were noticed too late for a fix that could be checked by another run. Each is an expected failure in `tests/simulation/CMakeLists.txt`.
A change to the simulator's schedule can make those seeds pass without a fix, so a fix needs a scripted test first.

## Seed 57955: an earlier, shorter retention returns

**This loses lines.** The trace and the logged settings show these steps:

| Time, s | Event |
|--:|---|
| 26.2 | The operator shortens a tenant's retention to 17.9 s. The shard's log does not record it yet. |
| 28.6 | The round's loss of data follows, with nodes down. |
| 32.7 | The operator sets the same tenant's retention to a day. The shard logs that setting with version 1, and the command succeeds. |
| 35.6 | A node starts. |
| 36.1 | The shard logs a setting with version 2, in which the tenant has 17.9 s, and drops the tenant's lines that are 24 s old. |

We infer that version 2 is the first command's, that the loss removed it from the store, and that it survived in a node's saved cluster map. The second command then started from a map that lacked it, and got a lower version.
So the version order contradicts the order of the commands. We did not trace which map held it, or why the second command kept version 1.

Two settings of one version are combined to the longer retention. A fix could do the same for a setting whose map does not descend from the map of the logged one, so that only a descendant can shorten a retention. It was not tried.

## Seed 80446: a restored object with other bytes

During a restore with `--restore-tiering` under faults of the bucket, one node reported that an object did not have the bytes that it had written. The restore later failed, because the stub in that object fails its checksum.
So the damage was noticed, and the backup is intact. We did not trace whether a repeated `restore-node` should have replaced the object. A guess is that one node's damaged write overwrote the object after another node had verified and recorded it.
