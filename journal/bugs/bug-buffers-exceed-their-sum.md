# A node's buffers can exceed 3.5 GiB

**Found by** comparing the limits with those of `1eb9553`. The manual had been changed to 4 GiB. **It is open, and no fix has been tried yet.**

**Cause.** The budgets for [large headers](bug-tokenless-parameters.md) and [unread responses](bug-unread-bulk-responses.md), which had no bound before, came on top of the four
buffers. So does the overdraft of each `FairBudget`. Taking them out of the receive and gateway buffers would break the promised size of those; each byte would have to be
charged to both budgets.

**Test.** `BufferSum.IsAtMostThreeAndAHalfGibibytesByDefault` is expected to fail.
