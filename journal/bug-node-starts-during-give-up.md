# A node that starts during a give-up empties a shard

This bug is open, and no fix has been tried. It occurred on real processes in 6 of 6 runs at `b2abe9d`.

1. Node 0 is down during `add-shards`, and lines are inserted before and after the growth.
2. Node 2 stops, node 1 loses its disk, and the store is rolled back to before the growth.
3. `restore-log --allow-data-loss` runs beside nodes 0 and 1. Node 2 starts 4.5 or 6 s later, which is after the record of the give-up and before the rewrite of the log.

The command exits with 0, the shard is at position 0, and none of 36 lines is visible. Node 0's own 12 lines are quarantined too, although they stay if node 2 starts after the command.
With `--give-up` of node 2 instead, the command fails, a plain `restore-log` refuses with every node up, and `--allow-data-loss` gives the same empty shard.
`recover-quarantine --include-possibly-deleted` restored every line once. Release 0.3.0 fails here too, with `replica_behind` for queries.

The suspected cause is that node 0 copies node 2's log while the command waits for the map leases. Both logs then contradict the routing of the recorded map, so `select_logs` rejects both.
A start within 3 s is handled by [the second merge of the maps](bug-restore-misses-late-map.md).
