# restore-log kept a log whose routing the kept map had given up

**Found by** an independent tester (a model) of the fix for [a wrong clock](bug-wrong-clock-orders-give-ups.md).

**How it showed.** On real processes, after two give-ups with an `add-shards` between them, the return of the given-up machine, a restart and `restore-log`. Every insert and query got 503, status said `healthy`,
and no command helped. If both histories had added shards, routing version 1 had two meanings, and retries stored 24 lines twice.

**Cause.** Maps and logs are ranked apart. The later give-up's map won, and the earlier one's log won too: with right clocks if no entry followed the later `StartEpoch`, and with a fast clock
since the store's incarnation has protected the live map. The latter was a regression of that fix.

**Fix.** `restore-log` counts the best log as empty if the map is from a restore after its last fence and contradicts its routing, and another log agrees with the map and has an epoch that it lacks.
Two current replicas keep their log regardless. The holder then handles its blocks like those of any given-up branch. No message or format changes.

**Rejected.** Adding the shards that the kept fence needs would keep the abandoned log, put the live blocks in quarantine, and leave a version with two meanings. That was reasoned through, not built.

**Regression.** The next tester (a model) let a wrong clock make the abandoned map win. A plain `restore-log` then dropped the live log, and quarantined 8 of 24 acknowledged lines.
The disks do not tell the two cases apart, so dropping the best log now always needs `--allow-data-loss`, and the refusal names both nodes. The tests require the refusal first.

**Cost.** That consent. With it, the live lines are still quarantined in the tester's case. Another tester (a model) got the refusal after a single give-up too, beside two old disks; that has no test.

**Still open.** If no log of the map's history remains, `--allow-data-loss` keeps the abandoned one, and the cluster stops as before. `RestoreKeepsAUsableLogIfOnlyTheAbandonedOneRemains` is expected to fail.
By reading, a live log that two current replicas hold also still contradicts an abandoned map that a wrong clock has let win.

**Test.** `RestoreKeepsTheLogThatMatchesTheMap` in `UnusedGiveUpOfAddedShard` and `AddedShardUnderOnlyClock`, and `RestoreKeepsOneMeaningOfARoutingVersion`.
On real processes the cluster served again after `restore-log`, and the retries stored no line twice.
