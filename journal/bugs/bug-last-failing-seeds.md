# The last two failing seeds of release 0.4.0

Of seeds 1 to 100,000 on `4a511531`, 99,998 passed. The first of the other two is fixed, and the second is an expected failure. Both are in `tests/simulation/CMakeLists.txt`.
A change to the simulator's schedule can make either seed miss its bug, and neither has a scripted test.

## Seed 57955: an earlier, shorter retention returns

**This lost lines.** The trace and the logged settings show these steps:

| Time, s | Event |
|--:|---|
| 26.2 | The operator shortens a tenant's retention to 17.9 s. The shard's log does not record it yet. |
| 26.4 | The store is lost. Only the node that wrote the change has it, in its saved cluster map. That node is later stopped. |
| 32.7 | The operator sets the same tenant's retention to a day. The shard logs that setting with version 1, and the command succeeds. |
| 35.6 | A node starts. |
| 36.1 | The shard logs a setting with version 2, in which the tenant has 17.9 s, and drops the tenant's lines that are 24 s old. |

A setting's version stays at most one above a logged version, so a change that a rollback hides can only tie with the next change, and a tie keeps the longer retention. A lengthening that sees no shard with the present version
therefore keeps that version. But here version 1 had been logged, and the command only failed to see it, probably because of the broken links. So the hidden version 2 outranked it.

Such a command already waits until every shard has recorded its setting. It now repeats itself once after that, which gives the setting the next version, as an operator's repetition would. The hidden change then ties, and the longer retention stays.
Refusing the command until a shard answers was the alternative, but a lengthening should take effect at once. With the fix, seeds 1 to 2,000 and 50,001 to 66,000 pass.

## Seed 80446: a restored object with other bytes

During a restore with `--restore-tiering` under faults of the bucket, one node reported that an object did not have the bytes that it had written. The restore later failed, because the stub in that object fails its checksum.
So the damage was noticed, and the backup is intact. We did not trace whether a repeated `restore-node` should have replaced the object. A guess is that one node's damaged write overwrote the object after another node had verified and recorded it.
The guess was right; see [the fix](bug-restore-keeps-damaged-object.md).
