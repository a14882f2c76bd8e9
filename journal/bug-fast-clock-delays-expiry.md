# One insert under a fast clock nearly doubled a shard's retention

**Found by** an independent tester (a model) of replication.

**How it showed.** With a retention of 40 s, one part was stamped 35 s ahead. Later lines stayed until that stamp had expired.

**Cause.** A part took the later of two clocks, and counted as wrongly stamped only while its time was still in the future.

**Fix.** A stamp is now limited to the median of three clocks, plus a 64th of the retention. A writer that knows only two clocks,
which disagree, asks the third. If that replica is down, the others time the part with their monotonic clocks. A merge also
measures its time span over all sources, since a wrong stamp in the middle of a run had passed the limit.

The first attempt only made the writer ask the third clock, and changed nothing: the stamp came from the two replicas that staged
the part. Letting a part expire with an earlier-stamped successor was rejected: two slow clocks would then delete everything.

**What remains.** With a fast clock, a replica down, and a restart of every replica after the stamp has passed, lines stay too
long. A new cluster also expires nothing until each node has run once or `set-retention` is given. The absent node's
`--retention` may be the longest, so any other rule would guess, and delete.

**Tests.** `Retention.ThirdClockOutvotesAFastWriterAfterItsStart`, `Retention.PartFromTheNearFutureDelaysNoLaterPart` and
`MergePolicy.TimeLimitCoversAPartFromTheFutureInsideARun`.
