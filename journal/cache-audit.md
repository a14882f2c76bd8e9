# Audit of the caches

After [the granule cache's key](bugs/bug-granule-cache-omits-runs.md) was found incomplete, each cache was read for an input that its key omits.
That found [one more bug](bugs/bug-counts-cached-despite-clock.md): three caches ignored the clock.

## What can change an answer

| Input | How it reaches the caches |
|---|---|
| Label rules | They are in the key of every cached result. Decoded columns and index pages hold stored bytes, to which the rules apply afterwards. |
| Event markers | A marker is a stored field of its row, so the part's id covers it. |
| Deletions, a tenant's retention, and a lost part's replacement | Each adds a mask horizon, which ends the results that reach back to its times. A granule with masked rows bypasses the granule cache. |
| The cluster's retention | It changes the snapshot's first block, which ends every result. |
| Merges and rewrites | The result has a new random id, and the same visible rows. |
| Tiering | A stub has its own id, and tiered parts have their own index cache. |
| A give-up, a rollback or a rebuilt replica | `history_id` changes with each replaced log and each start of a replica. The lineage is never cached: a reply takes it from the current snapshot. |
| The clock, through `now` | Such a query uses no cached result. |

## The caches

| Cache | Key | Checked at a hit |
|---|---|---|
| Replies | Shard, whole scans, tenant, label rules | History, both ends of the blocks, masks |
| Windows of counts, and row times | Shard, scan without its times, step, range, tenant, aliased services, label rules | History, first block, masks. The value has its buckets and its last block. |
| Newest lines | Shard, query, rendering, tenant, aliased services, label rules | The same. The value has its time range. |
| Granule counts | The scan and scope as above, part, granule, runs, first row | Only for rows of one bucket, without a mask, a selection of blocks or moved rows. Counts are recorded even if their bucket is skipped. |
| Summaries of parts | Tenant, label rules, dialect, label names, part | Only for a local part without a mask, all of whose blocks are counted. Filters and times apply afterwards. |
| Aliases | Shard, history, tenant's prefixes | The blocks that were read. It may hold deleted aliases, which only widens a scan. |
| Decoded columns, accepted timestamps, rollup cells | Open part, granule, column or set of levels | The reader belongs to one file. |
| Footers, index pages, histograms, id filters, tie gaps, rollup directories | Part, section | A histogram is selected by tenant after the lookup. |
| Extents of objects | Stub, index | Each was verified against the stub's checksum. |
| Masks | Mask file | The log names the file and its checksum. |
| Stored usage | Each part's id and masked row count | A part's mask only grows, so its count identifies it. |
| Captures, signatures, markers, first blocks of aliases | The text, or the part and the alias | They belong to one plan or one scan. |
| Compiled expressions, their step estimates, time zones, the `Date` header | The whole input | |
| Leaders of identical queries | Omits the label rules | A follower only waits, and then runs its own request. |

## The differential test

`tests/cluster/test_differential.py` compares random queries with Python's answer, or with the same query behind stages that disable every
shortcut. Its parts are unmerged, merged, tiered, masked and rewritten, 4% of its lines are dated in 2100, and each query is repeated over changing
ranges and in every phase.

Its seed passes in about 20 s, and 15 other seeds passed with 1,000 cases each. It fails if the window cache ignores deletions. Release 0.4.0 passes
its first three seeds, so it does not replace the tests of that release's wrong answers.

Larger runs of the testers' scripts showed two differences, neither of which is a wrong answer:

- `stddev_over_time` of values within 300 of 2^53 differed by 0.1% between plans. A mean of that size is rounded to a multiple of 2, so the result depends
  on the order of the sums. The test takes the variance only of values below a million.
- `{msg=""} | json` shows no label `msg` on an event, and `{} | msg="" | json` does, because a stage that names the message adds it. The lines are the same.

The test's parts are small, and it has one shard and no faults. It does not compare tails, the comparison of patterns, or `logcli`.
