# An hour of tiering, expiry and deletion under faults

## The problem

No test of the tier, of tenants' retentions or of deletion ran for more than a few minutes. Each of them keeps state until some later event: a stub until its object is deleted, a key until
its batch can no longer be retried, a mask until its part is rewritten. If a fault makes a node miss that event once in ten times, only a long run shows it.

## The design

`tools/soak` uses the simulated machines, the model clients and the record of `tools/acceptance`. [fault-testing.md](../docs/internals/fault-testing.md#soak) describes it.

- **Not the acceptance workload.** Its checker requires every acknowledged line in a final export, and takes time quadratic in the run's length. The model clients and `wintrail-bench --retention` check
  each answer as it arrives, and allow for expiry.
- **Two machines are never restarted,** since a restart would hide a leak. They are only frozen and disconnected, and the curves of processes are theirs.
- **Small limits.** With the default caches and an hour of batch keys, memory would rise for the whole run by design, and hide a leak.
- **A drain at the end.** One object leaked in an hour would vanish in a median of 150. Once every line has expired, it is all that is left.
- **Names that never repeat.** One client sends a new service, pod and field with each request, and abandons some queries. A rule has an alert for each of these services.

## The first run

It ran `082a2076` for an hour on four cores, with seed 1. The host's load average was 80 to 260 on 32 cores, with up to 40% stolen time, and other experiments shared the four cores for about a third of the hour.

| Work | Amount |
|---|---|
| Faults | 87: 15 kills, 14 freezes, 15 power cuts with temporary replicas, 14 disconnections, 14 erased disks, 15 frozen buckets |
| Lines | 18.2 million of the benchmark, and those of four more tenants; 17.5 million had expired at the end of the load |
| Deletions | 136, of 51,000 lines |
| Object storage | 1.6 GB uploaded and 65 GB read, for 50 MB of live objects |
| Log entries | 44,700, of which the store kept 400 |
| Checked answers | 34,481 of the benchmark, and 20,870 against exact models |

**No line was lost, duplicated, expired early or returned, and no answer was wrong.** The alert that must always fire was never resolved. The cluster was healthy at most 14 s after each fault. No line was seen
more than 4 s after its retention. No part and no object was left 241 s after the load.

| Median in each quarter, after six minutes | 1 | 2 | 3 | 4 | After the drain |
|---|--:|--:|--:|--:|--:|
| Resident MB of node-0 | 771 | 850 | 897 | 898 | 223 |
| Resident MB of node-1 | 1,019 | 1,054 | 1,054 | 1,054 | 232 |
| Allocated MB of node-0 | 497 | 425 | 547 | 421 | 66 |
| Allocated MB of node-1 | 756 | 743 | 753 | 728 | 56 |
| Descriptors of node-0 | 244 | 253 | 270 | 273 | 220 |
| Descriptors of node-1 | 300 | 293 | 312 | 303 | 230 |
| Threads of node-1 | 82 | 80 | 84 | 81 | 5 |
| Resident MB of coordinator-1, with etcd | 114 | 123 | 123 | 126 | 127 |
| Parts | 190 | 182 | 184 | 182 | 0 |
| Local MB of those two nodes | 20.6 | 20.0 | 22.0 | 21.1 | 0.2 |
| Objects, with the marker and a probe | 149 | 138 | 146 | 149 | 2 |
| Keys in the store | 428 | 428 | 428 | 428 | 426 |
| MB of the store's database | 1.49 | 1.54 | 1.54 | 1.54 | 1.54 |

Three curves rose by 11 to 16%: node-0's resident memory and descriptors, and the coordinator's memory. The first follows the peaks of the allocated memory, which did not rise. An hour cannot tell whether the other two are high-water
marks or slow leaks, but their counterparts on the other machine were flat from the second quarter on.

**The run does not show the latency limits.** Queries of the last hour read objects here, so 2,328 of the benchmark's 36,800 failed. By the last fault before them, 951 belong to a frozen bucket and 486 to a disconnected
machine, whose gateway still got queries. Nearly all of the other 891 fall in the minutes in which other experiments shared the cores, where reads of objects have the lowest priority. The longest acknowledgement took 5.6 s.

## The second run

It ran for 30 minutes with seed 2 on `003cf84e`, which changes how [reads of objects are scheduled](tiered-storage.md#overload), and passed. It had 46 faults, 9.1 million lines of the benchmark and 36,000 checked answers.
No part and no object was left 260 s after the load. The nodes' allocated memory, descriptors and threads, the parts, the objects and the store's keys were flat. The coordinators' resident memory rose steadily, from 110 to 127 MB
and from 118 to 132 MB. In the first run it had stopped rising at about 125 MB, which this run was too short to confirm.

Little else ran on its cores. Of 770 failed queries, 621 belong to a frozen bucket and 145 to a disconnected machine. **The other four are unexplained.** Each failed within 10 s of the start of a node that had lost its power or its disk, and
the benchmark keeps the text of only its first five failures. The longest acknowledgement took 4.1 s; the soak's clients also use the gateway of a disconnected machine.

## Wrong guess: a leak in the first minutes

A node with 13 MiB of caches and 20 MB of files had allocated 750 MB after five minutes. The curve followed the number of threads. Each of the 64 threads for remote reads keeps about 3.3 MB of decoding buffers, and
2.7 MB in jemalloc's thread cache, which is tuned for the event loop. That split is from one short run with `MALLOC_CONF=tcache:false`. In the soaks, a thread came to 10 to 14 MB.

| After 60 scans of tiered parts, two runs each | Allocated MB | CPU seconds of 20 substring counts | Of 20 counts with a parser |
|---|--:|--:|--:|
| The threads keep their buffers | 269, 282 | 1.6, 2.0 | 2.7, 2.9 |
| They free them after each slice (`bf30734a`) | 35, 30 | 2.6, 4.1 | 5.4, 8.3 |

Twice the CPU time is too much for at most 220 MB a core, which returns 30 s after the last such query. So the threads keep their buffers, and [limits.md](../docs/limits.md#memory) now counts them. A shared pool was not built,
because a thread holds its buffers while it waits, so the peak would be the same.
