# The routing history could outgrow the store's request limit

**Found by** a model that read the code. It would take years, so it was shown only in a unit test.

**How it would show.** Past 1.5 MiB, etcd refuses the cluster map, and with it every move, repair, retention change and `restore-log`.

**Cause.** The map keeps every routing change, and narrowing allows endless cycles of them.

**Fix.** Narrowing ends at 512 KiB of history. Widening alone is finite, and ends at 768 KiB in any case. Dropping old changes was
rejected: a version is an index into that list, in the map, in shard 0's log and in running nodes of earlier releases, so it needs a new
cluster format.

**Cost.** After about 24,000 changes of a service's group, groups stay wide. After about 36,000, a newly busy service stays in its group.

**Test.** `NarrowingPolicy.CyclesOfWideningAndNarrowingEndBeforeTheMapExceedsTheStoresLimit`.
