# The usage cache grew with parts times tenants

**Found by** an independent tester (a model) of the system's limits.

**How it showed.** With 100 tenants of 30 services, one scrape of `/metrics` made a node keep 290 kB for each part: 558 MiB for 2,017 parts.

**Cause.** Each replica cached a map of every tenant and its services for each part. To limit that, it kept only a tenant's 100 largest services of each part and shard, which also made the figures of other services too low.

**Fix.** `UsageCache` keeps the encoded sums of at most 12 runs of adjacent parts, and measures a run again when one of its parts has changed. The runs are shortest at the two ends, where merges and expiry change parts. Without a map for
each part, a shard can count 100,000 services of each tenant.

**Options.** A cache with a byte budget would miss on every part of each pass once it is too small, and a report that times out would get no further the next time. One running sum would have to subtract a part that is already deleted.

**Cost.** Some unchanged parts are measured again: under 20 for each part that expires from 2,000, in the unit test. A deletion or an upload in the middle of a shard makes the next report read up to about a third of its indexes.

**Test.** `tests/unit/replica/usage_cache_test.cpp`. The simulator finds the planted bug `keep-outdated-usage-run` in seed 92.
