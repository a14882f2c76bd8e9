# The copies of adjacent lost parts were quarantined

**Found by** an independent tester (a model) of the core.

**How it showed.** `--allow-data-loss` gave up several parts at the start of a shard. Their holder returned, and queries had 1 of 80 lines.

**Cause.** An empty replacement has no batch keys, so the index seemed not to reach back to it.

**Fix.** Lost parts count as indexed. An append also waits until every part whose loss was accepted has been replaced or fetched.

**Cost.** That wait, which is usually a few seconds.

**Test.** `LostPart.AdjacentPartsAtTheStartOfTheShardAreAppended`.
