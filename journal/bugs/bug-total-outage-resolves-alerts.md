# The critical alert resolved when the last node stopped

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With two of three nodes down, `WintrailShardUnavailable` fired. When the third stopped, only a warning remained.

**Cause.** The rule took the shard count from a running node, and was NaN without one.

**Fix.** It falls back to the count of the last day, and then to 1. A separate alert for a total outage would still have sent a "resolved" for the first one.

**Test.** "the alert stays through a total outage of any length" in `monitoring/alerts_test.yml`.
