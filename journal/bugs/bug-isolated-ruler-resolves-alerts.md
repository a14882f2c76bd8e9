# A node that was cut off resolved firing alerts, and fired resolved ones

**Found by** an independent tester (a model), on real processes.

**How it showed.** A real Alertmanager sent six "resolved" notifications in a minute of a steady condition. The reverse was a documented limit: such a node kept sending the alerts that it last knew as firing.

**Cause.** The list of holders left out the nodes that did not answer. The node then asked nobody, and took that for the confirmation that its state was the latest.

**Fix.** Each kind of notification needs a proof, and only answers count (`RuleRunner::deliver_alerts`). The witnesses are all members except those that have just said that they lack the rule. A resolution needs the result of the
present time, or after a slow evaluation every witness's word that it has no later one, also none in progress or lost in a restart. A node without proof asks each Alertmanager which alerts still fire, and extends only those.

**Options.**

| Option | Why not |
|---|---|
| A majority confirms a resolution | One node evaluates alone, so a majority can lack the latest state. Requiring a majority to evaluate would stop a rule that two machines have. |
| Only the result of the present time counts | A rule that is slower than its interval would never send a resolution. |
| A node in a minority stops sending, at once or after a bound | It cannot tell a partition from the death of the others, and alerts would resolve during the worst outage. |

**Wrong guesses.** The first extension listed and posted at every evaluation time, which is when the live evaluator resolves. It now skips alerts that were sent within one and a half intervals. It also sent everything when the
listing failed. Seeds 259 and 343 of the overlapping faults ended an Alertmanager's outage between the two requests, so a failed listing is now repeated after an empty post has succeeded.
And a node whose query had failed could repeat a resolution that every witness confirmed, which crossed the standby's firing alert (seed 2,649).
A restarted witness confirmed a firing alert that it had resolved before (8,330), so its start time now counts. A resolution that had to be withheld was erased before it was sent (5,592), so it is now kept until then.

**Cost.** No message in a healthy cluster. While queries fail, a rule with alerts asks every node that has it, instead of two, and waits up to 250 ms for an absent one. While a node is down, the alerts of a rule that is slower than
its interval end by expiring. A node with rules has one more timer a second, to notice a freeze.

**Test.** `RulerFaultTest.IsolatedNode*`, `LastNodeKeepsAnAlertFiring*`, `RuleThatIsSlowerThanItsInterval*`, and `RandomRuleFaults.Overlap*`, which overlaps faults of two machines, the queries, the destinations and the files.
