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

Equal lines keep their number: the first ones in the file count as the stored ones, and chunks are inserted in order. The command compares again after the confirmation, and once more at the end.

A tester (a model) found that the first version recovered three of four lines if two blocks held an equal one. Files that share no batch key now each need stored lines of
their own, and their keys are part of the digest.

That fix identified a file without keys by its name, and so duplicated whole blocks: 72 lines, when two holders returned and only one had merged them. The name has the insert time and id of the
holder's part. Such a file is now identified by the shard and block number in its name. Two files that neither keys nor names can compare count as possible copies of each other.

## One run at a time

Keys that digest a file cannot make two runs safe, because copies of a block need not be equal. A tester (a model) showed two duplications on real processes:

- Two damaged copies of one part had 16,912 and 8,456 readable lines. Runs on both at once stored 8,456 lines twice.
- After a run on a damaged copy, the intact holder returned. Its block's keys were absent, so it was appended, with 16,912 lines twice.

Both are a search that something overtakes, so one counter in the cluster map now orders all writers of such rows. It is odd during a run, a run's inserts name it, and a returning block is
appended only under the value at which its rows were searched. This replaced the limit of 30 minutes on the age of a search.

At first a run waited 15 s for an append or insert that had passed its check, because an exact fence needs each insert to carry the run through the gateway. That left a duplicate
whenever a suspended process took longer, and the simulator could not insert during a run without finding it. Now a run appends `FenceRecovery` to every shard. It costs one field on
the insert path, which ordinary pieces leave at 0, and it removed the wait and the store read before each returning block. Two cases needed more than the entry:

- A shard that is added after the fences has none, so a writer also compares the count in its own map.
- `restore-log` appends another branch's blocks by their keys alone. It now leaves them to their holder, which searches for their rows, if the branches differ in their last fence.

The simulator's `RecoveryClient` overlaps runs that insert the same rows under different keys.

The first version added 1 or 2 to the counter, and its test failed later: two runs that began at once wrote equal maps, which an update takes for its own success, and so shared an id. The step is now random.

## Limits

A line without a timestamp that a retry has stored counts as absent. A line counts as stored if another batch stored one that is equal in everything, the timestamp included.
The command holds a hash table of the checksums of all lines.
