# The event loop and the peer transport

Since this entry, Asio was [replaced](event-loop.md), TLS records are [batched](tls-records.md) instead of corked, and peer connections
are no longer polled.

## Problem

At the floor load, gateways forward about 40,000 pieces of 8 KB a second, and each waits up to a second for its reply.
The goal for the whole cluster is two cores, or 50 µs per piece for everything. A frozen node must be noticed in about
half a second, and 600 idle nodes must cost nothing.

## Method

`peer_network_benchmark` runs each node as a thread with its own event loop, on loopback. Every node sends bursts of ten
pieces to random writers (at most 60), which answer once a second. The figure is the process's CPU time per call: both
sides, kernel included, with the server's allocator settings in `MALLOC_CONF`. Variants ran in rotation, three times, on
a shared 32-vCPU AMD EPYC virtual machine with other builds running. Calls to the own node skip sockets, which is a third
of them with 3 nodes. 180 nodes did not fit in one process's limit of 20,000 descriptors, so the large case is 90.

| µs of CPU per call | 3 nodes | 90 nodes |
|---|---|---|
| One write per connection and loop turn | 20.1, 25.2, 19.0 | 102, 115, 95 |
| `--max-delay-ms 9`: delayed writes only | 15.0, 19.8, 15.0 | 106 (one run; 104 without, beside it) |
| `--max-delay-ms 20`: delayed writes and polled reads | 14.8, 17.2, 14.1 | 62, 66, 66 |
| `--max-delay-ms 100` | 16.4, 17.6, 15.9 | 56, 56, 61 |
| 20 ms, heartbeats off (`--unresponsive-timeout-ms 100000`) | | 52, 51, 56 |
| 20 ms, with TLS | 22.9, 23.9, 23.7 | |

## What we expected, and what we found

We expected copies, checksums and system calls to dominate. In the first profile (3 nodes) the checksum was 1.5% and the
three copies together 4.5%. The two largest symbols, 26% with 3 nodes and 32% with 150, were `finish_task_switch` and
`_raw_spin_unlock_irqrestore`, which we read as the cost of sleeping and being woken in a virtual machine.

**Delaying writes** gains a fifth to a quarter with 3 nodes, where one write then carries dozens of pieces. With 90 nodes
it gains nothing: a connection carries seven pieces a second, so there is nothing to combine.

**Polling reads** removes the wake-ups instead: 35 to 43% with 90 nodes. Delay-tolerant calls get their own connection,
whose sockets are in a second epoll set that a 20 ms timer polls (`BatchPoller`). Flush, poll and heartbeat timers are
aligned to multiples of their period, so that they share wake-ups; the alignment was not measured by itself. The price
is up to 20 ms each way, on calls that wait a second anyway. With 3 nodes it adds little to delayed writes.

We considered making the whole loop sleep for a millisecond between polls, and did not build it: it would delay every hop
of every query.

**What remains** with 90 nodes is 63% kernel (half of it `sendmsg`, with loopback delivery), and no single symbol of
ours is above 2%. That is 2.5 cores, more than the whole goal. Only fewer messages would change it: fewer pieces per
batch, or fewer nodes with more shards each.

## Heartbeats

Because a piece waits a second, nearly every gateway-to-writer connection has an unanswered call at all times, so
"heartbeats only during calls" still means all of them. They are therefore one-way (the callee sends them unasked, which
halves the packets of a ping and its answer), and only follow 250 ms without other output. They still cost about 11 µs
per call, or 0.45 cores, with 90 nodes. Doubling `unresponsive_timeout` would halve their rate, and add half a second to
a failover.

The caller counts silent ticks, not elapsed time, so its own stall cannot fail a peer. The callee also sends heartbeats
while a frame is partly received, so a slow upload is not silence. The caller's own write progress is not evidence,
because a frozen process's kernel keeps accepting bytes.

## HTTP

`http_server_benchmark` reports the server thread alone. A connection whose last POST took 200 ms or more is polled in
the same way. With `--reply-interval-ms 100` no connection qualifies, which gives the comparison (and also makes the
bursts of responses smaller).

| µs of CPU per request | Woken on arrival | Polled |
|---|---|---|
| 5,000 requests/s of 12 KB | 54, 51, 50 | 30, 34, 29 |
| 4,000 requests/s of 125 KB (500 MB/s) | 59, 66, 74 | 55, 51, 60 |
| The same with TLS | | 244, 258, 192 |

A fifth of inserts are answered within 200 ms by chance, which returns their connections to the reactor. Keeping a
connection polled until two quick answers in a row gained nothing (28, 31, 32 µs in the first row), and was dropped.

An idle connection takes 2.1 KB of user memory for the client and the server together, and 43 KB with TLS.

