# A deletion during a poll made a tail skip other lines

**Found by** an independent tester (a model) of the core.

**How it showed.** Of 3,000 lines with one timestamp, every second one was deleted while a tail read them, and 42 others never came. A streamed
answer returned such lines out of order.

**Cause.** The gateway orders tied lines by their ordinals, also across the rounds of one answer, and a deletion renumbers them.

**Fix.** No answer merges replies from both sides of a deletion. Before its first page it starts again, with a
[lease](bug-expiry-during-read.md), up to three times. Later it has a lease, or fails with 503.

**Cost.** Such a poll scans twice. A deletion can fail a tail's history of several pages.

**Test.** `TailAnswerHasNoLinesFromBothSidesOfADeletion`.
