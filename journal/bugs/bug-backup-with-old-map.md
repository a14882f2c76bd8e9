# A backup with a rolled-back map omitted shards

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The store was rolled back to before `add-shards`, and a node lost its disk. A backup through that node succeeded with 130 of 200 lines, and
`--keep 1` removed the complete one. A deletion's dry run there also counted only some lines.

**Cause.** The node's map was a fork without the added shards. The backup checked that each image covers the map's routing, but not the reverse.

**Fix.** A backup and a deletion's scope fail if a shard has a fence that the store's map lacks, as a query does. Asking the peers for their maps
would not do, because the node never adopts another fork.

**Tests.** `BackupTest.RefusesAMapThatLacksTheRoutingVersionOfAShard`, and `test_node_with_a_forked_map_neither_backs_up_nor_counts_only_its_shards`.

**Other leads.** `--keep` with a damaged manifest among the kept ones names it and removes nothing, until newer backups have displaced it
(`DamagedManifestStopsThePruningOnlyWhileItIsAmongTheKeptOnes`).
By reading, a line that is inserted during a backup can be in it without its alias row, which another shard holds. The restored cluster then has the state
of a batch that was stored in part and never acknowledged, and a retry under its key completes it. Masks have no size limit in a backup; none above 32 MiB was run.
