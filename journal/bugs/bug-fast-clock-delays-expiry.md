# One insert under a fast clock nearly doubled a shard's retention

**Found by** an independent tester (a model) of replication.

**How it showed.** With a retention of 40 s, one part was stamped 35 s ahead. Later lines stayed until that stamp had expired.

**Cause.** A part took the later of two clocks, and counted as wrongly stamped only while its time was still in the future.

**Fix.** Each replica times a part that it sees stamped in the future with its monotonic clock, and expires it after one retention
whatever the stamp says by then. A merge also measures its time span over all sources, since a wrong stamp in the middle of a run
had passed the limit.

**Failed attempts.** Making the writer ask the third clock changed nothing: the stamp comes from the two replicas that stage the part.
Limiting the stamp to the median of the known clocks then **lost lines**, as an independent tester (a model) showed within minutes. A
replaced node's reading was never forgotten, so one slow machine counted twice, and new parts were stamped 40 days old. The limit is
gone, since a stamp that is too late only keeps data. Former replicas' readings are now forgotten, because the deduplication window uses
them too. Letting a part expire with an earlier-stamped successor was rejected for the same reason.

A restart of every replica after the wrong stamp had passed lost the timing. The local log now keeps the measured ages, at the cost of one
rewrite a minute while it has any. Logging a corrected stamp was rejected: machines that all start with a clock far in the past
would restamp every part, and expire them all once the clocks are set.

**What remains.** No monotonic clock runs while a replica is down, so lines stay longer by the shortest downtime among the replicas, and
by at most the clock's error. `PartFromAFastClockExpiresInTimeAfterEveryReplicaWasDown` is expected to fail.
A new cluster also expires nothing until each node has run once or `set-retention` is given. The absent node's
`--retention` may be the longest, so any other rule would guess, and delete.

**Tests.** `Retention.PartFromAFastClockExpiresInTimeAfterEveryReplicaRestarts`,
`Retention.ReadingOfAStoppedSlowClockDoesNotAgeNewParts`, `Retention.PartFromTheNearFutureDelaysNoLaterPart` and
`MergePolicy.TimeLimitCoversAPartFromTheFutureInsideARun`.
