# A returning machine discarded its lines under the retention that it was replacing

**Found by** an independent tester (a model) of the core. A given-up machine brought a longer retention back, but its own blocks were neither appended nor quarantined.

**Cause.** `BranchRecovery` judged their age by the kept setting, before [the longer one](bug-give-up-revives-shorter-retention.md) had reached the map.

**Fix.** The holder and the receiver both use the branch's setting if it is later and longer.

**Cost and limits.** One field in the request. A receiver of an earlier release ignores it.

**Tests.** `GivenUpRetention.LongerOneKeepsTheLinesOfItsMachine`, with the control `LinesOfItsMachineExpireUnderALaterCommand`.
