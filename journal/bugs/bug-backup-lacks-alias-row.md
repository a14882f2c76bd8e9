# After a restore, a selector missed lines with a `service_name` field

Found by an independent tester (a model) of the operator's tools. It needed only inserts during the backup.

**Cause.** A backup copies each shard at another moment, so it can hold a line without the alias row that leads a selector to that line's shard.

**Fix.** The map records the time of the restore, and a query that reaches back to it asks every shard. That makes such queries dearer, and dependent on every shard,
so a backup without alias rows gets no such time (`test_selector_asks_only_its_shards_after_a_restore_without_aliases`).
Copying the shards twice cannot help, because each holds both lines and alias rows. A cluster that `1eb9553` restored has no such time.

**Test.** `test_selector_finds_an_aliased_line_that_arrived_during_the_backup`.
