# The phases of the seals

## Problem

A batch is acknowledged when the last of its 30 shards has committed. Each node sealed at one of twenty phases, so every batch waited for nearly a whole interval: 1,065 ms at the median at full size.
With one common phase it waits for half an interval on average. That had only been tried on one host, where 60 seals share the cores and newest-N's p99 doubled.

The phases of a compromise must be adjacent. If the first and the last are W apart, the median is half an interval plus W plus the commit, so two phases that are half an interval apart gain almost nothing.

## On separate machines

A quarter of the main job: 15 shards on 45 nodes and 15 machines of 3 vCPUs, 3 gateways of 4 vCPUs, 3 coordinators and 3 generators, with TLS and three sites. Each run had a new cluster and 500,000 `incident` lines a second for 50 s, with
each shard's full-size queries from second 10 on. The figures are from second 15 on. The build was `8788ccc4` with the commit "Experiment: select the seal phases and early flushes from the environment". The variants alternated.

| Phases, 45 ms apart | Acknowledgement p50, ms | p99 | Newest-N p99 | Cores that other tenants took from the gateways |
|---|---|---|---|---|
| Twenty, over the whole interval | 958, 983, 967 | 1,130, 1,311, 1,130 | 51, 156, 68 | 0.7, 3.1, 1.4 |
| One | 713, 721, 713 | 1,327, 1,196, 1,163 | 135, 59, 64 | 1.8, 0.8, 0.4 |
| One, with a flush every 225 ms | 664, 737 | 1,147, 1,229 | 57, 150 | 0.3, 2.4 |
| Two | 680, 778, 729 | 1,130, 1,311, 1,196 | 47, 99, 67 | 0.1, 1.1, 1.2 |
| **Four** | 721, 795, 754 | 1,180, 1,245, 1,196 | 160, 78, 59 | 0.6, 0.7, 0.3 |

No run lost a line or gave a wrong answer. The variants' CPU time overlapped. The flushes every 225 ms took a fifth more messages. In the first run with four phases, a generator was up to 325 ms late.

**Adjacent phases shorten the median by about a quarter, and lengthen the p99 by about 50 ms in the quieter runs.** Newest-N's tail follows the stolen time, and not the variant.

With one phase, the latencies were spread evenly from 250 ms up, where we had expected 130. We guessed that the last flush missed the seal, because a gateway then sends to all writers at once. So eight more runs of 40 s moved the early flush closer,
or gave the last one 40 ms instead of 22. They had larger messages and no delay before the append, and the machines were busier.

| Variant | p50 | p99 |
|---|---|---|
| One phase, the early flush 45 ms later | 795, 704 | 1,376, 1,180 |
| One phase, a lead of 40 ms | 704, 696 | 1,163, 1,229 |
| Both | 729, 803 | 1,196, 1,393 |
| Two phases, the early flush 45 ms later | 770, about 720 | 1,278, about 1,210 |

**The guess was mostly wrong.** A commit takes 80 ms on average, but a batch waits for the slowest of 15, and that is what the stolen time lengthens.

In five of these and the [runs on huge pages](allocator.md#huge-pages-on-separate-machines-and-on-one-host), the audit reported missing lines. Each report came after our script had erased the cluster and bootstrapped the next one, because the audit
had outlasted its slot. Those runs, and two whose reports were never written, have no valid audit.

## On one host

9 nodes, 60 shards, 2M lines and 500 queries a second for 35 s on 32 vCPUs, without huge pages or faults, three times.

| Phases | Acknowledgement p50 | p99 | Newest-N p99 | Thousand lines per CPU-second |
|---|---|---|---|---|
| Twenty | 962, 962, 963 | 1,141, 1,094, 1,112 | 90, 70, 52 | 182, 183, 189 |
| One, with a lead of 40 ms | 690, 686, 684 | 1,149, 1,229, 1,133 | 97, 85, 85 | 175, 176, 177 |
| **Four** | 716, 732, 732 | 1,231, 1,147, 1,292 | 69, 70, 169 | 182, 172, 172 |

The vCPUs waited longer for the host in the runs of the last two rows: 5, 16 and 14 s against 9, 5 and 1. If that is not the cause, adjacent phases cost 4% of the CPU time there.

## In the load simulator

With one or two phases, `bad-machines` missed its p99 (1.52 to 1.59 s, with 200 busy threads on a writer) and `slow-store` its goodput (0.86 against 0.9). With one phase, `slow-network` also refused inserts and took up to 7 s.
Four phases passed all three. Both misses depend on where the fault or the phase's end falls in the interval, since acknowledgements now come in waves, so the pass is partly luck.
Both then failed in the final build. That led to [a fix of rerouted batches](bugs/bug-routing-change-resends-whole-batches.md) and [another measure of goodput](replaced-tests.md#the-load-simulators-goodput-for-release-050).

## Decision

Four adjacent phases. They keep most of the gain, and quarter the bursts that one phase would send through a gateway's link, onto a shared host's cores, and into the store, which would get 600 appends at once at the design target.
A gateway's early flushes for the writers of one phase take turns too. **The target of 0.7 s is missed by 20 to 95 ms at a quarter of the size,** before the 15 ms that a node with one shard no longer waits to share its append.

A gateway predicts each writer's seal, and a wrong phase costs up to an interval. So a cluster keeps the twenty phases until it has format version 5.

Not built: a writer that waits for each gateway's last flush, which could save at most the lead; and a shorter interval, which buys 50 ms for an eighth more parts.
