# Allocator settings

A node allocates and frees buffers of megabytes for every insert: the body, the encoded rows, the part, the peer frames.
If the allocator returns them to the kernel, each reuse costs a page fault for every 4 KiB. If it never does, a node keeps
its peak for ever, and many nodes share a machine. The goals were reuse without faults, under 256 MiB for a node with
one replica, and under 0.2% of a core when idle.

## Method

Three nodes, one shard, `wintrail insert` of 8 million lines (2 GB, eight 8 MiB batches in flight), with the setting in
`MALLOC_CONF`. Minor faults and CPU are summed over the nodes from `/proc/PID/stat`; the peak is the largest `VmHWM`.
jemalloc 5.3 on a shared 32-vCPU AMD EPYC VM. Each cell is the range of three runs (two where marked), mostly alternated.

First series. Each row adds to the one above it, down to the background thread; the rest each change that row.

| Setting | Faults (thousands) | CPU (s) | Peak (MiB) |
|---|---|---|---|
| jemalloc's defaults | 937 to 941 | 15.1 to 16.6 | 171 to 179 |
| `oversize_threshold:0` | 630 to 634 | 14.2 to 15.1 | 254 to 270 |
| `narenas:4` | 655 to 857 | 14.3 to 16.8 | 171 to 221 |
| `background_thread:true` | 715 to 762 | 15.5 to 18.5 | 190 to 228 |
| with `narenas:1` | 988 to 1,055 | 16.3 to 17.6 | 146 to 153 |
| with `lg_extent_max_active_fit:64` (two runs) | 660 to 754 | 15.4 to 15.6 | 193 to 207 |
| with `dirty_decay_ms:60000` | 700 to 719 | 16.0 to 16.4 | 206 to 255 |
| with `thp:always` (two runs) | 39 to 54 | 14.3 to 15.4 | 242 to 256 |
| with `dirty_decay_ms:-1` | 60 to 63 | 13.5 to 14.5 | 214 to 226 |

Second series, on a later build, with `oversize_threshold:0,dirty_decay_ms:-1`:

| Setting | Faults (thousands) | CPU (s) | Peak (MiB) |
|---|---|---|---|
| jemalloc's defaults instead | 938 to 1,016 | 14.7 to 15.8 | 170 to 186 |
| `narenas:4` | 62 to 74 | 11.5 to 12.7 | 221 to 272 |
| **`narenas:2`** | 57 to 62 | 11.4 to 12.3 | 201 to 223 |
| `narenas:1` | 49 to 51 | 11.4 to 12.9 | 174 to 182 |

## What was wrong

The first guess was that the oversize arena, which unmaps buffers of 8 MiB at once, caused the faults, and that a
10-second decay would keep the rest. It explained only a third. The next guesses, fragmentation and too short a decay,
changed nothing: 60 seconds faults as much as 10. Any decay purges pages that are about to be reused. Huge pages hide the
faults, but the kernel still zeroes the memory, and they saved less CPU.

## Decision

No decay, two arenas, and one purge of all arenas every 30 seconds (`server/allocator.cpp`). That saves about 22% of the
nodes' CPU on this load for about 35 MiB of peak. A purge costs one refault of the working set, and needs no thread of
its own. One arena is smaller still, but every thread would share its lock with low-priority merges; that contention was
not measured, so two is a precaution.

An idle node with one replica held 14.5 MB and used 0.06% of a core over 20 seconds (measured with the background thread).

## A bound on free pages

The `limits` fault scenario sends runaway queries and oversized inserts to one node for 60 s. With only the periodic
purge, that node peaked at 6.6 GB, against the documented 3.6 GiB. Four clients of one query that renders 750 MB gave
2,296 MiB, and 1,300 MiB with `dirty_decay_ms:0`; one that computes 500 million points gave 1,486 and 562 MiB. So most
of the excess was free pages: buffers of ever different sizes are not reused, and 30 s is long enough to leave gigabytes.

The node now reads its resident size every 200 ms, or every second while it does not change: five wake-ups a second had
raised an idle node to 0.20 to 0.22% of a core, over its limit. Above 512 MiB it asks jemalloc for its free pages, and purges if
they exceed 512 MiB. The scenario's peak fell to 2.8 GB. A node below that size pays one read of `/proc/self/statm` per check.

