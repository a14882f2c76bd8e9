# Rebuilds during the upgrade started every line's retention again

**Found by** two independent testers (models) of the measured ages, before their release.

**How it showed.** If each replica of a shard was rebuilt during the upgrade from 0.4.0, lines expired after 130 s under a retention of 80 s.

**Cause.** A rebuilt log starts without ages, and takes them from its peers. Below format version 5 no peer is asked, because 0.4.0 has none.

**Fix.** Below that version, a rebuilt log estimates its ages from the insert times, as a log does that 0.4.0 has written.

**What remains.** An estimate trusts one clock. If that clock is fast during the upgrade, the earlier lines count as old for good, and only the median of the wall clocks protects
them, as in 0.4.0. A third tester (a model) lost them with a later jump of all clocks.

**Test.** `WrongClocks.RebuildsDuringTheUpgradeDoNotRestartTheRetention`.
