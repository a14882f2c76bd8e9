# A recovered block outlives its retention

**Found by** an independent tester (a model) of the core. **It is still open.**

**How it showed.** A given-up machine returned after 35 s of a retention of 48 s. Its line expired after 84 s.

**Cause.** The appended part gets the present insert time, and expiry drops only a prefix of the blocks.

These designs were rejected on reading; none was built.

| Design | Why it fails |
|---|---|
| Keep the first insert time | The block still waits for the newer ones before it. Expiry also takes an expired part as proof that an earlier one from a fast clock has expired, so it could drop new lines. |
| Quarantine a block that is older than an eighth of the retention | Quarantined files never expire. |
| Mask its rows when they are due | A mask belongs to a deletion, so each block would take one of the 512 logged deletions, and stay pending while any node is down. |

**Test.** `KnownRecoveryBugs.AppendedBlockExpiresByItsFirstInsertTime` is expected to fail.
