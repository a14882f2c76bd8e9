# An interrupted restore left files that no deletion reached

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After an interrupted `restore-node`, whole parts stayed in `restored_parts`, and a deletion of their lines was reported as complete. A temporary file in a tiering directory survived the
repeated restore, and later blocked every deletion of its shard.

**Cause.** Only a run that reached its end removed `restored_parts`, and it did not sync that removal, so a power cut could undo it too. Nothing aborted an earlier write of a restored object.

**Fix.** A node removes the directory when it starts, which also covers those of earlier releases, and again before it confirms a deletion. A file without a name would not have covered the old ones.
Each write of an object is [announced](bug-restore-keeps-damaged-object.md). Whoever finds an announced write of an intact object aborts it: a node of the shard, or `bootstrap`. Aborting before each write was rejected,
because the three nodes of a shard would abort each other's uploads without end.

**Cost.** One listing of the data directory at a start, and for each check of a deletion. A temporary file that release 0.4.0 has left in a tiering directory still needs the operator, and the deletion names it.

**Tests.** `test_restore_node` and `test_node_that_starts_after_an_interrupted_restore_keeps_no_download` in `tests/cluster/test_killed_commands.py`, and
`InterruptedRestore.RepetitionAfterAPowerCutAtAnyFileOperationGivesTheSameDisk`.
