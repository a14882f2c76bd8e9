# A repeated bootstrap pruned the lost cluster's backups

**Found by** an independent tester (a model) of the operator's tools, as a lead; then reproduced.

**How it showed.** Every disk was lost, and `bootstrap --repeat` started an empty cluster. Its scheduled `backup --keep 1` removed the only backup of the lost lines.

**Cause.** A location belongs to a cluster id, and the repetition reuses the id of the configuration.

**Fix.** The repetition puts a random `bootstrap_id` into the map, which every manifest contains. Such a cluster refuses a location whose newest readable backup has another.
A new cluster id would mean copying every process's configuration again.

**Cost.** Each backup of such a cluster reads one manifest more.

**Test.** `test_cluster_of_a_repeated_bootstrap_does_not_prune_the_lost_clusters_backups` in `tests/cluster/test_backup.py`.
