# An earlier release misread a lost part and other recovery state

**Found by** an independent tester (a model) of upgrades, and by a comparison of every saved struct with that of `1eb9553`.

**How it showed.** After `restore-log --allow-data-loss` had given up a part, `1eb9553` opened the directory and stopped at that entry. If the store was lost before the
next upgrade, a second `--allow-data-loss` omitted the lines that were acknowledged after the first. A node of that release that returned with the part deleted it.

**Cause.** One entry type and several fields were added within format version 2, and a decoder drops the fields that it does not know.

| Added | What `1eb9553` did | Now |
|---|---|---|
| `ReplaceLostPart`, `lost_parts` | Stopped at the entry, and deleted a copy of the part | Directory format 3 |
| `abandoned_deletions`, `abandoned_retention` | Forgot the only record of a deletion or a longer retention | Directory format 3 |
| `is_lower_bound` of an abandoned part | Took stored blocks for a fork | Directory format 3 |
| The map's `first_position`, `restore_time_ns` and `bootstrap_id` | Dropped them for all nodes when it changed the map | A flag in the map's version byte |
| Writer sessions, block ages, alias horizons, the changes in fences, addresses in the evidence, and the other fields of `StartEpoch` | Drops them, and behaves as it always did | Unchanged: readers expect their absence |

**Fix.** `LocalLog` raises the directory's format before it writes such a header, and `ReplaceLostPart` always causes a rewrite. While a shard has a lost part, its replicas
give an earlier release no checkpoint, and no status that would let it delete a replaced replica. The first analysis had called that deletion impossible to prevent,
but the old node asks before it deletes.

**Second fix.** A tester (a model) found that the waiting node made status report a lost store for ever. Status now asks for its upgrade
(`StatusReportTest.EarlierReleaseBesideALostPartNeedsAnUpgradeAndNoRestore`). The old node's own status and metrics still ask for `restore-log`.

**Rejected.** Raising every directory at the first start would forbid the downgrade during a rolling upgrade.

**Cost.** No downgrade in those cases. The raise needs a free block, like the rewrite that follows it. An old node stays out of such a shard until it is upgraded.

**Tests.** `LocalLog.RecoveryStateIsWrittenOnlyOnceADowngradeIsPrevented`, `LostPart.HolderOfAnEarlierReleaseKeepsItsCopyAfterATrim`,
`LostPart.ReplacedHolderOfAnEarlierReleaseSeesNoReplacement`, `MapVerification.EarlierReleaseRefusesOnlyAMapWithFieldsThatItWouldDrop` and
`test_shard_answers_after_consent_to_the_loss_of_a_part`.
