# The messages and wake-ups of a node with one replica

## Problem

At full size and without queries, a storage node's event loop took 17 ms a second, half of it in the kernel, and its file threads 3.9 ms. etcd took 0.87 cores.
Each wake-up there starts an idle virtual processor with cold caches. The aims were 8.3 ms, 2.5 ms and 0.6 cores.

## Method

`tools/compare/measure_node_wake_ups.py` runs 6 shards on 18 storage nodes, with 12 gateways, three sites, TLS and 200,000 `incident` lines a second. So a writer sees what it sees at full size,
apart from second merges. The system calls are from `perf stat`, the messages from a temporary counter, and the timers from `strace` and the code.

**The host's processors were never idle, and loopback delivers a message whole.** So the CPU times below leave out most of what a wake-up costs. Nothing here was measured on separate machines.

## What a node did

For each node and second, at `8788ccc4`:

| Messages sent | Writer | Follower | Gateway |
|---|--:|--:|--:|
| Inserts; their replies | 0; 50 | | 25; 0 |
| Pushed parts and confirmations; their replies | 4.4; 0 | 0; 2.2 | |
| Requests for chunks of merge results; the chunks | 0; 4 | 2; 0 | |
| Heartbeats | 0.1 to 1.3 | 0 to 0.7 | 0 |
| Probes of self-repair; their replies | 0.5; 1 | 0.5; 1 | 0.5; 1 |
| Traffic reports; pings of the link window | | | 1; 0.2 |
| Polls of the store; appends | 1; 1.1 | 1; 0 | 1; 0 |
| Caused by the benchmark's status requests | 1.4 | 1.4 | 4 |

The gateway at the full rate of 167,000 lines a second sent 55 inserts and 2 pings. No idle connection sends anything, and the store has no watches. **So hardly a message carried nothing, but many timers did.**

| Timers that fired | Writer | Follower | Gateway | Now |
|---|--:|--:|--:|---|
| Ticks of connections | 8 | 2 to 4 | 8 | Only for an overdue answer |
| The node's tick; the poll's delay of 5 ms | 1; 1 | 1; 1 | 1; 1 | One |
| Disk monitor and delay samples; allocator | 1; 1 to 5 | 1; 1 to 5 | 12; 1 to 5 | On the tick's phase |
| Self-repair; check of the log file | 0.5; 0.3 | 0.5; 0.3 | 0.5 | On the tick's phase |
| Seal; wait for other shards' appends | 1.1; 1.1 | | | Only the seal |
| Pacing of merge results; scrub | 0; 0.5 to 1 | 2; 0.5 to 1 | | Half the pacing |
| Polls of clients; flushes; monitor of calls | | | 20 to 50; up to 22; 10 | Unchanged |

## Result

Both builds ran at the same time. The new one also has the [codec for rows](row-compression.md), which accounts for some of the CPU time of the writer and the gateway.

| Before; after | Writer | Follower | Gateway |
|---|--:|--:|--:|
| Wake-ups of the event loop | 66; 48 | 28; 15 | 99; 92 |
| Wake-ups of workers, mostly for the disk | 29; 26 | 24; 24 | 4; 4 |
| System calls | 410; 352 | 163; 131 | 523; 504 |
| `epoll_wait` | 75; 55 | 30; 17 | 212; 205 |
| `timerfd_settime` | 19; 8 | 11; 6 | 86; 79 |
| `futex` | 25; 20 | 21; 19 | 9; 7 |
| `recv` | 108; 101 | 24; 23 | 85; 85 |
| `send` | 57; 55 | 10; 9 | 68; 66 |
| `fsync` and `fdatasync` | 3.7; 3.6 | 3.7; 3.6 | 0.2; 0.2 |
| CPU time of the event loop, ms | 17.0; 14.9 | 3.6; 3.0 | 34.5; 29.8 |
| CPU time of a follower's file threads, ms | | 2.7; 2.0 | |

A second such pair gave 65; 48 and 27; 15 wake-ups of the writer's and the follower's loop. Four pairs with 3 shards gave a follower's loop 33, 26, 27 and 27 wake-ups before, and 20, 15, 16 and 15 after. Its CPU time fell by 26, 10, 9 and 11%, and that of its file threads by 38, 27, 24 and 25%.

## Changes

The first six were measured together: 26 to 16 wake-ups of a follower's loop, and 52 to 39 of a writer's, with 3 shards. Their own gains are counted from the traces.

