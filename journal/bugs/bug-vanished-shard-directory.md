# A shard directory that vanished was never repaired

**Found by** an independent tester (a model) of replication.

**How it showed.** After `shards/0` was moved away from a running node, every write failed, and status blamed the peers.

**Cause.** Only a start created the directory. Appends to the moved log went on succeeding, and a fetch took its own `kNotFound` for
a damaged source.

**Fix.** Each replica checks every 3 s that its log file exists. If not, it creates the directory, writes the log from memory,
and fetches the parts that are gone. A local error no longer makes a source suspect.

Another tester then moved the directory back, and the replica confirmed inserts into an unlinked log. Each append, and the periodic
check, now compares the size of the file at the log's path with the size that was written.

A third tester showed that the part files of a directory that had returned stayed unknown until a restart, so they outlived their
retention and held up a deletion. `PartDirectory` now tracks the names in use, and a replica adopts each file that two listings
in a row find without an owner. It renames the file first: a deletion may be queued for the old name, and an adopted file can count
as a copy. Files are now compared by path, since a returned file with the same id hid the loss of the newer one.

**Cost.** One `open` for each append, and for each replica every 3 s. One listing for each replica every 30 s.

**Tests.** `FilesOfADirectoryThatHasReturnedAreCleanedUp`, `DeletionCompletesAfterAnOldFileHasReturned`,
`StorageFailure.VanishedShardDirectoryIsRepairedWithoutARestart` and
`LogThatWasReplacedByAnOlderFileConfirmsNothingUntilItIsRewritten`.
