# An alert counted as delivered although no Alertmanager had it

**Found by** an independent tester (a model), in the code.

**How it showed.** In simulation. A first holder without `--alertmanager-url` completed its rounds, so no standby sent anything. A 400 from one Alertmanager also ended the delivery while another was down.

**Cause.** An empty list of Alertmanagers counted as a success, and the first 400 as the outcome.

**Fix.** A holder without the flag leaves the round incomplete if another holder has it. A 400 is final only if every Alertmanager has answered with it. Neither costs a query.

**Rejected.** Never recording a delivery without the flag would send the ended alerts of the last hour when the flag is added.

**Test.** `RulerFaultTest.HolderWithoutAnAlertmanagerLeavesTheDeliveryToAnother` and `RefusalByOneAlertmanagerIsNoDeliveryWhileAnotherIsDown`.
