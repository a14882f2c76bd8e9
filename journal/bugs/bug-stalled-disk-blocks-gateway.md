# A stalled disk blocked a ready gateway

Found by an independent tester (a model) of the operator's tools. Queries with a regular expression, deletions and `/metrics` hung at a node whose disk had stalled.

**Cause.** They shared their worker threads with the scans of the node's own replicas, which all waited for the disk.

**Fix.** A gateway's work has classes of its own, at the same priorities. It reads no file.

**Cost.** A busy node can run four more threads at the query priority, and one more in the background.

**Test.** `SizedWorkTest.RunsWhileEveryScanWaitsForAStalledDisk`.
