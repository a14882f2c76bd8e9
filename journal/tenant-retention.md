# A retention for each tenant

## Problem

A platform team's evaluation found that keeping one tenant for a year meant keeping all for a year: 5.6 PB at 2M lines a second. Tenants share parts
([tenants-and-streams.md](tenants-and-streams.md)), and expiry drops whole parts from the start of the log, so nothing could expire by itself.

## What removes the lines

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Parts of their own for each retention | No rewrite, but parts would no longer tile the blocks, on which merges, fetches, cursors and restores rest. A changed retention would also apply only to new lines. |
| Hide old lines in queries, and drop parts after the longest retention | Frees no byte, and every count shortcut would need the filter. |
| A scheduled `admin delete` | Each run is a request: it evicts the records of real deletions (512 a shard), and quarantines every returning block of the tenant. It selects by timestamp, not by insert time, and nothing ties it to the setting, so a lengthening could not stop it. |
| **Masks without a request, under the retention's own rules** | Chosen. `TenantExpiry` selects whole runs from the index, and the existing merger, caches, backups and tier treat the result as any mask. |

The price is one rewrite of a part for each distinct retention but the longest.

## One version for all tenants

`RetentionSetting` holds the tenants' durations under its single version. The alternative, a version for each tenant, lets commands for two tenants overlap, but needs
tombstones for `default`, and a second copy of the rule that a version grows only once a shard has logged the previous one. With one version, only the order changed: two settings of
equal version used to compare by duration, and now combine tenant by tenant. That order is partial, so `operator<=>` was removed, because `std::max` would still have compiled. A property test checks that the
combination is commutative and covers both sides; otherwise the map and a log could overwrite each other forever.

Each `MaskRows` and `DropRange` entry repeats the setting, and is invalid behind a later `SetRetention`. That is why a lengthening beats a mask in flight, and why there are at most 256 such tenants.

Moving the command's protocol out of the HTTP handler (`retention_admin.cpp`) let the simulator run it for the first time. Reading it showed one old hole: a lengthening that could not raise the version
took any later version for its record, although that may be an earlier, shorter change that a rollback hides. Such a record must now keep as many lines.

## Where it meets other features

| Feature | Decision |
|---|---|
| Merges | A part expires for a tenant as a whole, so its span is an eighth of the shortest retention that its newest block has not passed. An eighth of the shortest of all would have kept a year of small parts. |
| Deletion replay | A returning machine sends the checksums of the rows that it still has, and cannot tell expired from deleted ones. It now skips the blocks that its abandoned branch expired, and reports the deletion. Otherwise a lengthening after the give-up would have lost lines. |
| Restore of a backup | A manifest does not say whose lines a part holds, so the refusal with a count was impossible. The cluster starts with its expiry suspended, and `set-retention` counts. |
| 0.3.0 | It would ignore a `tenant` parameter and shorten everyone's retention, so the command has a path of its own. For the same mistake by a user, `set-retention` refuses `X-Scope-OrgID` and `WINTRAIL_TENANT`. |
| Progress | It is kept in memory. In the log it would need an entry even where nothing expires; finding it again takes a footer and a few index pages of each old part. |

## Wrong guesses

- **"An expiry need not name its tenants, since it moves no cursor."** An independent tester (a model) read that `tenant_mask_positions` is also how a query of several rounds notices removed lines, so
  [bug-expiry-during-read.md](bugs/bug-expiry-during-read.md) would have returned. The entry now lists the tenants' slots.
- **"Masks are rare."** While a replica loaded a new mask, its status was `lost` for some milliseconds. Seed 3498 showed a temporary replica that began to copy the history because of that. With deletions it had never been seen.
  The first fix called it active during any load, and seed 9774 then showed an active replica that had refused reads for 12 s. It now counts as active for half a second.
- **"A deletion is pending only briefly."** While one was, a replica deleted no unlogged file unless its newest entry was known to be durable on two replicas. Under continuous expiry the third replica was always one entry behind, and
  kept 300 files (seed 5321). Each mask file now has the position at which the need for it ended, like any other unlogged file.
- Masks were loaded one after another. The mask of a superseded part may exist nowhere, and its fetch from a dead node kept a replica from serving for seconds (seeds 2937 and 10894). They now load side by side.
- The expiry shared the limit of mask files with deletions, so days of rewrites after a shortening would have blocked their acknowledgement. A reviewer (a model) saw it. The expiry now waits at half the limit.
- A preview waited five minutes for a lost message (seeds 1228, 1272 and 2198). The limit is now 30 s, and a replica keeps what it has read.

## Planted bugs

| Patch | First failing seed |
|---|--:|
| `expire-every-tenant`, `drop-by-default-retention` | 30 |
| `expire-tenant-by-one-clock` | 172 |
| `expire-merged-part-early` | 468 |
| `expire-unnamed-tenant` | 7 |
| `expire-under-old-retention` | 364 |

The last one needs a mask in flight for a whole lengthening if only ages are judged. The checker therefore also compares each entry's version with the last logged one.

## Not done

- A part in which every line has expired is still downloaded and rewritten as an empty one. Dropping it early would forget its batch keys, and break the assumption of branch recovery that a dropped block has passed the longest retention.
- Rewritten tiered parts are uploaded one by one, however small. A shard with a year's retention so has as many parts as if all tenants had it. Merging neighbours before that upload would fix this.
- The cost of the rewrites at the main job's scale was not measured.
- Expiry keeps the logs changing during the simulator's give-up rounds, and in a few of 10,000 seeds a shard then stays unavailable. In the traced case, the given-up machine returned during the command. The others took its next entries, whose
  part and mask it had already replaced, and `restore-log` kept their log without `check_kept_parts`, because every node had answered. No answer was wrong. This has since been [fixed](bugs/bug-entries-before-refused-routing.md).
