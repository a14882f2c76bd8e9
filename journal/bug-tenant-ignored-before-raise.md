# Tenants shared their lines until the format version rose

**Found by** reading the changelog, which admitted it.

**How it showed.** At format version 1, an upgraded node stored and read every tenant's lines as those of `default`. After the
raise, they were missing from their tenant's queries.

**Cause.** Only a token that is bound to tenants was refused. For any other, the header was ignored, as in 0.1.0.

**Fix.** Every tenant but `default` gets 503 until the raise, so shippers retry and their lines reach their own tenant.

**Cost.** A client that sends `X-Scope-OrgID` is refused by upgraded nodes for the length of the upgrade. Nodes of 0.1.0 still
ignore the header.

**Test.** `OtherTenantsWaitForTheUpgrade` in `tests/unit/server/access_control_test.cpp`.
`test_insert_at_a_node_of_the_first_release_stays_in_its_tenant` is expected to fail. Its proxy hides the header from a current node, in place of a node of 0.1.0.
No change of this release can make it pass, because such a node passes on nothing of the header.
