# Two last blocks that share a batch key

## Problem

After a rollback of the store and the loss of one disk, two replicas can each have a different last block. Either may have been acknowledged, together with the lost disk.
`restore-log` keeps one and appends the other, but only if they shared no batch key, because a part did not say which rows belong to which key. A retry makes a shared key likely.
So the acknowledged block {k1, k2} beside the unacknowledged {k1, k3} ended in the quarantine, within the fault model. 100,000 seeds had never built that state.

## Options

| Option | Verdict |
|---|---|
| Find out which block was acknowledged | Impossible: the two disks are symmetric. |
| Subtract rows by their contents | A line without a timestamp gets another one at each attempt. |
| Record each row's batch, and let the holder append the missing batches afterwards | Exact, but queries miss acknowledged lines until the holder has rebuilt. Kept for branches that return later. |
| The same record, used by `restore-log` itself | Chosen. The holders write a part with the missing batches, and the restored log names it. |

The first version asked one holder for that part. A seed then left acknowledged lines on a single disk, the one that was failing. Now every holder writes the same bytes.

The record is a section of inserted parts that no merge keeps. Release 0.3.0 ignores it, and merged parts keep their bytes, so it needs no format version.
If 0.3.0 wrote the part or holds it, the block is quarantined as before.

**Cost.** `part_benchmark` on 800,000 `incident` lines in blocks of 33,333 and pieces of 50, with both builds at once on one core of a busy machine:

| | 0.3.0 | With row origins |
|---|---|---|
| Bytes a line in an inserted part | 75.06 | 76.32 |
| ns a line, three runs | 754, 767, 661 | 758, 767, 667 |

## A fence had the same effect

A replica proposed a fence after a peer had agreed with its head, but its own insert could be appended in between. After a rollback, the branch [block, fence] outranked
the acknowledged [block], and no block can be appended behind a fence that it precedes. `FenceOfAnIsolatedWriterDoesNotHideAnAcknowledgedBlock` showed a query that missed the line.
If the head has moved, the proposer now asks a peer again while it holds the append lock. Refusing a moved head was rejected, because a busy shard might never log its fence.
A fence also breaks a tie between logs of equal length. It must not outrank length: a lone fence would then beat an acknowledged replica change.

One case remained. An unacknowledged block that two further entries without a part accompany, such as expiries that waited for the same lock, outranked an acknowledged
[block, fence]. So a fence does outrank length in a branch that also has a block.
`LongerForkBesideAFence` builds that state with one rollback, from a renewal and a deletion's entry. Before the change, its acknowledged block ended in the quarantine.

| Other option | Verdict |
|---|---|
| Ask a peer again before every entry without a part | Tried. It shortens the isolated branch, but a mask that was staged earlier still joins it, as a merge could. Every renewal could also hold the append lock for a peer's timeout of 1 s. |
| Append the blocks that precede a branch's last fence to the longer branch | Tried, and it passed the test. It does nothing for a block after a fence, so the ranking is needed anyway. |

**A wrong guess.** The peer that agrees with a fence need not have saved the block, so it seemed that it could restart without it and confirm another branch. A script could not build that state:
a replica that restarts after the rollback does not start while the isolated one is down, and one that restarts earlier reads the block from the store.

Beside a peer that never answers the fence's proposer, the slowest acknowledgement took 1.43 s at a part interval of 1 s (`FenceBesideASilentPeer`, virtual time).

## The simulator

The fault `fork_last_block` builds the two blocks in about a tenth of the seeds, and `restore-log` joins them in under one seed of 100. A quarantine without a give-up fails a seed.
That check first had no exception, and one seed in several thousand failed: an unacknowledged block whose service had moved before its holder returned. Discarding such a block
after a restore without a give-up would be right within the fault model, but would delete the only copy after two unnoticed rollbacks. So the check excuses a shard with a fence or a deletion,
and another check still requires every acknowledged piece in the restored log.

## What stays outside

A block that returns after a give-up is still quarantined for a moved service, a given-up routing change, dropped keys, a later or forgotten deletion, or a long read failure.
Each needs a second lost disk for the block to be absent at all. [`recover-quarantine`](recover-quarantine.md) handles them.

A deletion is lost only with both disks that recorded it. The remaining bytes then equal those of a history without it, so no rule can tell, and `restore-log` demands consent.
A holder that returns and cannot repeat it reports it in status. It also reports a deletion that touched a block outside the common history, because a retry may have stored
that batch anew. Telling whether one did needs the keys of both histories, which merges drop, so that report can be needless.
