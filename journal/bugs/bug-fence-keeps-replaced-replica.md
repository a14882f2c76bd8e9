# A failed restore kept a replaced replica from retiring

**Found by** the simulator, in seed 79476.

**How it showed.** A give-up fenced two replaced nodes and was then refused. They kept their files, and advised a `restore-log` that changed nothing.

**Cause.** A fenced log applies no entry, so it could never verify its successors. No later restore asks a node that neither the map nor the log names.

**Fix.** A replaced replica clears its fence once its successors are active without one.

**Cost.** None.

**Test.** `ShardStart.ReplacedNodeRetiresDespiteTheFenceOfAFailedRestore`.
