# New layout elements differed between shards during an upgrade

**Found by** an independent tester (a model) of the fix in `bug-to-date-misreads-layouts.md`, which caused it.

**How it showed.** During an upgrade from `1eb9553`, `toDate "2006 __2"` gave two different times in one answer.

**Cause.** `__2`, `-070000` and `Z070000` were elements under every rule set.

**Fix.** The earlier rules split a layout as their release did, in `toDate`, `toDateInZone`, `date` and `.Format`.

**Cost.** Those elements work only once the upgrade has ended.

**Test.** `TemplateTest.EarlierRulesKeepTheirLayoutElements`.
