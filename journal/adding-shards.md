# Adding shards without stopping

## Problem

The shard count was fixed, because a retry must find the shards of its first attempt and a query must find every line. After a
change, a retry splits into other pieces, while the first attempt may be stored in part or still be in flight. A batch key in a
shard then no longer says which rows are there. Taking it for the new piece loses rows, and ignoring it stores them twice.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Move the old lines | Terabytes per shard for no benefit: retention removes them anyway. |
| Stop inserts, drain, switch | The retries of the last hour still span the change. |
| A batch stays with the routing of its first attempt | The old shards must then accept such batches after the fence, and the set of stored keys is never final. |
| One piece for each path of a service through the versions, each with its own key | The number of pieces multiplies with each change, and merging paths later is itself a change. |
| New shards load the old shards' keys | No round trip per batch, but 36 MB for each old shard at 4,000 batches a second, and a piece must have a single source, which holds only if the count is multiplied. |
| The gateway asks the old shards, and leaves out what they have | Chosen. It works for any change, so widening one service uses it too. |

## Decisions

- **Fences are per shard and lazy.** A lookup appends the fence that it needs. A global "fence all, then switch" would stop every insert
  for as long as one shard is down.
- **Shard 0 records the changes.** Our first plan kept them only in the map. But a rollback can fork the map, and two routings with
  one version number lose rows. A shard's log already has one history.
- **A second entry confirms a fence.** After a rollback and a lost disk, one replica may have a confirmed fence and another an unconfirmed
  block at the same position. Without the second entry, `restore-log` would keep the block, whose rows a retry has since stored elsewhere.
- **The genesis hash of an added shard includes its replicas**, because a rollback lets the same shard number be added twice.
- **A shard's creation carries its evidence against a rollback.** Otherwise a new shard could not start with one of its machines dead.

## What testing found

- Five planted bugs are caught within 385 seeds, four of them by seed 11.
- The new seeds crashed in `InsertServer`: a reservation outlived the replica that was removed while its rows were read. That was not
  caused by routing.
- 5 of about 60,000 seeds failed only because our routed clients piled up hundreds of retries against a 16 kB insert buffer. They now
  have at most 24 calls open.
- A new shard was fenced by a restore, and then its only log was damaged, so no later restore could succeed. A shard to which nothing
  is routed yet, and of which no log is left, is now created again in the fenced epoch.
- A node that could not read its saved map took the older one of a rolled-back store, and overwrote the last copy that had the new shards.
  It now retries the read for a minute before it saves.
- Seed 23313: a rollback erased an unfinished `add-shards`, a node kept that shard's empty log, and the shard was added again on other
  nodes. That replica waited for `restore-log`. A log at position 0 whose genesis both the store and the map contradict is now rebuilt.
- The independent check found that a gateway with an old map answered a cursor that named a new shard with 400, so the client dropped it.
- `faults.py run growth`, on a host with a load average of 80: each doubling took 0.8 s with a machine killed, no query failed, and the
  longest acknowledgement was 1.34 s.

## Former groups

At first a query asked every group that its service had been in, even after retention had emptied the old ones.
[service-spread.md](service-spread.md#narrowing-and-skipping-former-groups) has the remedy.

Reading the code showed two ways in which a node deleted a replica without evidence, neither of which had lost a line in any run. For a shard
that its map lacked, it had no replica to ask, and so asked none. And before it had read a former replica's log, it took the position to be 0. It now
keeps the replica in both cases. One scripted test of deletion had required the second behaviour, and now requires the opposite.
