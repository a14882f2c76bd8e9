# A shard directory that vanished was never repaired

**Found by** an independent tester (a model) of replication.

**How it showed.** After `shards/0` was moved away from a running node, every write failed, and status blamed the peers.

**Cause.** Only a start created the directory. Appends to the moved log went on succeeding, and a fetch took its own `kNotFound` for
a damaged source.

**Fix.** Each replica checks every 3 s that its log file exists. If not, it creates the directory, writes the log from memory,
and fetches the parts that are gone. A local error no longer makes a source suspect.

**Cost.** One `open` for each replica every 3 s.

**Test.** `StorageFailure.VanishedShardDirectoryIsRepairedWithoutARestart`.