## Huge pages after all

With the cheaper encoder, 60 shards at 2M lines/s were measured again: three clusters at once on a 32-vCPU Zen 3, three
times, in thousands of lines per CPU-second.

| Setting | Runs | |
|---|---|---|
| As above | 452, 457, 520 | |
| `thp:always,metadata_thp:always` | 467, 480, 534 | 3 to 5% more. Kept, without the metadata. |
| `tcache_max:262144,cache_oblivious:false` | 459, 450, 523 | Dropped |

One run on an oversubscribed Zen 5 had huge pages 4% worse, which is within its noise. They add 30 to 40 MiB to a node with
one replica under load. In one equally noisy run, mimalloc 2.0 was 15% worse than jemalloc and tcmalloc 2% better.

## No purge while busy

Page faults were still about 5% of a profile. Each periodic purge made a busy node fault in its working set again, partly
in small pages. A node that used over a tenth of a core in the last 30 s now skips it; the bound of 512 MiB remains.
`nested` on 12 shards and 3 nodes, side by side on a Zen 5:

| | Purge every 30 s | Not while busy |
|---|---|---|
| Nodes' CPU, ms per second | 986, 862, 826 | 947, 837, 814 |
| Faults per second | 839, 955, 664 | 15, 34, 32 |
| Largest node at the end, MiB | 253, 241, 216 | 284, 232, 222 |

We suspected that large free extents, which jemalloc does not split for small requests, explained why free pages can be
twice the live memory. `lg_extent_max_active_fit:64` changed nothing (608 against 610 ms, 167 against 157 MiB), and
neither did one arena with `cache_oblivious:false` (604 ms, 145 MiB). One run of the reference load each.

## Does memory grow with stored data?

Resident memory rose by up to 48 MiB with ten times the data, but it includes free pages and caches. In jemalloc's heap
profiles (`prof:true`) of the largest node, what queries had allocated, which includes their caches, went from 30 to 46 MiB.
The event loop held 1.4 MiB at the end. The caches may take 136 MiB for each replica, so they were still filling.

`measure_footprint.py` now reads `wintrail_memory_live_bytes`, and repeats the measurement with the caches at a minimum.
One run of 40 s, on cores that other clusters also used:

| Largest node, MiB | Live | Resident at the end | Peak |
|---|---|---|---|
| Default caches, 1x and 10x the data | 22.7, 30.6 | 97, 104 | 107, 206 |
| Minimal caches | 6.0, 10.6 | 86, 58 | 84, 186 |

So most resident memory is not live, and resident memory does not follow the data. Without caches, live memory still rose
by 4.6 MiB for 12 million more lines. That was [traced later](bugs/bug-memory-grows-with-lines.md). The candidates all have a bound: the footers of open parts, the
remaining 1 MiB of index cache, the deduplication window, and the buffers that threads keep.

The peaks at 10x probably come from the eightfold load that stores the data: 30 s later, its free pages had not met a whole
quiet interval. With the unconditional purge the peak was 163 MiB. The tool now waits for two intervals, and
one run then gave peaks of 94 and 50 MiB at 10x. With minimal caches its live memory rose from 6.6 to 9.6 MiB.

## Lightly loaded nodes

On separate machines, storage nodes used just about a tenth of a core, and faults of huge pages were 4.8% of the cluster's profile.
A quiet node now keeps 64 MiB of free pages for each CPU-second of the last 30 s. The gain was not measured.

That was too little for the writer of one shard. At 33,000 lines/s it uses about 2 s in an interval without a merge, and has over 100 MB free from the last one.
In 260 s, its resident size once fell from 195 to 86 MB, and was back at 181 MB after the next merge. On a busy host, the first touches of a merge's huge pages took 1.1 to 1.4 s,
about as much as the merge. Each saving of CPU time would have made such purges more frequent, so a node now keeps 256 MiB for each CPU-second, up to the same 512 MiB.

## Trimming thread caches

