# An answer with `interval` had lines from after its positions

**Found by** an independent tester (a model) of the core, with inserts during a Loki `query_range`.

**Cause.** Each page had its own reader, with new snapshots.

**Fix.** One reader skips ahead, within the blocks and the lease of its first page.

**Cost.** That of a [lease](bug-expiry-during-read.md).

**Test.** `AnswerWithAnIntervalReflectsItsFirstPositions`.
