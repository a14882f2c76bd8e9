# One unreadable file stopped the recovery of a returning machine

**Found by** an independent tester (a model) of the fixes, with `EIO` on one part file.

**How it showed.** The intact blocks after that part were neither appended nor quarantined. Status was healthy, and nothing was logged.

**Cause.** `BranchRecovery` retried the first abandoned part for ever, and dropped the error. So did `DeletionReplay`, which also waited for that recovery. An unreadable mask had the same effect.

**Fix.** After a disk failure the part goes to the end of its queue. The log and the replica's status name it until it has been read. Its file stays, because the error may pass; moving it to the quarantine
would turn a short failure of the disk into manual work.

**Second fix.** Another tester (a model) found three gaps.

| Gap | Change |
|---|---|
| A deletion was repeated after one failed read, so 4 s of `EIO` quarantined a block. The first fix had caused that. | It waits until every remaining part has been unreadable for a minute, and again after each of its own failures. |
| The deletion was dropped while its part was being fetched again. | It is deferred while the log names that part and the mask is intact. |
| Status listed no problem of a replica that had been replaced. | The node has `branch_problem`, and a finding. |

A third tester (a model) showed that a part stayed deferred through an outage although it had been read, and that status listed a placed replica's problem twice. A successful read now ends the deferral, and `branch_problem` is omitted if a listed replica's `problem` equals it.
At first it was omitted for every listed replica, and a fourth tester (a model) showed that a failing write then hid it (`NamesTheUnreadablePartOfAReplacedReplica`).

**What remains.** If a part becomes readable after that minute, its blocks in a repeated deletion's tenant and time range are quarantined. Waiting for ever would leave the deleted lines visible.
A damaged mask or rewritten part is the only record of which rows were deleted, so its deletion cannot be repeated. By reading, one is also dropped if the damaged part is merged away before it is fetched, or
was found damaged before the log was replaced; no fix was tried for those. After `remove-node`, only the log and the metrics of that node name the part.

**Tests.** `DeletionReplay.UnreadablePartDelaysNoOtherPartOrBlock` and `UnreadableMaskDelaysNoOtherBlock`, `NamesTheUnreadablePartOfAReplacedReplica`, and `DiskFailureAtReturn`, of which two are expected to fail.
