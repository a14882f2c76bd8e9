# During an upgrade, one answer mixed two releases' label rules

**Found by** an independent tester (a model) who queried a cluster between the restarts of its upgrade from 0.3.0.

**How it showed.** `{level_raw="ERROR"}` returned about 180 or 380 lines, against 0 before the upgrade and 600 after it.

**Cause.** Release 0.4.0 resolved the `_raw` names of pushed labels under both of its rule sets, so its previous rules were not those of 0.3.0.

**Fix.** Release 0.3.0 can no longer run beside this one, so its rules are gone, and a deletion refuses a scope that names them. `LabelRules::kPrevious` has the wire
value that 0.4.0 sends for its own rules, and every change of this release to a label or a line applies only under `kCurrent`, which gateways select from format
version 5 on.

**Check.** On real processes, 56 log and metric queries over both APIs, which touch each changed rule, gave the answers of 0.4.0 at every node with one and with two
of three nodes upgraded. After the upgrade 46 of the answers had changed.

**Tests.** `PreviousLabelRulesTest` and `IndexShortcutTest.EventsKeepThePreviousRulesUntilTheRaise`.
