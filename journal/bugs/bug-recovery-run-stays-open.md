# An interrupted `recover-quarantine` never ended its run

**Found by** an independent tester (a model) of restores.

**How it showed.** The command was killed after its last insert, and its repetition succeeded. Every block of each later returning machine was quarantined.

**Cause.** The command began and ended a run only if a line was due.

**Fix.** It also does so if the map shows an unfinished run. Merely ending that run would be wrong, because its inserts may be in flight, and only a new run's fence refuses them.
A run at every call was rejected: after the first run, each returning block costs a search of its rows.

The test then showed a second way to the same state. The store was lost within a second of the run's end, and the map was restored from a node that had not yet polled it. The end now reaches every node before the command returns.

**Cost.** One more request, and one exchange of maps.

**Test.** `test_recover_quarantine` in `tests/cluster/test_killed_commands.py`.

A tester also saw, by reading, that a restored cluster inherited the open run of its backup. The restore now ends it. Test: `BackupTest.RestoredClusterInheritsNoUnfinishedRecovery`.
