# No replica could rebuild after a restore from a replaced node

**Found by** the simulator, in seed 29900 on `f7c35b9`.

**How it showed.** A move had finished, and its source still followed the log, because one replica lagged. The store and one disk were
lost, and the third replica was given up. `restore-log` kept the source's log, and all three replicas stayed `lost`.

**Cause.** `restore-log` asks every node that a log names. Replicas fetch checkpoints and parts only from the nodes that the map lists.

**Fix.** Before it writes the log, `restore-log` lists a node as retiring if only that node has the kept log or one of its files. The
ordinary end of a move removes it again.

**Cost.** Status shows a move until the rebuild ends.

**Test.** `ShardStart.ReplicasRebuildFromARestoredLogOfARetiredNode`.
