# Waking fewer threads

## Problem

In a profile of the main job, futex waits and signals, the event loop's `eventfd` and `epoll_wait` took 7% of all CPU time, and waking the receiver is also part of each send.
A query of all shards reaches a node as a burst of requests. The pool woke one thread for each, although most take less than a millisecond, and each result woke the event loop and caused a send of its own.

## Options

The variants ran side by side, at the same time, on one busy host: 4 nodes, 24 shards, TLS, 240,000 `incident` lines and 300 queries a second for 40 s. Two copies of one binary differed by up to 3%.

| Variant | Server CPU, s, against the unchanged code beside it | Median newest-N, ms | Verdict |
|---|---|--:|---|
| The program's text on huge pages | 83.8 against 84.6 | 4.7 against 4.7 | Dropped: within the noise, for a remapping of running code. |
| The event loop polls at most once a millisecond while it has events | 81.0 against 84.6 | 6.3 against 4.7 | See the last row. |
| One query thread for eight items, without a timer | 78.7 against 84.6 | 5.5 against 4.7 | It showed the gain, but a cheap item could wait for a long one without limit. |
| A query's item waits 1 ms for a thread that is awake | 82.7 against 85.9 | 5.7 against 5.6 | |
| 2 ms | 82.6 against 88.4 | 5.4 against 5.3 | **Chosen.** |
| 3 ms | 80.9 against 85.9 | 6.4 against 5.6 | |
| 2 ms for every priority | 84.8 against 85.9; 81.9 against 88.4 | 6.6; 5.2 | Dropped: no further gain, and newest-N's p99 rose from about 50 ms to 136 and 249 ms. The cause was not traced. |
| That, and the polling of the second row | 79.2 against 85.9; 82.5 against 88.4 | 6.8; 6.5 | Dropped: at most 2% more, and it would slow a client that sends cheap queries one after another. |

In the chosen design the number of awake threads doubles every 2 ms while items wait, so a long query reaches 32 threads in 10 ms. A thread that has another item does not wake the event loop for its result
if the loop will wake within 2 ms anyway.

The gain needs several shards on a node. With one replica on each node there are no bursts, and nothing changes.

The commit "Experiment: delay the wake-ups of workers and of the event loop" has the variants, except the huge pages.

## Cheaper waits

With 200 shards a node, a shard request of an id lookup took 280 µs, nearly all of it in cache misses and in the allocator. One wait for a `TaskGroup` allocated three coroutine frames, a deque, a vector and a list node.
Now a `Signal` is awaited without a frame, a scope lists its tasks intrusively, a group's task has one wrapper instead of two, and a message is encoded into a reserved string.

600 shards on 6 nodes took ten id lookups a second, with the three variants side by side, three times. The figures are milliseconds of CPU time for a lookup, above an assumed 0.65 cores for the inserts.

| Before | With the cheaper waits | And with larger thread caches in jemalloc |
|---|---|---|
| 72, 70, 78 | 63, 66, 78 | 57, 67, 66 |

In the main job's mix, neither gain was larger than the noise of 3%.
