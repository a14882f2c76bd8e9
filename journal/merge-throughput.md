# Merges and rebuilds that keep up with inserts

## Problem

Merges fell behind for good on idle cores and links, and a rebuild got a twentieth of its rate. The causes were our own bounds: [one send budget](bugs/bug-inserts-use-up-the-send-budget.md)
that inserts used up, [four serial steps](bugs/bug-merges-run-one-at-a-time.md), and [one chunk for each round trip](bugs/bug-transfers-wait-for-each-chunk.md).

All real runs below used six cores of a shared host with a load average of 40 to 110, on tmpfs and without TLS. Unless the table gives an idle share, other work took about half of those cores.

## The send budget

| Option | Verdict |
|---|---|
| A larger reserved share, or a higher default | Not built. Any fixed rate is an ingest rate at which merges fall behind. |
| Charge a merge result only once it is late | Not built. A shard that is behind would stay behind. |
| No budget for pushes and new merge results (the commit "Charge the send budget only for missed parts, clones and backups") | Merges kept up, but a backlog filled a slow link; see below. |
| Pushes earn credit in the one budget | Not built. Credit must last from one merge to the next, and is then spent in a burst. A backlog would also take four fifths of a rebuild's rate. |
| **A second budget for new merge results: `--send-bandwidth`, plus what the inserts need** | Chosen. The need is the inserted bytes, times the peers, times the levels of merges and one more. It counts only shards that wait for a copy. |

A backlog of 1,000 parts and 330 MB of `nested` lines drained beside 50 newest-N queries a second. All processes shared one link of 400 Mbit/s with a queue of 50 ms, and
`--send-bandwidth` was 12 MB. The latencies are those of the drain's first 5 s.

| Merge results | Idle CPU | Drain | Newest-N median and p99, ms | Insert p99, ms |
|---|--:|--:|--:|--:|
| In the one budget, as before | 74%; 80% | 28 s; 28 s | 1.0, 7.1; 1.0, 6.8 | 40; 38 |
| No budget, with huge pages | 77% | 7.4 s | 27, 63 | 138 |
| The second budget, with huge pages | 6%; 59% | 27 s; 23 s | 5.4, 312; 5.7, 148 | 240; 183 |
| **The second budget** | 75%; 79% | 22 s; 23 s | 0.8, 16; 1.2, 11 | 46; 28 |

Eight merges that start within a second touch 500 MB of new memory, and on this host the first touch of a huge page stalls a thread for 24 ms. Nodes no longer ask for huge pages. The run
without a budget was not repeated without them, but it did fill the link.

The tester's scripts: a writer of 45 MB/s has 13 to 72 unmerged parts, where it had 320 and rising. The modelled rebuild ends within 20 s, where no replica was active after 80 s.
The script of 195,000 `nested` lines/s needs nine cores. On six saturated ones it passed in two runs of five, with up to 2.0 merge cores on one node. The others had no verdict: parts grew, and no CPU time was idle.

## Cores

| Option | Verdict |
|---|---|
| More small merges at the query priority | Not built. A merge cannot be interrupted, so a backlog would hold the cores that queries wait for. |
| All merges at the background priority | Not built. By the weights, a flood of cheap queries on one core would leave them 5% of it. |
| **The former limits at the former priorities, and further merges on free cores at a priority below all others** | Chosen. Without a backlog nothing changes. |

A shard starts a further merge only when its last one has a core, and at most one in 100 ms. Short merges thus stay serial. Otherwise a burst of eight entries would expire the stage of an
insert, which would be pushed again. That follows from the code, and was not observed.

The next replica helps when the owner's status says that a lane is full, which means that a merge waits for a core and no result waits for its turn to be copied. Delegating a run by a new request was not built: the status already decides takeovers, and two replicas that merge
the same run waste work and nothing else, because only one result is valid in the log. So no safety argument changes. The owner asks its peers for their runs only after a lane has been
full. In 200 seeds the simulator started 50 concurrent merges and 10 of a helper. A node of 0.4.0 reports no full lane and never helps.

| One shard's backlog of `nested` lines | Before | After | Merge cores on the three nodes, before; after |
|---|--:|--:|---|
| 1.2 GB, `--threads 6`, no idle time | 43 MB/s | 87 MB/s | 0.54, 0, 0; 1.17, 0, 0 |
| 520 MB, `--threads 1` | 39 MB/s | 76 MB/s | 0.61, 0, 0; 0.76, 0.55, 0.42 |

Those runs preceded the second budget. In the first, the newest-N p99 during the drain was 7.8 ms before and 10.3 ms after, and the inserts' was 22 and 27 ms. The merging node's peak memory was
683 and 738 MiB. On the slow link, where more merges wait for their copies, it rose from 250 to 780 MiB.

**A wrong step.** Concurrent results share a link, so a copy's timeout must start again while it makes progress. The first version of that logged the result at the timeout without any copy,
because `stage_part` marks a proposal as staged even when it fails. Its own test found that before it landed.

**Two more.** Concurrent copies [timed out on slow links](bugs/bug-merge-copies-time-out.md), and unlogged results [filled the disks](bugs/bug-concurrent-merges-fill-disks.md). A lane now copies one
chunk's worth of results, or one result, at a time, and an additional merge needs ample space. This page's measurements precede both fixes.

## Ceilings of one writer

One service on one shard, for 40 s. Merges kept up at every rate that the six cores could generate and store, so the ceilings are calculated from the CPU time of each row.
A shard seals one part at a time, so it cannot take more rows than one core seals.

| Lines | Highest rate run | Unmerged parts | Seal; first merge, µs a row | One core's seals | Merge cores at that rate | Former ceiling, one thread |
|---|--:|--:|--:|--:|--:|--:|
| `incident` | 700,000/s | 46 to 112 | 0.51; 0.77 | 2.0M/s | 1.5 | 1.3M/s, and 0.4M/s by the budget |
| `nested` | 125,000/s | 36 to 84 | 2.1; 4.9 | 480,000/s | 2.4 | 200,000/s, and 40,000/s by the budget |
| One repeated line | 6.0M/s | 20 to 60 | 0.11; 0.02 | 9M/s | 0.2 | None |

A shard can use 8 cores for each size of merge, on the next replicas if the owner lacks them, which is over three times what its seals can feed. So merges now fall behind only if the replicas lack those cores, or a link
or disk lacks the bytes. The second merge, which was not reached in 40 s, costs [about half of the first](merge-policy.md).

## What remains

- **The seal is the serial step of one shard.** Beyond it, a service must be [widened](service-spread.md).
- The start of a drain raises the newest-N p99 from 7 to between 11 and 16 ms. Each running merge of `nested` lines takes about 70 MB.
- A backlog without inserts shrinks no faster than `--send-bandwidth` carries its results to two peers, however fast the link is.
- A shard copies one large result of each size at a time, with up to 8 chunks in flight. By calculation, that allows 250 MB/s at a round trip of 30 ms.
- A node has 16 chunks of a rebuild in flight, which by calculation allows about 450 MB/s at a round trip of 30 ms. One part comes from one peer.
- **The 6 s acknowledgement during a rebuild at full size is not explained.** We suspected the first replica's loading of an hour of keys. In the simulator, with 15 s of loading and absences of 0 to 21 s, the
  slowest acknowledgement took 1.53 s.
- The stall of the store at the return of trimmed replicas was not run again. Their first read now asks for 4 entries instead of 512.
- [A clone still slows its source's queries](bugs/bug-clone-slows-queries.md). A ratio of 1.2 could not be measured on this host.
