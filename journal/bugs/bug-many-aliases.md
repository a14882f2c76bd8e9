# Many values of `service_name` slowed every query of the tenant

**Found by** an independent tester (a model) of limits.

**How it showed.** After 6 million values, each query of any service took 7 to 10 s, and six at once took 5 GB.

**Cause.** A query loaded all alias pairs of its tenant's shard, and a set beyond the cache's size was evicted at once.

**Fix.** A search ends at 2 MiB of pairs. Beyond that, a query looks up only its own names in each part's index, and the node
remembers the result for that selector. If even those are too many, the query filters all services on all shards. So no
amount of aliases is refused.

**Cost.** In such a tenant, the first query of each selector reads an index page of every part that has aliases.

**Tests.** `OtherAliasesAreNotLoaded` and `AliasOfTooManyServicesToListIsFound` in `tests/unit/query/changing_shards_test.cpp`.
