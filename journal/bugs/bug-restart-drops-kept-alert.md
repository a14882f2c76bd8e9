# A restart of all nodes ended an alert that `keep_firing_for` held

**Found by** an independent tester (a model), on real processes.

**How it showed.** An alert whose condition flapped was inactive after the restart.

**Cause.** The restore read `keep_firing_for` plus `for`. Short periods of presence keep an alert for any time after its `for` was met.

**Fix.** A rule with both settings reads the whole hour, if its query had a series within `keep_firing_for`. That costs one longer query for each such active rule without a checkpoint.

**Test.** `RulerEditTest.RestoresAnAlertThatAFlappingConditionKeepsFiring`.
