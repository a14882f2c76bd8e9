# A node with a fast clock that started in a partition evaluated the future

**Found by** an independent tester (a model), in the code.

**Cause.** It had no other clock for the median. When the partition healed, its query found no lines, and that state outranked the others'.

**Fix.** After a successful query, a node with fewer than two readings of other clocks polls the members, and discards a result whose time has not come.

**Cost.** Up to 250 ms for each query, while a node that has started has heard from fewer than two others and one is absent.

**Test.** `RulerFaultTest.NodeThatStartsInAPartitionWithAFastClockResolvesNothing`.
