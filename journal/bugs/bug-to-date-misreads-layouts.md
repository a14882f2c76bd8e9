# `toDate` misread a two-digit year

**Found by** an independent tester (a model) of the clients.

**How it showed.** `toDate "060102 150405" "270108 023736"` gave the year 0, without an error. `2027-040` under `2006-002` gave January 1.

**Cause.** The layout was translated for `absl::ParseTime`, which does not apply `%y` after the `%Y` that supplied the default year, and ignores the day of the year and a zone's name.
The elements `__2`, `-070000` and `Z070000` were missing, also for formatting.

**Fix.** `LayoutParser` reads each element itself, so none is unsupported. On 300,000 random layouts, times and zones, a third of them with a damaged text, it was compared with Go 1.26.
Formatting agreed on all. Parsing differed on 86, which Go accepts and this rejects; those that were read had a sign inside a year or a fraction, or an impossible day that a later element replaces.

**Cost.** Text that Go rejects and the old parser took, such as `1` for `01`, now gives the zero time, as in Loki. The old parser stays for the rules of earlier releases, so that the shards of one answer agree during an upgrade.
A zone's name is looked up only near the parsed time and near 2023, not in its whole history.

**Test.** `TemplateTest.ToDateReadsEveryLayoutElement`.
