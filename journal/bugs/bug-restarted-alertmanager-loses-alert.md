# A restarted Alertmanager did not get a firing alert again

**Found by** an independent tester (a model), on real processes. It was caused by [the fix for isolated nodes](bug-isolated-ruler-resolves-alerts.md).

**How it showed.** A rule's query failed while a node was down or had restarted. An Alertmanager that then restarted lacked the alert until a query succeeded.

**Cause.** A node without a current state took an alert that was not listed for one that another node had resolved. But Alertmanager keeps alerts only in memory. The same mistake affected an alert that had expired, or had never
arrived, during an outage of Alertmanager.

**Fix.** An absence counts as a resolution only if Alertmanager cannot have lost the alert (`format_extension`). The node compares the start time in `GET /api/v2/status` with the previous one, and remembers its own failed
deliveries. After a possible loss, it sends once the alerts that it has not seen resolved. Only the first reading is compared with a clock, namely with the last evaluation time that was delivered. The state's own time would hide a restart after which no delivery has succeeded (seed 2148 of the restarts).

**Options.** Sending everything while the start time is later than the state would undo each resolution of the other nodes. Reading the status in a healthy cluster would avoid the clock, for one more request per evaluation.

**Wrong guesses.** A node kept the record of its failed deliveries after it had ceased to be a holder (seed 11 of the overlapping faults). A former holder took a later outage for the reason that its old alert was undelivered (seed 1314). And the status was read between the listing and the post, which doubled the time in which
they can cross a resolution. It is now read first, so it applies only to the previous listing. Seed 461 still has such a crossing, which the next evaluation repairs. The test meant to allow it, but compared it with an earlier episode.

**Cost.** One more request per extension. An alert that ended shortly before the restart may fire again, which is better than a missed notification.

**Test.** `RulerFaultTest.LastNodeResends*`, `IsolatedNodeResendsNoAlert*` and `RandomRuleFaults.RestartsOfAlertmanagerLoseNoFiringAlert`.
