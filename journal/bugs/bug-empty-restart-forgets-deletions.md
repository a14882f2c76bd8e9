# Deleted lines returned to a shard that was restarted empty

**Found by** a model, as a gap in [the empty restart](bug-shard-without-any-log.md).

**How it showed.** A replica missed a deletion, the other two disks were lost, and `--allow-data-loss` restarted the shard. The
replica returned and appended the deleted lines.

**Cause.** A returning block is checked against the deletions in the log, and the new log had none.

**Fix.** `StartEpoch` marks an empty restart, and no block from before it is appended. It is quarantined, unless retries have stored it.

**Rejected.** A record of deletions in the cluster map can be lost with the same machines, and earlier releases wrote none. The
old head in the store may have been rolled back. Other shards log every deletion too, but a cluster may have only one.

**Cost.** The operator must export and insert the returning disk's lines, even if nothing was ever deleted.

**Test.** `test_deleted_lines_stay_deleted_after_an_empty_restart` in `tests/cluster/test_deletion_after_give_up.py`. Its
expected-to-fail form waited for the other lines to be appended, which even a remembered deletion without a time range prevents. It now
requires each of them in the quarantine.
