# A shard directory that vanished was never repaired

**Found by** an independent tester (a model) of replication.

**How it showed.** After `shards/0` was moved away from a running node, every write failed, and status blamed the peers.

**Cause.** Only a start created the directory. Appends to the moved log went on succeeding, and a fetch took its own `kNotFound` for
a damaged source.

**Fix.** Each replica checks every 3 s that its log file exists. If not, it creates the directory, writes the log from memory,
and fetches the parts that are gone. A local error no longer makes a source suspect.

Another tester then moved the directory back, and the replica confirmed inserts into an unlinked log. Each append, and the periodic
check, now compares the size of the file at the log's path with the size that was written.

**Still open.** Until the node restarts, it does not know the part files of a directory that has returned. They outlive their
retention, and a deletion stays pending, as a third tester showed. Adopting them safely needs a list of the files that writers still own.
`FilesOfADirectoryThatHasReturnedAreCleanedUp` is expected to fail.

**Cost.** One `open` for each append, and for each replica every 3 s.

**Tests.** `StorageFailure.VanishedShardDirectoryIsRepairedWithoutARestart` and
`LogThatWasReplacedByAnOlderFileConfirmsNothingUntilItIsRewritten`.
