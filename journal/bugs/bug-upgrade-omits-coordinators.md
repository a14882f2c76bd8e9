# The documented upgrade restarted no coordinator

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the upgrade from 0.1.0, the coordinators still ran that release. The documented renewal of certificates then sent them SIGHUP, which stopped all three.

**Cause.** The manual's rolling restart named only the nodes.

**Fix.** It names the coordinators too. Status still shows no coordinator's release.

**Test.** None in CI, which has no earlier binary. The tester's control, which also restarts the coordinators, passes.
