# A service's spread follows its traffic

## Problem

With fixed groups, one size must suit the busiest service and the quietest. At 600 shards a query for the smallest service asked 24
shards, while a storm of 3M lines/s on 60 shards was held to the links of six writers.

## Design

Gateways sample one row in 32 KiB, which costs a subtraction per row, and report to one node. That node doubles a service's group by an
ordinary [routing change](adding-shards.md). The 30 s average decides whether, and the 2 s rate decides how far: with the average
alone, a burst would take a step for each doubling, each with an hour of key lookups. A group never narrows, because queries must ask
its shards until the lines expire.

## Measurements

**Real processes.** 60 shards on 6 nodes, the incident mix at an eighth of the target load (250,000 lines and 62 queries a second, 500
agents, 60 s, `--spread-threshold 250kB`). The three designs ran at the same time, three times, on a 32-vCPU host with a load average of 100
to 160, so only CPU time means anything. No answer was wrong, and no query failed.

| Design | Lines per CPU-second | Widened services | Fullest shard over the mean |
|---|---|---|---|
| Fixed groups of 6 | 98,700; 88,300; 108,500 | 0 | 1.7 |
| Groups of 2, widening | 104,800; 92,200; 113,000 | 3 | 1.6 to 2.2 |
| Groups of 1, widening | 103,000; 93,200; 115,000 | 8 or 9 | 1.8 to 2.1 |

**Load simulation**, one seed each, `--scale 8`. Goodput is in multiples of the ordinary 2M lines/s, of which the storm offers 1.5.

| Scenario | Design | Storm's goodput | Others' longest acknowledgement | Calls a second |
|---|---|---|---|---|
| `storm` | Fixed groups of 6 | 0.98 | 1.70 s | 4,600 |
| | Groups of 6, widening | 1.35 | 1.65 s | 5,200 |
| | Groups of 2, widening | 1.24 | 1.65 s | 6,200 |
| `burst-and-storm --gateways 30` | Fixed groups of 6 | 0.69 | 2.37 s | 7,500 |
| | Groups of 6, widening | 1.39 | 2.26 s | 9,200 |
| | Groups of 2, widening | 1.27 | **3.06 s** | 11,600 |

At 600 shards on 400 nodes (`steady --gateways 100 --agents 40000 --batch-factor 10 --queries 1000 --scale 10`), groups of 24 took 58.8
cores and 27,600 calls a second, and groups of 6 took 61.3 and 56,600. Both missed the latency limits at that scale factor, with a longest
acknowledgement of 2.06 and 3.20 s. Groups of 2 did not finish in seven minutes.

## Choice

Widening is on: it doubles a storm's goodput, and the others wait no longer. The shared groups keep their size. We expected groups of 2 to win
clearly, but they gained 4 to 6% with queries, missed the limit in a burst, and by arithmetic nearly triple the key index, since a mixed batch
makes a piece for each group. So a query for a quiet service still asks 6 shards at 60 and 24 at 600, unless the operator sets
`--shards-per-group`, which `add-shards` can now change on a running cluster.

A wrong guess: we blamed widening for a failure of `slow-store`, and made it wait while the store is slow. The failure was the same without
widening. The rule stays, because a change holds up the service's batches for several appends.
