# The event loop: epoll, and transfers on workers

## Problem

Between machines, system calls and wake-ups cost several times what they do on one host. And one thread did all socket calls and
TLS records, which capped a node at an estimated 0.7M lines/s.

## Replacing Asio's reactor

`strace` showed that Asio called `epoll_ctl` for each wait, set the kernel timer twice for each expiry, and polled again after
each handler. The loop now has a level-triggered epoll set. An interest stays registered until an event finds no waiter, the timer
is set only before sleeping, and workers wake the loop only if it sleeps. Edge triggering was rejected: every reader would have to
know whether it had drained the socket, also on a worker.

With it came three smaller changes, which were not measured apart. A busy server accepts connections every 5 ms and reads at
once. It does not linger after a request that said `Connection: close`. Three periodic checks share a wake-up.

`perf stat` on the nodes for 8 s, old and new at once on a busy Zen 5, one run unless more are given:

| | Asio | epoll |
|---|--:|--:|
| System calls per request of 125 KB, each on a new connection | 30.5 | 17.8 |
| CPU seconds of the nodes in that run | 28.3 | 27.6 |
| System calls per request on persistent connections (separate runs) | 9.7 | 8.8 |
| CPU seconds of the nodes on persistent connections, two runs | 19.2, 16.8 | 18.6, 15.8 |
| An idle TLS node: system calls a second | 62 | 33 |
| Its thread switches a second | 12.5 | 9.8 |
| Its milliseconds of CPU a second | 2.3 | 1.9 |

So calls fell by up to half, and CPU time by only 2 to 6% under load. The calls that went were the cheap ones. An idle node's cost is
its wake-ups, with cold caches; most of the rest are the poll of the store and the disk check. That table was taken 14 s after the start. After
45 s, each of 18 idle nodes used 1.11 ms and 26 calls a second, beside 1.15 ms and 32 for release 0.1.0, which checks no disk.

New connections had cost 1.6 to 1.8 times the CPU, and we blamed the accepts. The cause was [early seals](early-seals.md). After
their fix, a connection for each request cost 11 and 18% more than persistent ones, in two runs side by side that both overloaded
the machine. The target is 15%.

A one-line request over TLS makes 3.0 system calls, of which a `recv` and a `send` are the minimum. At 60,000 a second it costs 92 µs
with all stages and the 60,000 handshakes (Zen 3, 50 s; 105 µs in a run of 25 s). That was not measured between machines, where the
target is 67.

## Transfers on workers

| Option | Verdict |
|---|---|
| An event loop for each core, with `SO_REUSEPORT` | Not built. Credits, budgets and routes are protocol state, so each request would still cross to one thread. |
| Always read on workers | Not built. Two thread switches and a cold cache for each request; see the inline decoding in `ingest-roofline.md`. |
| **Lend a stream to a worker while the loop uses over half a core** | Chosen, for transfers from 32 KiB and processes with four cores or more. |

The worker also takes the checksums of frames and the page faults of new bodies. The latter were a quarter of the loop's time in a
cold start, because writing a string's terminator faulted in a huge page.

`measure_one_gateway.py` on the Zen 3, one run each. The gateway is also the writer of a third of the shards and holds a replica of
all.

| Offered lines/s | vCPUs waited for the host | Acknowledged | p99; maximum | Cores: loop, sockets, decode, seal |
|--:|--:|---|---|---|
| 2M | under 1 s | All | 1.11; 1.23 s | 0.66, 0.80, 0.67, 0.32 |
| 3M | under 1 s | All | 1.98; 5.65 s | 0.68, 1.14, 0.94, 0.38 |
| 2M | 73 s | 1.0 to 2.4M a second | 11.0; 14.3 s | 0.88, 0.77, 0.52, 0.50 |
| 3M | 62 s | 2.4 to 2.6M, then 1.5M | 12.6; 16.1 s | 0.90, 1.16, 0.70, 0.34 |

The loop costs 230 ns a line at 3M, so its roofline is about 4M. Once a backlog forms, goodput falls below that. We did not trace
why; the loop then also copies the rows of offers, and serves refusals and repeated uploads. A first attempt on a shared host never
passed 0.6M, which says nothing about the code: the kernel's autogroups gave the node 1.3 cores.
