# `recover-quarantine` compares rows, which have no identity

**Status.** Open. No fix is possible with the present part format.

**Found by** the design of [the command](../recover-quarantine.md).

**Argument.** A block is quarantined with line L, and the cluster has a line that equals L. In one run a retry of L's batch stored it, and in another a different batch did. Merges have since dropped
both batches' keys, so every file has the same bytes. The command must skip L in the first run, and insert it in the second. A line without a timestamp is the mirror case: its retry got a
later time, and so equals a new event with the same text.

**What the argument leaves.** It holds only because keys are dropped, and because a merged part does not record the batch of a row. A format that kept both for the whole retention would decide
these cases for new data, at 16 bytes or more for each batch and a further column. It would also need a search of all those keys. That was not tried.

**Test.** None.
