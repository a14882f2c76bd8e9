# One unreadable file stopped the recovery of a returning machine

**Found by** an independent tester (a model) of the fixes, with `EIO` on one part file.

**How it showed.** The intact blocks after that part were neither appended nor quarantined. Status was healthy, and nothing was logged.

**Cause.** `BranchRecovery` retried the first abandoned part for ever, and dropped the error. So did `DeletionReplay`, which also waited for that recovery. An unreadable mask had the same effect.

**Fix.** After a disk failure the part goes to the end of its queue. The log and the replica's status name it until it has been read. Its file stays, because the error may pass; moving it to the quarantine
would turn a short failure of the disk into manual work.

**Cost.** A deletion is now repeated while such a part waits. If the part then becomes readable, its blocks in that deletion's tenant and time range are quarantined instead of appended.

**Tests.** `DeletionReplay.UnreadablePartDelaysNoOtherPartOrBlock` and `UnreadableMaskDelaysNoOtherBlock`.
