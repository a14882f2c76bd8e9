# The routing history could outgrow the store's request limit

**Found by** a model that read the code. It would take years, so it was shown only in a unit test.

**How it would show.** Past 1.5 MiB, etcd refuses the cluster map, and with it every move, repair, retention change and `restore-log`.

**Cause.** The map keeps every routing change, and narrowing allows endless cycles of them.

**Fix.** Narrowing ends at 512 KiB of history. Widening alone is finite, and ends at 768 KiB in any case. Dropping old changes was
rejected: a version is an index into that list, in the map, in shard 0's log and in running nodes of earlier releases, so it needs a new
cluster format.

**Cost.** After about 24,000 changes of a service's group, groups stay wide. After about 36,000, a newly busy service stays in its group.

**Test.** `NarrowingPolicy.CyclesOfWideningAndNarrowingEndBeforeTheMapExceedsTheStoresLimit`.

**Still open: the changes end.** Three ways of pruning were worked through on paper. None is safe within format version 2.

| Way | Why not |
|---|---|
| Drop a prefix, and record its length | A node of `1eb9553` has the same format version, so nothing keeps it out. It would count the remaining changes, and derive other versions, fences and key masks: retries would be stored twice. |
| Empty the old changes in place | An empty change means new groups for all services. Each also keeps 7 of its 22 bytes, so the limit would only move. |
| Either, once the retention has passed | Shard 0's log holds the whole list and copies it back by index. A returning disk or a lengthened retention can also keep lines in a former group, so every shard would have to log that it has none. |

A fourth way needs no proof that lines have expired: replace the old changes by a table of each service's present group, each shard's fence and the union of the former groups, which 1,024 services bound. It still changes what a version
indexes in the map, in shard 0's log, in `restore-log` and in backups, and needs every node upgraded first. It was not built.

By calculation, the limit on widening is out of reach with up to about 300 shards in groups of six. A group grows by at least half, so after narrowing has ended each of 1,024 services changes at most 11 times, in 22 bytes each, which is under 256 KiB.

Pruning needs a format version with a log entry for the pruning. `SpreadPolicy.WidensABusyServiceAfterALongHistory` is expected to fail.
