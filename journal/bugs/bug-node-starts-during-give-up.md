# A node that starts during a give-up empties a shard

It occurred on real processes in 6 of 6 runs at `b2abe9d`.

1. Node 0 is down during `add-shards`, and lines are inserted before and after the growth.
2. Node 2 stops, node 1 loses its disk, and the store is rolled back to before the growth.
3. `restore-log --allow-data-loss` runs beside nodes 0 and 1. Node 2 starts 4.5 or 6 s later, which is after the record of the give-up and before the rewrite of the log.

The command exited with 0, the shard was at position 0, and none of 36 lines was visible. Node 0's own 12 lines were quarantined too, although they stay if node 2 starts after the command.
A command that is killed after its record has the same effect, whenever node 2 returns.
A start within 3 s is handled by [the second merge of the maps](bug-restore-misses-late-map.md).

## Cause

Node 0 took node 2's entries, among them the routing change that the give-up had just lost. A log with such a change is unusable as a whole, so `select_logs` rejected both logs.

## Options

| Option | Verdict |
|---|---|
| Cut an unusable log at the lost change | A log holds only its folded state, and a merged part can span the fence. |
| Add the lost shards to the map again, empty | Other shards may already run without the change, and a retry could then be stored in two of them. |
| Fence every shard before the record | It stops healthy shards for 5 s more, and uses two epochs. |
| Take routing entries only from the store | A lagging replica could not catch up while the store has no quorum. |
| Take no entry from a peer that a recorded give-up has lost | The first fix. A tester (a model) found that the holder can pass the entry on before the command, and die before it has passed on its map. |
| Take no routing entry from a peer that the node's own map contradicts | Chosen. The store still supplies such entries. |

A node may adopt the late node's map just before the record replaces it. So the survey also makes each replica hold its routing until the record (`ShardLog::hold_routing`), for five minutes at most.
The hold is in memory. A replica that restarts between the survey and the record, while the late node starts too, can still take the change; its lines are then quarantined, as those of any unusable log are.

`NodeDuringGiveUp` starts the node at 48 times, with either option. Without the hold 2 of its 96 cases fail, and without the rule about 40.
