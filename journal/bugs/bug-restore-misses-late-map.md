# restore-log used a node's log without its cluster map

Seed 96933 of 100,000 found it. Node 0 missed a growth from one shard to three, node 1 lost its disk, and the store was rolled back. Node 2, which had the only map with three shards,
was down when `restore-log` merged the maps, and started within the 2 s for which the survey of shard 0 retries. So no node was missing, the check of the log's routing against the map did not apply,
and the run raised `restore_count`. That outranks every other field, so node 2 adopted the map with one shard. The lines of the other two became unreachable, and no later run could repair it.

## Options

| Option | Verdict |
| --- | --- |
| Check the routing against the map even if no node is missing. | Rejected by reading, not by a run. A shard may be ahead of the map by changes that only shard 0 restores, and a map can be newer without any log showing it. |
| Refuse if a node answers only the survey. | It is safe, but fails a command that follows the start of a node. |
| Merge the maps again, preview again, and refuse if a log's holder has still sent no map. | Chosen. A run with `--keep-lineage` has recorded its choice before the survey, so it skips this; `select_logs` then rejects a log that contradicts the map. |

`LateNode` has both cases, and both fail without the change. Its first version expected the restore to succeed without consent. That was a wrong guess: the node that missed the growth has no log
of the new shard, so two of three logs are empty, and the command asks for `--allow-data-loss`. It then keeps every line.
