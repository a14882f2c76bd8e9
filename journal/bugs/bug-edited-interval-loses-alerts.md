# An edit of the interval let alerts expire, or fired old ones

**Found by** an independent tester (a model), on real processes. The shorter interval was its lead from the code.

**How it showed.** After `interval` was raised to 1h, firing alerts expired in Alertmanager within four minutes. Shortening it replayed the time since the last evaluation at the new step, or discarded a state that was over an hour old.

**Cause.** A state did not know its interval, and alerts were sent only at evaluation times.

**Fix.** The state records its interval. While that differs from the rule's, or the last round has failed, a round runs every minute. A replay starts only after the former interval, which also decides whether the state is too old.

**Rejected.** Sending once at the reload fails if that request fails, or if its node dies.

**Cost.** One request a minute for such a rule, until its next evaluation.

**Test.** `RulerEditTest.KeepsAnAlertThroughALongerAndThenAShorterInterval` and `ReplaysNoTimeBeforeAnIntervalWasShortened`.
