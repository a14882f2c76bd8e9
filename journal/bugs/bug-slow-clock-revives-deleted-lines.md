# A slow clock let a returning machine append deleted lines

**Found by** an independent tester (a model), on real processes.

**How it showed.** A deletion went through a node whose clock was ten minutes behind. After one more `restore-log`, a given-up machine
returned and appended 100 lines that the deletion covered.

**Cause.** `list_later_deletions` ordered a deletion of an earlier epoch and a block by two machines' wall clocks.

**Fix.** When a replica abandons a part, it compares its own logged deletions with the kept log's, and records the last one up to which they
are equal. Any other deletion counts as later. So does one after the accepted loss of the part's blocks, which never saw their rows. The
receiver excuses nothing unless its log still has that deletion at that position.

**Options.** The restore's `last_valid_position` is 0 after most give-ups, and would quarantine a block for any old deletion. A set of ids
for each abandoned part would take 4 kB a part.

**Cost.** One trailing field in the local log and in the request. A part that release 0.4.0 abandoned lacks it, so every logged deletion counts as later.

**Tests.** `WrongClocks.DeletionThroughASlowClockQuarantinesAReturningBlock` and `EarlierDeletionThroughAFastClockDoesNotQuarantineAReturningBlock`.
