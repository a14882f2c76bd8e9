# Inserting quarantined lines

## Problem

An operator had to export a quarantined block, find the lines that queries lacked, and insert those by hand. The export is NDJSON, so stream labels became fields.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to find absent lines | Every shard counts its rows with the file's row checksums | Queries: their rendering is lossy, and a busy service returns far more lines than the file has. Batch keys: the quarantine exists because they are gone. |
| How to insert | A row batch through the gateway, under an admin endpoint | NDJSON or a Loki push: neither carries every row exactly. |
| The batch key | A digest of all of the file's rows, the chunk's first row, and whether the lines are possibly deleted | The file's name: two nodes can hold one block under two names. The body: a second run sends only what is still absent, so two runs at once would store the rest twice. |
| Lines in a deletion's range | Left out unless the operator asks | Comparing the deletion's time with the block's: that orders by wall clocks. |
| The file | The operator deletes it | Deleting it: a wrong `WINTRAIL_URL` would destroy the only copy. |

Equal lines keep their number: the first ones in the file count as the stored ones, and chunks are inserted in order. The command compares again after the confirmation, and refuses
to use a comparison that is over 30 minutes old, because another run's key lasts an hour. It compares once more at the end.

A tester (a model) found that the first version recovered three of four lines if two blocks held an equal one. Files that share no batch key now each need stored lines of
their own, and their keys are part of the digest.

That fix identified a file without keys by its name, and so duplicated whole blocks: 72 lines, when two holders returned and only one had merged them. The name has the insert time and id of the
holder's part. Such a file is now identified by the shard and block number in its name. Two files that neither keys nor names can compare count as possible copies of each other.

## Limits

A line without a timestamp that a retry has stored counts as absent. A line counts as stored if another batch stored one that is equal in everything, the timestamp included.
The command holds a hash table of the checksums of all lines.
