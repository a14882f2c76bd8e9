# The mask of one part exceeded a peer message

**Found by** an independent tester (a model) of deletions. Every second line of a part with 151M lines gave a mask of 300 MB, and the deletion got 503 for ever.

**Cause.** A scan ended a batch only between parts, and a mask file is pushed as one message.

**Fix.** A mask with more than 2²⁵ run bounds is cut after a granule. The deletion logs that much, waits for the rewrite, and scans the part again.

**Cost and limits.** One scan and one rewrite for each step, so paused merges refuse such a deletion. The scan still holds the whole mask in memory.

**Test.** `LargeDeletion.MaskOfOnePartIsLoggedInBoundedSteps`.