## The cost of a request

With one sender per service, a request has 66 lines on average, and its 99 µs on the event loop (profiler attached) were
over half of the cluster's CPU. No function had more than 2 µs. These were measured with `measure_ingest.py` on 12 shards
and 3 nodes, all variants at once on the same eight Zen 5 cores without AVX-512. Figures are milliseconds of the nodes' CPU
per second. Each row adds to the one above it.

| `direct`, two rounds, oversubscribed | Nodes | Event loop, user time | |
|---|---|---|---|
| Before | 788, 810 | 280, 289 | |
| Poll every shipper that does not wait for its responses | 767, 798 | 258, 279 | 2% |
| Free the parser and the headers before the wait; cache the route and the host check; format directly | 714, 750 | 234, 238 | 6% |
| Prefetch a coroutine's frame before resuming it | 718, 745 | 227, 224 | 3 to 6% of that user time; not visible in the total |
| Prefetch one frame further up instead (later, three rounds) | 701, 713, 701 to 699, 710, 695 | 254, 260, 253 to 246, 250, 247 | 3% of that user time |

The first explains the failed attempt above: a sender whose period equals the part interval is answered quickly every
time, so no count of quick answers keeps it polled. Now the handler says whether the sender was waiting.

| Poll period of a gateway with 32 requests in progress | 20 ms | 50 ms, 12 ms before each flush |
|---|---|---|
| `direct`: nodes | 702, 710, 728 | 674, 699, 689 |
| `direct`: acknowledgement p99, ms | 1,102, 1,104, 1,102 | 1,100, 1,104, 1,100 |
| `nested`: nodes | 837, 814 | 839, 817 |

That gains 2 to 5% with many small requests, and nothing with few large ones. Without the alignment to the flushes, the
same period added about 50 ms to the latency (one run). A query that follows an insert on the same connection can wait for
that period. A body that is incomplete at its first read now returns to the reactor whatever its size, because it may
be waiting for the receive window.

The longer period had a price that the CPU figures hid. One poll now decodes 50 ms of requests in a burst, and with queries
the newest-N p99 went from 27 and 52 ms to 38 and 58. A poll now yields to the other sockets every 200 µs. With 222,000
lines/s per node and 100 queries/s, two clusters at once on eight cores:

| | One burst | Slices of 200 µs |
|---|---|---|
| Newest-N p99, ms | 92, 57, 39 | 60, 47, 30 |
| Server CPU, s | 27.0, 26.6, 22.8 | 26.4, 26.9, 23.4 |

Three consecutive pairs before that told nothing: the same binary gave a p99 of 13 to 121 ms, as the host's load changed.

## Structure

- **Readiness, not completion.** Coroutines are cancelled by destruction, so an Asio operation must not hold a pointer
  into one. Asio only waits; reads and writes are synchronous. Each wait costs an `epoll_ctl` (1 to 2% of the profile).
- **OpenSSL on the descriptor.** Asio's TLS stream allocates four 17 KB buffers per connection: 4 GB for 60,000.
- **Payloads are copied out of one shared read buffer.** Slices would save a copy that was 1.6% of the profile, but a
  retained message would pin its neighbours, and every connection would need a buffer. The rest of a payload is read
  straight into its allocation when 32 KiB or more are missing.
- **Timers are in a B-tree,** under one kernel timer that only moves earlier, so a timeout that is cancelled in time
  usually makes no system call.

## Fewer and larger calls

A busy gateway first sent each shard's pieces in one call every 50 ms. The next three changes were measured in the whole
cluster, each beside its predecessor: 60 shards, 2M lines/s for 15 s, three clusters at once on a 32-vCPU Zen 3 that
was oversubscribed in the first two rounds. Figures are thousands of lines per CPU-second.

| Change | Before | After | |
|---|---|---|---|
| Five flushes per interval, ever closer towards the seal, instead of twenty | 406, 437, 568 | 422, 425, 574 | No measurable gain |
| Gathering writes instead of a copy into the message | 422, 425, 574 | 421, 426, 575 | None |
| One allocation for all pieces of a batch | 445, 453, 523 | 448, 467, 529 | 1 to 3% |

We expected 5% from the first two. They did halve the allocator's time together with the third (94 to 46 ns per line),
but the 27 ns of the copy moved to the checksum (14 to 42 ns): the cost was never the copy, it was the first read of rows
that had left the cache, and holding them longer makes them colder. Prefetching each segment took about a third off that
checksum in one profile. Both changes stay because they cut calls and allocations, which grow with the number of gateways.

With TLS, corking the socket around several records and a 64 KiB read buffer together gave 301,000 to 346,000 lines per
CPU-second (one run, side by side, 18 shards).
