# After a partition, a node fired the alerts that the others had delivered and resolved

**Found by** an independent tester (a model), on real processes.

**How it showed.** When a partition healed, 30 of 30 ended alerts fired again.

**Cause.** The node's first successful query replayed the partition from its old checkpoint. A replay finds the alerts, but not their deliveries, and the node still counted its peers as absent.

**Fix.** After the first successful query of a replay or restore, the node asks every witness for a later checkpoint, and starts again from that. Each node also keeps the range of evaluation times whose alerts are known to be
delivered, which outlasts the resolved alerts of a state. An alert that ended undelivered is held until half of the machines have answered.

**Options.** Waiting for all machines would lose such an alert while one is down. A strict majority would do so with two machines. A repetition is better than a loss.

**Wrong guess.** The first fix asked after the evaluation. Seed 12 of the overlapping faults then lost samples: a new holder without a checkpoint had already written the present one, so Prometheus refused the earlier ones.

**Cost.** One request to each node with the rule, for each replay and each first evaluation.

**Test.** `RulerFaultTest.ReconnectedNodeRepeatsNoAlert*`, `NodeWhoseQueriesRecoverBefore*`, `DeliversAMissedAlertWhileOneMachineIsDown` and `RandomRuleFaults.Overlap*`.
