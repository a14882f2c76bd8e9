# A running incident had an end time

Found by an independent tester (a model): 22 of 160 ranges that ended inside an incident showed "until", which reads as a recovery.

**Cause.** Growth ended with its surest interval, unless the later steps proved by themselves that it went on. A few
steps of a rare error seldom can.

**Fix.** The end needs the proof instead: a tenth of the range after it, a surely lower rate there, and no sign that the
rate is still raised.

**Cost.** A burst that has ended in the last tenth of the range shows no end yet.

**Test.** `PatternChanges.HaveNoEndWhileTheGrowthContinues`.
