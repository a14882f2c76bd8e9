# Deleting lines

## Problem

A logged password could be found in 0.3 s and never removed. A deletion has to hide lines on every replica at its
acknowledgement, keep them hidden through merges, rebuilds, old disks and `restore-log`, and prove later that no file holds
them. The filter may be the secret itself, so it can be stored nowhere. Without a deletion, none of this may cost anything.

## What hides the rows

Only the chosen option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Store the filter, and apply it in each query, as Loki does | Stores the secret. |
| No masks: acknowledge once the parts are rewritten | The least code, but the acknowledgement then takes as long as the completion (24 to 38 s instead of 0.5 s), and a full disk prevents it. |
| Masks inside the log entry | No staging and no fetching, but one user's lines over 30 days are some 100 MB a shard, which neither etcd nor a checkpoint can hold. A size limit falls back to the row above. |
| Tombstones as an ordinary block, naming rows by service, time, block and rank | Replication, scrub and backup come free, and merges need not wait. But ranks shift with each rewrite, and every query must translate tombstones into rows of the merged part. |
| **A mask file for physical rows of named parts** | Chosen. A query subtracts a list, and a merge passes the same list to `omitted_rows`. |

Merges never carry a mask: they apply it, or they are invalid. Carrying would save a merge that a deletion overtakes, at
the price of a row mapping for every merge. The cost of the simpler rule is that deletions which hit the same parts more
often than they can be merged starve that merge.

Three things needed no new mechanism:

- **Validity.** Deletions only add rows, so equal counts mean equal sets. The existing rule that a merge's row count equals its
  sources' rejects a stale merge, and the same sum tells whether the sources that a lagging replica holds are still current.
  No part has a version number.
- **The rewrite** is a merge of one source. It keeps its level: a raised one would split the runs that the merge policy needs.
- **Staging, restore and backup** treat a mask file as an unlogged part file that the state names.

`omitted_rows` was a list of 8 bytes a row, or 400 MB for a whole part of 50M rows. As runs, a deleted service takes about 100
bytes a granule, and the worst case, every second row, 2 bytes a row.

## restore-log

`restore-log` can append the blocks of the branch that it does not keep, but masks name parts of their own branch. With one
surviving log on each side, it preferred the branch with more blocks, so an unacknowledged insert would have beaten an
acknowledged deletion. Preferring masks fails in the mirrored case. So a deletion is acknowledged only after a second entry,
which says that two replicas had the first. That entry also is the request's record, and gives shards without a match their
file check.

## Completion

Reasoning about which files can hold a row found a new case each time: staged retries, sources awaiting collection, partial
fetches, files pinned by a query or a backup, a former replica's directory. So the check classifies nothing. It lists the
directory once the target parts are clean, and waits until every name is a target part or gone. That needs only that no new
file gets a deleted row, which took two refusals: fetches of older versions, and pushes sent before the deletion.

Quarantined blocks cannot be searched without the filter, so they block the completion and the status names them.

Parts are compressed, so a search for the secret's bytes proves little. The process tests decode every part file. A unit test
rewrites parts that differ only in the omitted rows, and requires equal sizes, which a surviving template, key or index entry
would break.

## What the simulator found

| Seeds | Bug |
|---|---|
| 588 | The first replica sent the file check to itself, and so recorded its own clock as a peer's. A wrong clock then was two votes of four, batch keys expired, and a retry was stored twice. |
| 65, 127 | Peers refused to fetch a merge result that a deletion had overtaken, and its proposer waited the full 60 s with the lane blocked. |
| 838, 1275 | The same for a result whose blocks had expired. That stall was older than deletions, and harmless until the completion waited for the file. A proposer now stops when its entry becomes invalid. |
| 72055 | A replaced replica was removed while it was still opening. Its queued directory scan then recreated the empty directory, which blocked the completion until that node restarted. The removal now waits for the scan. |

Removing the proof from `restore-log` fails the scripted test, but none of the seeds that ran in 200 s.

## What the black-box check found

- `--tenant ''`, as from an unset shell variable, deleted the default tenant's lines. It is refused now.
- A cursor counts the lines before it that share its service, block and timestamp, so deleting some of them made the next page
  skip as many. Documenting that was a mistake: whole-second timestamps make it ordinary. After a rewrite nothing tells which
  rows preceded the cursor, so such a cursor is refused. The first refusal also hit other tenants, and gave a permanent error
  to a gateway's own second round.

## Caches

The first version changed the snapshot's history id with each mask. A deletion over weeks of parts logs about one entry a
second, so the last hour's dashboards would have had no cache for its whole duration. Comparing the deleted-row counts of the
parts in a query's range is not safe, because a rewrite can move a part out of that range. The log state therefore keeps up to 16
pairs of a position and the latest time that was masked since. Its gain was not measured.

## Latency

The target was at most 20% on the p99 of acknowledgements and of queries. `tools/deletion-latency` runs 3 nodes and 6 shards
with 9M stored lines, 100,000 lines/s and 100 queries/s for 20 s. One deletion of about 500 lines rewrites every part.

On a quiet 8-core VM it was **met for acknowledgements, and missed for 5 of 12 kinds of query**; [query-latency.md](query-latency.md#deletions-and-backups)
has a later run, with one miss. Those five are selective searches and lookups, whose p99 rests on the slowest 1 to 7 of their requests, so one
stall of tens of milliseconds decides it. The cause was not isolated. The candidates are the six scans that start at once, the
cached results that the masks void, and the burst in which three nodes write every part to one disk.

The first runs were on 32 vCPUs shared with compilers:

| Run | Load average | Acknowledged, complete | Insert p99, ms | Newest lines | Level counts | The generator's own lag |
|---|--:|---|--:|--:|--:|--:|
| Without | 69 | | 980 | 13 | 14 | 3.5 |
| With | 96 | 0.8 s, 23 s | 1,013 | 41 | 53 | 12 |
| Without | 207 | | 1,190 | 216 | 253 | 41 |
| With | 248 | 1.9 s, 28 s | 1,325 | 455 | 539 | 116 |
| Without | 212 | | 1,065 | 104 | 110 | 151 |
| With | 194 | 1.8 s, 27 s | 1,538 | 438 | 316 | 201 |

The ratio of the medians is 1.24 for inserts, and 2.7 to 5.4 for the kinds of query (0.9 for full scans). The generator, which
a deletion reaches only through the processors, lagged 2.8 times more, and the runs without a deletion differ by 17 times, so
these runs cannot tell the deletion's share from the machine's. An earlier pair, with small rewrites at query priority, gave 1.03
and 0.8 to 2.7.

The floor is one repack of the touched granules, about 125 to 300 ns a row or 1 to 3 CPU-seconds here, and three copies of
each part. Not tried: a duty cycle for scans and rewrites, voiding only the deleting tenant's cached results,
and pacing the transfers as for merges at the head.

## The effect on a running cluster, before release 0.4.0

The scan and the rewrites compete with queries for processors and the disk. `tools/deletion-latency` deletes about 500 of 9M
lines, which rewrites every part, under 100,000 lines/s and 100 queries/s. With three nodes on one 8-core VM, the
acknowledgement took 0.4 to 0.5 s and the completion 16 to 24 s.

| p99 in ms, three runs | Without | With | Ratio of medians |
|---|---|---|--:|
| Inserts | 1,020–1,022 | 1,025–1,033 | 1.01 |
| Newest lines | 13–19 | 20–21 | 1.15 |
| Id lookup | 13–21 | 17–29 | **1.75** |
| Ten other kinds of query | | | 0.68–1.09 |

A run has about 100 id lookups, so their p99 is the slowest one or two.
