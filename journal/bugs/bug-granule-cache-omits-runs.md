# A count depended on the query that had run before it

**Found by** an independent tester (a model), with a differential test of repeated queries.

**How it showed.** The count of an id in two services was 20 or 60 instead of 40, after the same query had run over another time range.

**Cause.** The count cache keyed a granule's counts by the first row that was read. Whether a granule's services are read one by one or
together depends on the time range and on the rollups, so one key stood for different sets of rows.

**Fix.** The key has a hash of every run that is read, and of the row at which the step starts. Rows that are counted into another bucket
now bypass the cache explicitly.

**The other caches,** by reading:

| Cache | Key | Why that suffices |
|---|---|---|
| Windows of counts | The whole scan without its times, the tenant, the aliased services, the label rules and the shard | The value has its own buckets, blocks, history and mask position. A metric query may not read the clock. |
| Newest lines | The query and its rendering, the same scope, and the shard | The value has its own time range and origin. A query that reads the clock is not cached. |
| Replies | The whole scans, the tenant and the label rules, for one snapshot's rows | The same exception for the clock. |
| Index pages, decoded columns and extents | The part's id, and the section | A part's id has one content. The accepted timestamps also have the set of levels in their key. |
| Leaders of identical queries | Omits the label rules | A follower only waits, and then runs its own request. |

**Test.** `CountCacheTest.KeyHasEveryRunThatWasCounted`.
