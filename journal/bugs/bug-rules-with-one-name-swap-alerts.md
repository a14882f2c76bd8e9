# Rules with the same name and labels swapped their alerts

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a rule was added above another with its name, the other's alert alternated between resolved and firing.

**Cause.** Such rules were keyed by their order in the file.

**Fix.** Their keys include the query and `for`. An edit may therefore change a key, so a reload pairs removed and added rules, first by query and then by position, and the new runner inherits the state. It also asks the other
nodes under the former key. After a restart, and beside release 0.4.0, it asks under the keys by order, and accepts only a state of the same version.

**Rejected.** Keeping the keys and moving the states at a reload: during a rollout, one key would mean different rules on different nodes.

**Cost.** During an upgrade from 0.4.0, both releases evaluate such a rule. One whose query is edited through a restart restores its state from the last hour of lines.

**Test.** `RulerEditTest.KeepsAnAlertWhileRulesWithItsName*` and `KeepsAnAlertWhileARollingRestartAddsARuleWithItsName`.