jemalloc trims a thread's cache after every 64 KiB that the thread allocates, so each large buffer evicted small objects. With
`tcache_gc_incr_bytes` at 16 MiB, the allocator's time fell from 100 to 85 ns a line, in one run side by side. A larger `tcache_max` and more
slots gained nothing further, and took more memory.

## An attempt without huge pages

The tail of the newest-N query led back here. A profile showed threads in `do_huge_pmd_anonymous_page` for 30 to 40 ms at a time. These virtual machines report
free blocks of 2 MiB to their host, which must supply the memory again at the next write. In a loop that touched 200 new huge pages, the median one took 24 ms, and
0.25 ms when the guest had just freed it. The fault runs on whichever thread writes first, so it stops event loops. Small pages mostly come from fragments that the host still backs.

Three nodes with TLS took `incident` lines and queries on three cores that builds also used. The first pair ran one after the other, and the others at the same time.
Each cell is `thp:always`; the kernel's default, which here is no huge pages.

| Lines/s; queries/s; seconds | CPU-seconds in page faults | Of those, on the event loops | Other CPU-seconds | Thousand lines per CPU-second | Newest-N p99, ms |
|---|--:|--:|--:|--:|--:|
| 200,000; 100; 35 | 29; 0.8 | 12; 0.3 | | 96; 164 | 2,249; 286 |
| 100,000; 50; 45 | 10; 0.6 | 2.9; 0.1 | | 97; 131 | 10,011; 4,121 |
| The same | 17; 0.6 | 5.8; 0.2 | | 85; 123 | 10,009; 1,929 |
| 60,000; 25; 50 | 15; 0.3 | 3.3; 0.06 | 17.2; 18.0 | 81; 141 | 2,785; 154 |
| The same | 9.9; 0.3 | 2.5; 0.07 | 16.8; 16.9 | 108; 149 | 800; 122 |

The cores were overloaded, so the latencies only rank the two. A stall also lets requests pile up, which takes more new memory. In the first three rows the run with huge pages fell behind,
so its other CPU time is not comparable.

**These short runs are the worst case for huge pages,** because the nodes grow throughout. A node that has stopped growing, or whose host keeps its memory, loses the 3 to 5% that were
measured above; `MALLOC_CONF=thp:always` brings them back. Where the guest has no free fragments, a small page costs the host as much for each byte, but in steps of 50 µs.
Neither the main job on one host nor a full hour was run with both settings.

| Option | Verdict |
|---|---|
| Leave huge pages to the kernel's default | Chosen at first, and undone after the runs of the next section. |
| Write to spare huge pages ahead of need, on a thread of low priority | Not built. It would keep the CPU cost, and jemalloc does not tell which extent it will use next. |
| Time a first write, and turn huge pages off if it is slow | Not built. A recycled page passes that test. |

`wintrail-bench` still asks for huge pages for its growing ledger, so its own faults are part of the latencies that it reports.

## Huge pages on separate machines and on one host

The machines and the load are those of [the seals' phases](seal-phases.md). The two settings alternated.

| | `thp:always` | The kernel's default |
|---|---|---|
| Separate machines: cores of storage nodes and gateways | 3.9, 4.4 | 4.3, 4.6, 4.0 |
| There, newest-N p99, ms | 64, 172 | 104, 307, 88 |
| One host: thousand lines per CPU-second | **138**, 200, 212 | 182, 183, 189 |
| There, newest-N p99, ms | **541**, 52, 60 | 90, 70, 52 |

The separate machines' figures follow their stolen time, and do not rank the two. On one host, huge pages gain a tenth once the host backs the guest's memory. The bold run was the first on a new virtual machine.

A later build ran the main job for 66 s with faults, and this time the kernel's default met the new virtual machine: 114,000 lines per CPU-second, with a newest-N p99 of 270 ms. So untouched memory costs as much in small pages.
Its next runs gave 160,000 and 155,000, against 163,000, 166,000 and 158,000 with huge pages. On separate machines, the storage nodes took 2.50 and 2.62 cores with them, and 2.66 without.

**So nodes ask for huge pages again.** Small pages won only on a busy guest that had fragments to reuse. On a host that reclaims the guest's free memory, `MALLOC_CONF=thp:default` may still help.
