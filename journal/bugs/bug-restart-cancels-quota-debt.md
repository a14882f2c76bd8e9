# A restart cancelled a tenant's quota debt

**Found by** an independent tester (a model) of rules and tenants.

**How it showed.** A tenant with 10 kB/s sent 5 MB, and could send 5 MB again after each node's restart.

**Cause.** Only the owner's bucket knew the debt, in memory.

**Fix.** Once a second, every node whose bucket owes over a second's bytes sends that debt to the tenant's first three owners, which keep the larger one. Telling only
the gateway would have failed when it is the owner, and would not have outlasted a rolling restart. The store was not used, because quotas must work without it.

**A regression of the first fix.** A report was only a number, and each node kept the larger one. A second tester (a model) paused a node, which then applied an old report and
echoed it to the owner: a debt of 19 s gave 429 for 33 s. A debt now has an id. Only its first report can raise a bucket's debt, and later ones can only lower it.
A third tester (a model) paused a node before the debt arose, so that its first report was late. Skipping unresponsive nodes did not help, because nothing had called that node.
Each report now follows an answered request. A node that pauses between the two can still revive that debt once.

**What remains.** A debt is lost if all three of those nodes restart together, or if its only holder stops within the second.

**Test.** `Quotas.DebtOutlastsARollingRestartAndThenEnds`, `Quotas.PausedOwnerDoesNotLearnOfADebtThatHasBeenPaid` and `QuotaBucket.LateReportOfADebtDoesNotReviveIt`.
