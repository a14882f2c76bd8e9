# A first holder with an empty disk skipped the samples of an outage

**Found by** an independent tester (a model), on real processes.

**How it showed.** After all nodes restarted and one had lost its disk, the recording rules that it held first had no samples for the outage.

**Cause.** Each node used only its own `recorded_times`. The first holder started at the present time, and the others adopted its state.

**Fix.** The reply to a request for a rule's state includes the last written time, and a node without a checkpoint continues from the latest that it has heard. That adds one integer to the reply.

**Still open.** If the empty node evaluates before any other has started, the gap remains, since Prometheus refuses earlier samples.

**Test.** `RulerFaultTest.FirstHolderWithAnEmptyDiskWritesTheSamplesOfAnOutageOfAllHolders`.
