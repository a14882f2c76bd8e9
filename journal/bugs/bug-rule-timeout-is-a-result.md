# A query's timeout counted as an evaluation, and one invalid time discarded a replay

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a freeze of 33 s, alerts fired although their `for` had been interrupted. Separately, one line that was not JSON cost 18 samples of a remote-write outage, of which 17 were valid.

**Cause.** The time limit has the error code of the other limits, so the time was marked as evaluated, and that state ranked as high as the standby's correct one. And a replay was one range query: after a final error, only its last time was evaluated.

**Fix.** A timeout leaves the time to a standby or a replay, and a state with a result outranks one with an error. A range that fails is queried again in parts that start at one time and double (`RuleEvaluator::fold_times`).

**Options.** Treating every timeout as transient would let one burst of lines block the present for an hour. So a past time is skipped if it times out both before and after a query of the present time has not. After a minute of
consecutive failures the skipped distance doubles, which loses at most about as many valid times as have failed.

**Cost.** A replay across an invalid time takes a few queries for each doubling, and one for each invalid time. A rule that always times out now does so on each holder, up to three times a round, in the queue of slow rules.

**Test.** `RulerFaultTest.QueryThatReachesTheTimeLimitIsNoResult`, `InvalidTimeCostsOnlyItsOwnSample` and `TimeThatAlwaysReachesTheTimeLimitCostsOnlyItsOwnSample`. They use the engine's own error, which only its message identifies.
