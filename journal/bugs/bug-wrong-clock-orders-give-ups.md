# One wrong clock made an earlier give-up outrank the live history

**Found by** a model, as the remainder of [the second give-up](bug-second-give-up-reuses-epoch.md).

**How it showed.** In scripted simulations. A give-up ran on a machine whose clock was an hour fast. That machine was later given up itself, with the only record of the first. When it returned, its map replaced the live one.
With a slow clock at the second give-up, `restore-log` also kept the abandoned log, and deleted lines returned.

**Cause.** Only their times order two give-ups of which neither saw the other, and the clock of the node that ran the command supplied the time.

**Rejected.** Letting the map in the store, or that of two nodes, win over the later time fails in the mirror case: the store and one disk go back to the earlier history. Both cases leave the same disks, so only the times tell them apart.
Taking the earlier of two clocks only moves the bug to a slow one.

**Fix.** Each replica reports its time. A restore takes one on which two machines agree within a minute, so with one wrong clock it is right. If the clocks disagree and there is no third, a give-up is refused before
any fence, and names the machines.

**Cost and limits.** The operator must correct the clock first. Two give-ups within two minutes can still be ordered wrongly, because a clock that is wrong by up to a minute is accepted.

**Second fix.** At first `--allow-data-loss` excused the disagreement, which a tester (a model) pointed out. It no longer does (`DataLossUnderFastClock`).

**Third fix.** If only one machine answers, or the others run an earlier release, there is no second clock. Refusing then would leave the last survivor's lines unreadable.
But the mirror case has a rollback after the give-up, which the store's lease can rule out. A complete give-up records the store's incarnation in `give_up_incarnation`. While that is proven,
a map with a higher `restore_count` than the store's must be from an earlier give-up. Its holder then raises the store's count above its own, before it offers its map to a peer. With right clocks no such map exists, so nothing changes.

On real processes, with the first give-up on a lone machine that was an hour fast, all three nodes had lost a later change of the map. With the fix they kept it.
It costs one more key in each read of the whole map. A returning node that reaches peers but not the store still spreads its map, until one of them polls.

**Still open.** After a cold start of the store, the two cases again leave the same disks (`ReturningMachineAdoptsTheLaterMapAfterAColdStartOfTheStore`). The times also still order the logs, if the live replicas restart between the
machine's return and `restore-log` (`DataLossUnderOnlyClock.RestoreKeepsTheLogOfTheLaterGiveUpAfterARestart`). The live map then meets the abandoned log, and the live blocks are handled as an abandoned branch, [unless that log's routing contradicts the map](bug-map-meets-abandoned-routing.md). Both tests are expected to fail.

**Test.** `GiveUpUnderFastClock`, which was expected to fail, `GiveUpUnderSlowClock` and `GiveUpBesideThirdClock`. Their operator now corrects the clock when the command asks for that.
`ReturningMachineAdoptsTheLaterMap` was expected to fail in `DataLossUnderOnlyClock` and `GiveUpWithinClockTolerance`. `StoreThatReturnsToTheEarlierGiveUpDoesNotOutrankTheLaterMap` is the mirror case.