| Change | Gain by itself, each second |
|---|---|
| A connection sets its timer for the first tick that has work | 8 wake-ups of a writer, and 2 to 4 of a follower. No heartbeat for a commit of under 187 ms. |
| Periodic checks share the tick's phase, and the poll leaves in the tick's wake-up | 3 to 7 wake-ups |
| A pushed part is one awaited work item, not three | 2.2 wake-ups of the loop, and 1.1 of a worker |
| The kernel timer stays if the loop expects to wake before it | With the first row, half of the `timerfd_settime` calls |
| The read threshold counts the exact bytes that OpenSSL holds, and goes up to 2 MiB | Nothing on loopback. By arithmetic, a part of 1.9 MB wakes a follower twice instead of five times. |
| An insert message is full at 448 KiB instead of 256 | About 5 of a writer's 50 messages. We had expected 20. With few shards, a piece of over 64 KiB has a batch of its own, which had already raised the limit. |
| A node that writes one shard appends at once | 1.1 wake-ups. The median acknowledgement was 13 to 29 ms sooner in the four pairs, with all changes. With 6 shards it was 26 ms sooner and 41 ms later. |
| Merge results travel in chunks of 2 MiB ([undone](bugs/bug-merge-copies-time-out.md)) | Half of the 3 wake-ups for each MiB of a follower, and of the 2 of a writer. An inserted part can wait for 1 MiB more on the link, and the chunks in flight can take 32 MiB instead of 16. |
| A received part is aligned in memory, and written without a copy | A follower's file threads took 1.75 ms instead of 3.38 in one pair. It needs TLS, because the offset travels in the unused checksum field. |
| Polls of the store come in ten slots of the wall clock | See [etcd's CPU](etcd-cpu.md#polls-in-slots). |

### Why failures are detected as soon

A caller still gives up 500 to 625 ms after a call is due. It sleeps through the first two ticks and counts them afterwards, unless it has stalled itself: its timer is a tick late, or a request was written a tick late.
The first version missed the second case when the overdue timer ran before the write, in the same turn, and `AStallBeforeTheRequestIsWrittenIsNotSilence` failed.

With a killed and later a frozen machine, 9 nodes and TLS, the longest acknowledgement took 1.55 s, in one run.

### Why a pushed part is as durable

The answer still follows both the file's and the directory's sync, and the directory is synced after the file was created. One work item runs all steps. A second one, which nobody awaits, starts the directory's sync early.
Each shared step runs once, and whoever comes second waits for its outcome. The simulator finds the planted bugs `skip-push-directory-fsync` and `discard-pushed-files` within three seeds.

## What failed, or was not built

| Option | Verdict |
|---|---|
| Prefetch the destination of each TLS record | 7% of a follower's loop and none of a writer's, in one run, which is within the noise. Dropped. |
| A woken worker wakes the next ones for a busy loop ("Experiment: let a woken worker wake the next ones for a busy loop") | The loop's `futex` calls fell from 4% of its time to 1.4%, but it took 493, 460 and 348 ns a line against 506, 458 and 351 beside it. Dropped. |
| Sync the file and then the directory on one thread | Not built. It saves one more wake-up, and costs a [slow disk](slow-disks.md) a third fsync in a row. |
| Followers poll every two seconds | Not built. The polls renew leases of 4 and 5 s, and show a lost quorum. |

## One gateway

`measure_one_gateway.py` needs about 16 cores, and only four were free. So the gateway took 300,000 lines a second, with its loop forced to count as busy, and **4M lines a second was neither reached nor tried.**

| Share of that loop | |
|---|--:|
| Waking workers | 6% |
| Copies, over half of them for calls to the node itself | 6% |
| `send`; `recv`; `epoll_wait`; `epoll_ctl` | 5; 3; 4; 1% |
| The first TLS record of each request, and other small records | 6% |
| Pieces | 7% |
| Rates of 30,000 services, which do not grow with the load | 4% |

The calls to the node itself are now copied on a worker. The rest is flat, in cache misses. In a backlog, a quarter of the loop's time was the first touch of huge pages.

## What stands in the way

- **A storage node's loop now mostly moves bytes.** Copies take 38% of a follower's loop, in the kernel and around OpenSSL, and decompression took 32% of a writer's before the new codec. If `epoll_wait`'s 22% at full size
  falls with the wake-ups, that saves about a tenth of the loop. Halving it needs fewer bytes, or a TLS record layer without copies.
- **A writer wakes once for each message of each gateway,** and on a real network again for its rest. Only fewer gateways or fewer flushes change that.
- **A worker sleeps about 20 times a second for the disk,** in the three syncs of a part. Saving one needs another format of the log or of parts.
- **One gateway needs a second event loop** to gain 60%. All of the table above is less than half of the loop.
