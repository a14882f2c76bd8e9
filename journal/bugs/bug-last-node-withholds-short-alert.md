# The last node withheld an alert that ended during an outage of Alertmanager

**Found by** an independent tester (a model), on real processes. It was caused by [the fix for reconnected nodes](bug-reconnected-ruler-repeats-alerts.md).

**How it showed.** With two of three nodes down and the rule healthy, an alert that began and ended during a restart of Alertmanager was not sent.

**Cause.** Every alert that ended undelivered needed the answer of half of the machines. That guards against a replay, which cannot know the others' deliveries, but this node had seen the alert fire.

**Fix.** A node also sends such alerts if its own deliveries from a current state have failed without interruption since they fired (`RuleRunner::has_failed_to_deliver`).

**Cost.** If only this node could not reach Alertmanager, and it is also cut off from the others while its queries succeed, the alert is repeated.

**Test.** `RulerFaultTest.LastNodeDeliversAnAlertThatEndedDuringAnOutageOfAlertmanager`.
