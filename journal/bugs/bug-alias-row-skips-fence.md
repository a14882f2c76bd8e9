# A gateway with an old map missed a line with a `service_name` field

**Found by** an independent tester (a model) of the core.

**How it showed.** After `add-shards` beside a partition, the minority answered the field's selector with 200 and without the line.

**Cause.** A key lookup also fences the group that a service has left. The [fix that narrowed those lookups](bug-down-shard-blocks-key-lookups.md)
skipped alias rows, so the alias's former group showed neither the row nor a fence.

**Fix.** An alias row counts as a row of its alias.

**Cost.** After a routing change, such a batch also needs the alias's former shard.

**Test.** `Routing.AnAliasRowNeedsTheFormerGroupOfItsAlias`.
