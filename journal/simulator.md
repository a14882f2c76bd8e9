# The seeded simulator, and what it found

## Problem

The protocol's mechanisms had been checked one at a time. Its failures need three or four faults in the right order
within milliseconds, which a test on real processes seldom meets and cannot repeat.

## Decisions

**Judge from outside.** The checker reads the simulated disks (only what would survive a power cut), the store's writes
and the clients' results. It has its own model of the log, a tree of every entry that the store ever held, and shares no
logic with `src/replication`. Asking replicas what they hold was rejected: a skipped fsync is invisible to them. With the
disks as the source, each of the three skipped-fsync bugs fails seed 1, with no power cut needed.

**Excuse copies by time.** "Two copies, less destroyed disks" would accept a duplicate that is acknowledged by the holder
of the only copy. So a destroyed disk counts only if it held the block after the request was sent.

**Rounds.** A second machine may be lost only after the first is repaired, and "repaired" is hard to define while faults
continue. Each round therefore has one loss and ends with the convergence check.

**Real parts.** A fake part format would be faster, but a seed with the real one costs about 28 ms of CPU, under the
100 ms that was budgeted.

**Worker processes, not threads,** so that a failed `WINTRAIL_CHECK` or an endless loop is reported with its seed.

## Bugs found

The first 18,000 seeds had about 330 failures, nearly all of the two harmless kinds at the end of this table.

| Found by | Wrong outcome | Cause | Fix |
|---|---|---|---|
| 8 seeds in 18,000 | A retried batch was stored twice. | Keys left the window when every replica said that it lacked the block. That was also true while the last copy was quarantined for a transient read error, or was on a retiring node that did not answer. | A read error counts as "may hold it" for five minutes. Every node that the log or the map names must answer, twice over, because a part can move between two answers. |
| 1 seed in 18,000 | `restore-log` dropped acknowledged entries. | It took two logs, one from an old disk, while the third replica was running but still opening its files. | A running replica that cannot answer blocks the restore, and an unreachable one gets two seconds. Nodes that only a log names are asked too. |
| 1 seed in 100,000 | A stale read. Reading the code then showed that `restore-log` could pick the same fork. | A lagging replica alone logged `ChangeReplicas` on a rolled-back store. The node that it brought in copied the fork and confirmed it. | Only voters count: an incoming replica is none until the change completes. Entries that stage nothing need an agreeing voter first. |
| 1 seed in 18,000 | A part that a replica held as durable was not. | An fsync failed, the process was killed, and the next one resumed the partial file from the page cache. Those pages are never written again. | A partial file is copied into a new one. |
| 3 seeds in 16,000 | The log and the map named different replicas for good. | The store took the only copy of a map version with it, and the log refused changes from the older version. | A replica raises the map's version, and lists forgotten replicas as retiring. |
| Scripted test | 130 parts stayed unmerged. | One part that was lost everywhere made its whole run of 128 ineligible. | A part whose fetch has failed divides the shard for merge selection. |
| Reading | A refused batch could be stored. | A late copy of an append that lost a conflict can commit on a rolled-back store. | After a lost conflict, a failure has an unknown outcome. No seed reached this. |
| Reading | A stale read. | The store's head overruled a peer that was too far ahead to follow. | The peers must agree after the catch-up. |
| 1 in 130 seeds | A query's files vanished. | A retired replica's directory was removed after a fixed two seconds. | Removal waits for the last pinned file and the last log write. |
| 1 in 100 seeds | Files were left until the next restart. | A failed deletion was forgotten. | It is queued again. |

## What cannot be fixed

We first put the stale read from a rolled-back store here, and exempted it. It could be fixed: see `store-rollback.md`.

The `restore-log` fix is partial: an old disk next to an unreachable replica looks like an
intact disk next to a dead one, which must be restorable. In rounds that wipe the store and shorten a log, the simulated
operator now waits until the faults have stopped. `docs/guarantees.md` lists this limit.

## Mistakes in the simulator

- "Delete the sources when the merge is logged" survived 6,000 seeds. It never leaves fewer than two copies, because the
  result is staged on two machines first. The stronger rule, that no node gives up a block that it has shown, catches it.
- "A restarted peer answers probes" and "restore from one log" also survived 6,000 seeds: independent faults rarely leave
  two survivors that know different things. The `swap lagging node` fault does that on purpose.
- The garbage check first looked at all files after its 128 entries, and so blamed a merge result that had lost to a
  `DropRange` in the last of them. It now follows the files that existed before those entries.
- Three sets of failures were outside the fault model: a store wiped before any replica had written a log, a move with no
  machine left to take it, and damage to a machine that stayed away until the next round's loss.

## A deleted replica came back

Seed 11863 reported that a node showed a block without a durable copy. The node had deleted a replaced replica, one of whose
parts was damaged, and a power cut 13 s later undid the deletion. The node reopened the leftover directory and took the
damaged file for a copy; no query had read it. The deletion is now followed by a sync of the parent directory. The seed's
trace is unchanged up to that restart, and 30,000 seeds pass.

## 100,000 seeds with routing changes and deletions

At `5ce8be4`, four of 100,008 seeds failed: two gaps of the checker for deleted batches, a deletion that never completed, and a replica of a shard
that was added twice. None lost a line. After those fixes, seeds 1 to 100,000 passed at `f4515b9`. The seeds use only the default tenant, so they missed the
loss of other tenants' lines in branch recovery, which the [independent check](second-independent-check.md) found.

## Quotas and the restore of a backup

30% of the seeds run `set-quota` among their faults (`QuotaClient`), and about 15% end with a backup and its restore (`RestoredCluster`), four fifths of those with tiering. The restore's code blocks and uses threads, so the round
calls it between events, with one worker and no retry. It replaces `create_backup`, `select_backup` and `initialize_restored_store`, which need HTTP, the real clock or a real event loop, by their steps. So the seeds do not cover a backup
that runs during faults.

The first run failed 10 of its 14 restores: `upload_part` closed the downloaded file without a sync, and then read it. `WritableFile` allows such bytes to be lost, and the simulated disk loses them. The cluster tests had never failed for that. The file now stays open.

| Planted bug | First failing seed |
|---|--:|
| `refuse-charged-retry`, `grant-quota-locally` | 6 |
| `restore-without-key-pages` | 14 |
| `restore-stub-without-mask` | 16 |
| `restore-unverified-object` | 41 |
