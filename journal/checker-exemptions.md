# Narrowing the exemptions of the simulator's checkers

The checkers excused more than the guarantees do, so a loss could pass. This entry lists what changed, and what still is excused.

| Exemption | Before | Now |
|---|---|---|
| An acknowledgement of a given-up block | Always excused, and never followed up | Excused only if the attempt began before the give-up. The holder must then recover the block. |
| A block that a restore leaves out | Excused by any consent of the round | The epoch must also start with a give-up. |
| The recovery of a given-up block | Any copy without the mark of a give-up counted, even on a dead fork. | The copy must be in the durable log of a placed replica. |
| A duplicate of a retry with its age | One network fault excused every later round. | It excuses its own round, and no attempt that was acknowledged within the margin. |
| The round with two give-ups | It checked only its own lines. | Earlier lines must neither vanish nor return, and the other history's must not repeat. |

Only the last change made a seed fail, one of 4,000. After `--keep-lineage`, every log of a shard had a routing change of the other history, and
`--allow-data-loss` quarantined even the lines from before both give-ups. The refusal says so, and the checker now accepts quarantined earlier lines after those two flags together.

## What found bugs

Reading found three bugs in `recover-quarantine` and given-up shards, and each was confirmed on real processes. A random driver of real processes took about a
minute a run, and found only further triggers of a known bug in about 70 runs. The same scenario as a simulator round (`LostGrowth`) takes about 17 ms.
It passed 3,000 seeds with only a late start and a restart. With the injector's lossless faults beside it, 5 of about 15,000 rounds failed, for three causes:

- A part of a given-up shard was deleted after one read error.
- A merged part that returned between `StartEpoch` and `ReplaceLostPart` lost its blocks from before the fork.
- A replica copied a routing change from a holder that ran only briefly, and its shard restarted empty.

Only about one seed in twenty reaches that round, so those rounds came from a temporary edit that called it first in each of 40,000 seeds that had three nodes and a long retention. After the fixes, 50,000 such seeds passed.

## What remains

- `ForkedHistories` and `LostGrowth` run without the per-event checks, and without deletions.
- The simulator begins and ends runs of `recover-quarantine`, and checks its search, but inserts nothing. So it does not check that two runs, or a run and a returning block, store a line once.
- After any consent in a seed, a block may be quarantined although it could have been appended. That hides no loss.
- A node with any damaged file is excused from all recovery in its round, and so is a piece that any deletion has named.
- These limits have no expected failure: a process that is restored with its memory, three replaced processes behind a partition, equal positions of two histories, a reconnecting tail of Loki, and the limits of upgrades.
