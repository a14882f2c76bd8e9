# Two disks and the store return to older states

**Status.** Open. No fix is possible on three machines.

**Found by** a model's review of the guarantees' limits.

**Argument.** In one run C is down, A and B acknowledge a line, and both disks and the store then return to their states from before it. In another, all machines lose power at that earlier
moment. Every disk has the same bytes in both. P8 requires the second run to resume by itself, so the first does too, and the line's bytes exist nowhere. A write to a third disk would
separate the runs, but inserts must continue while C is down.

**What the argument leaves.** With further machines, witnesses of each append could turn the silent loss into a refusal. They would add an fsync on other machines to every insert, could not
return the line, and would fail in the same way when all machines return to one snapshot. That was not built. A client that passes its `min_positions` has such a witness already, until the log reaches that position again.

**Test.** `GuaranteeLimits.LineOutlivesTwoOldDisksAndARollbackOfTheStore` is expected to fail.
