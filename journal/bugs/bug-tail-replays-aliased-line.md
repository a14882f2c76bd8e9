# A tail delivered a line that had outlived its alias row as new

**Found by** an independent tester (a model) of selectors with `service_name` fields.

**How it showed.** A tail of such a field started without history. After a new line with the same labels, it also delivered one from before its start.

**Cause.** The old line's [alias row](bug-alias-routing.md) had expired, so the first cursor did not name the line's shard. The new alias row selected that shard, and a tail reads an unnamed shard from its first block.

**Fix.** If a shard of the selector may lack alias rows, a tail's start probes all other shards. A line's own shard has a copy of the alias row, and so reports the alias. The tail then selects it, as the expired row would have.
The probe only adds shards before the first cursor exists, so it cannot make a tail skip a line.

Naming every shard in the cursor would have made each poll need every shard. Skipping old blocks when a shard joins could skip new lines, because a merged part has no time for each block.

**Cost.** Once data has expired, each start of a tail with a service selector sends one request without lines to every other shard. An unavailable shard delays the start by up to 1 s, and that of `logcli`, which probes twice, by 2 s. Polls ask no shard without such lines.

**Still open.** If the line's shard does not answer the probe, the old line is still delivered. Refusing the tail would make all tails need every shard.

**Tests.** The three `TailDoesNotReplayALine` tests in `tests/unit/query/changing_shards_test.cpp`, of which the one with an unavailable shard is expected to fail.
`LineIsFoundAfterItsAliasRowHasExpiredOnAFormerShard` expected a cursor without the old line's shard, which was this bug. It now names the two expected shards.
