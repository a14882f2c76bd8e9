# During an upgrade, a deletion selected other lines than its query

**Found by** an independent tester (a model) of upgrades. With one node of `1eb9553` left, a selector returned 5 lines as a query, and deleted 10.

**Cause.** A query falls back to that release's rules once one of its replicas answers. A deletion always used the current rules.

**Fix.** The gateway asks every node for a message that `1eb9553` lacks. If one refuses it, each shard first scans with both rule sets, and the deletion gets 409 unless they
select the same rows. A request from a gateway of that release is scanned by its rules.

**Rejected.** Deleting by the older rules: which rules a query has used depends on the replicas that answered it. Refusing every deletion during an upgrade.

**Cost.** One message to each node, up to 1 s with a frozen one, and three scans instead of one during an upgrade.

**Tests.** `DeletionBesideEarlierRelease` in `tests/simulation/deletion_upgrade_test.cpp`.
