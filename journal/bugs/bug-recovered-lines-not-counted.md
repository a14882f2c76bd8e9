# Usage omitted the lines of an abandoned history

**Found by** a review of the manual, which stated it as a limit.

**How it showed.** After a give-up, a returning machine appended its acknowledged lines, and `stored_lines` rose, but `received_lines` and `received_bytes` did not. `restore-log` also dropped the totals of an appended part that had over 256 tenants, or
some of whose batches a retry had stored.

**Cause.** Only the abandoned log's entries had the totals, and a checkpoint replaced them before the blocks were appended.

**Fix.** An abandoned part keeps the totals of its blocks, by the checksum of each tenant's name, in the local log's header. The replica that appends a block counts its rows by tenant, and gives each line its tenant's mean in that block. A copy of a lost part
carries no totals, because the kept log has counted it.

**What remains.** Lines are exact, and so are the bytes of a whole block. If retries have stored some of a block's batches, the others count the block's mean. If the branch had trimmed the block's entry, they count the tenant's mean in the kept log. Exact bytes
would need each batch's size in the part file, for as long as its key.

**Tests.** `ReturningTenants.BlocksOfAGivenUpHistoryCountOnce` and `ManyTenants.ReturningCopyOfALostPartCountsNothing`. `ReturningTenants.BlockWhoseEntryWasTrimmedCountsItsOwnBytes` is the expected failure for what remains.
