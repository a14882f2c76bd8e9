# Four limits, and why they have no fix

Each argument names two runs that the system cannot tell apart, or bytes that no longer exist. To refute one, name a signal that separates the runs, or a copy of the bytes.

## The last copy is given up or damaged

Queries omit the lines after the operator's consent. No reachable disk has their bytes, so no design can return them. The only other answer is to keep failing, which the system does until the
consent. More copies only raise the number of failures that it takes. A copy that returns is appended or quarantined.

*Not covered:* a damaged part may have intact granules. The shard gives up the whole part, and does not repair one copy from another's intact ranges.

Tests: `LineIsVisibleWhileItsGivenUpHolderIsAway` and `LineOutlivesTheDamageOfEveryCopy` are expected to fail.

## A delayed Loki deletion deletes later lines

In one run a proxy holds the request while a line is acknowledged. In another the client sends the same request after that acknowledgement. The node receives the same bytes at the same times,
and must delete the line in the second run. Loki's request has no field for the time of sending, and its `end` bounds timestamps, not arrivals. Sparing lines that arrived after `end` would fail the second run
for every late line. A `Date` header would order by a client's clock, and Loki's API does not ask for one. Wintrail's own API has `scope` for this.

Test: `test_delayed_loki_deletion_spares_a_later_insert` is expected to fail.

## Deleted data remains

| Place | Argument |
|---|---|
| An earlier backup | A restore must work when the backup is all that is left. Its bytes are the same whether or not a deletion followed. The cluster could change that only by writing to every backup, but it knows neither their locations nor their copies. |
| A replica that is cut off, under `allow_stale` | It has received the same messages whether or not a deletion happened. The deletion could wait until such reads time out, but `allow_stale` exists to answer without any contact. |
| The objects of a removed shard | [Fixed](bug-removed-shard-keeps-deleted-lines.md). |
| The names in an alias row | **No argument.** A deletion could mask an alias row once no line of its block needs it. That was not tried. |

## Released binaries behave differently

| Case | Argument |
|---|---|
| Old nodes miss aliased lines. | A gateway and replicas of 0.3.0 produce that answer without any newer code. This release no longer runs beside them. |
| A new `insert` repeats a file of objects that span lines, which 0.3.0 had sent. | That client left no record of the file, so the run equals a first one. *Not covered:* the new client could also frame the file as 0.3.0 did, and ask for those keys. That takes the old framer, and a lookup that the API lacks. |
| A shard that 0.2.0 added to a restored cluster accepts the original's positions. | Both clusters have already given out the same numbers, and a request has only the number. Refusing all of them would refuse the shard's own earlier positions too. *Not covered:* P4 allows such a refusal. It would need to recognise those shards, which was not tried. |
