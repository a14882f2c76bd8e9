# One tenant could hold every tail of a node

**Found by** an independent tester (a model) of limits.

**How it showed.** With 256 polls of one tenant, another's only tail got 503.

**Cause.** One counter served all tenants.

**Fix.** At the limit, a poll replaces the newest one of the tenant that has most, if that has at least two more. A fixed share
would have lowered the limit of a cluster with one tenant.

**Cost.** The replaced poll gets 503, and its cursor stays valid.

**Test.** `TenantsShareTheTailLimit` in `tests/unit/query/gateway_test.cpp`.
