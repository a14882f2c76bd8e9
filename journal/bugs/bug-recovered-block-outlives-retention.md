# A recovered block outlives its retention

**Found by** an independent tester (a model) of the core. **It is still open.**

**How it showed.** A given-up machine returned after 35 s of a retention of 48 s. Its line expired after 84 s.

**Cause.** The appended part gets the present insert time, and expiry drops only a prefix of the blocks.

The first design was built, and the others were rejected on reading.

| Design | Why it fails |
|---|---|
| Keep the first insert time | It passed the test in an idle shard. With one newer block in the kept history, the lines were still there after 12 minutes of a retention of 10, because they wait for that block. Expiry also takes an expired part as proof that an earlier one from a fast clock has expired, so it could drop new lines. |
| Quarantine a block that is older than an eighth of the retention | Quarantined files never expire. |
| Mask its rows when they are due | A mask belongs to a deletion, so each block would take one of the 512 logged deletions, and stay pending while any node is down. |

**Test.** It takes a give-up, so it is a stated limit: `ReturningBlock.RetentionOfAnAppendedBlockStartsAtItsAppend`.
