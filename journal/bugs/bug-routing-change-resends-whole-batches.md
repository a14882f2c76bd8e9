# A routing change resent whole batches, which delayed queries

**Found by** the load simulator. With [adjacent seal phases](../seal-phases.md), newest-N's p99 in the phase "200 busy threads" of `bad-machines --shrink 3` was 57 ms, against a limit of 50.
With staggered phases it had been 38 to 69 ms, depending on the seed.

**A wrong guess:** that the queries waited for the starved machine. A trace of each slow shard request showed them on all gateways and healthy replicas, within the same 200 ms, and their hedges were as slow.
In each of the four seeds whose logs we read, that was the moment when a busy service was spread over more shards, which only happens to fall into this phase.

**Cause.** A shard that has lost a service refuses the pieces of the old routing. The gateway then split the batch again and resent all of its pieces at once, although most were unchanged and only waited for their seals.
Nearly every mixed batch has a piece for that shard, so the gateways sent most of an interval's rows a second time: about 150 MB in 80 ms instead of 16. Queries and freshness probes queued behind them on the links,
and the resent pieces made every shard seal early.

**Fix.** The next delivery of the batch adopts the reply or the active attempt of each unchanged piece: one with the same shard, key, fence version, restore count, lineage and row count, and without omission keys.

That is safe because the first attempt was under way anyway. Had the second one arrived after it, the writer would have answered it as a duplicate of the first, with the same or a later position.
So each outcome was possible before, except that the receipt no longer counts these rows as duplicates. An adopted attempt that fails is retried like any other.

Pacing the resends was not built: it would still send every row twice, and delay the acknowledgements.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Query p99 before, ms | 57 | 38 | 33 | 37 | 48 | 26 |
| After | 26 | 24 | 25 | 23 | 27 | 24 |

**Tests.** `ReroutedBatch.UnchangedPieceIsSentOnce` and `load_simulation_bad-machines`. It was not measured on real processes.

**What remains.** The refused pieces are still resent at once. A change that fences every shard, such as adding shards, therefore still causes the whole burst.
