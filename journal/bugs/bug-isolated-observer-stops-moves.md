# A one-way partition of the first node stopped every move

Found by an independent tester (a model) of the operator's tools. A drain moved nothing for 100 s.

**Cause.** The other nodes left the planning to any earlier node that answered them and reached the store, although that node reached none of them.

**Fix.** A node whose survey reaches no other machine says so in its replies, and the next node plans. One that reaches only a few still holds up the moves among the rest.

**Test.** `SelfRepairTest.NextNodeObservesIfTheFirstReachesNoOther`.
