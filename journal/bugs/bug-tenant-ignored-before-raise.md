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

**No fix is possible for such a node.** This was run with one node of 0.1.0 and two upgraded ones. The old node acknowledged an insert for the tenant `team`, took the same request without the header for its retry,
and showed the line to the tenant `other`. So its pieces are the same with and without the header, and an upgraded replica cannot refuse only another tenant's.

| Remedy | Why not |
|---|---|
| Upgraded replicas refuse every request of an old gateway | That fails the default tenant's inserts and queries at each old node, against OP30. Until two of a shard's replicas are upgraded, the old ones still serve it. |
| The raise moves those lines to their tenants | No stored row or key names the tenant. |

Every line of a cluster of 0.1.0 is shared in this way before its upgrade too. Tenants are apart only from the raise on.
