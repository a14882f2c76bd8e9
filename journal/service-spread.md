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

## Groups of 2, placed by load

Separate machines [reversed that choice](main-job.md#groups-of-2), and groups of 2 are now the default. Doubling in place then balances badly,
because wide groups overlap at random. The table is calculated by running the policy to its end on exact Zipf rates of 30,000 services, for 20
sets of names. "Shards per query" weights each service by its traffic, and counts the shards that it left.

| Policy (overloaded, target, smallest service; in mean loads) | 60 shards: fullest (worst set), shards per query, own groups | 600 shards |
|---|---|---|
| Doubling, groups of 6 and 24 | 1.51 (1.77), 6.6, 1 | 1.70 (1.99), 44.0, 4 |
| Doubling, groups of 2 | 1.83 (2.29), 3.7, 5 | 2.49 (2.99), 21.5, 55 |
| By load: 1.6, 1.5, 0.3 | 1.62 (1.82), 2.7, 4 | 1.89 (2.07), 10.3, 38 |
| By load: 1.4, 1.25, 0.25 | 1.43 (1.67), 3.2, 5 | 1.61 (1.91), 13.5, 47 |
| **By load: 1.3, 1.15, 0.2** | 1.33 (1.48), 3.5, 6 | 1.49 (1.62), 15.5, 57 |

The chosen one beats doubling in both balance and fan-out. A perfect balance is out of reach: a group is consecutive, so a wide one includes
the shared groups that happen to be full, and evening those out needs an own group, and so a piece in each batch, for ever smaller services.

- **A storm got too few shards at first**: 18 of 60, and a goodput of 0.94 in `storm`, against 1.14 with doubling. Its 2 s rate was still rising, and
  was limited by its two shards. Tripling the rate of a surge, and sampling before the acknowledgement, gave 1.33; they were not measured apart.
- **A cold start** looks like a surge of every service, so the policy compares shares. At 600 shards the busiest 32 move in the first change.
- **Key lookups** would cost each batch 57 calls for an hour. A Bloom filter of the keys before the fence replaces them where those are few, which
  covers a new cluster. With the new policy it lowered the calls of `storm`'s last phase from 2,975 to 2,284 a second. An hour's keys would need 11 MB for
  each shard and gateway, so an old cluster still looks them up. Comparing a batch's timestamps with the latest before the fence was rejected: one
  wrong clock defeats it. Letting the new shard ask once for each seal would remove the cost everywhere, and was not built.
- **Announcing a change** sent the whole map to each node. In `steady --scale 25 --machines 200 --nodes 400 --shards 600 --gateways 100 --agents 40000
  --queries 0`, sending only the change lowered the longest acknowledgement from 3.31 to 1.82 s. Fixed groups of 24 had 2.48 s. One seed each, and other
  changes landed in between.

## Narrowing, and skipping former groups

Narrowing is useless while queries ask every former group, so shards report [horizons](../docs/internals/routing.md#former-groups). Gateways learn them from
replies. A routing change that retires a group would need every shard's consent, and could not depend on a query's range.

A period of an hour would narrow and widen each busy service daily, and the map keeps every change. So it is 25 hours. A narrowed service keeps a
group of its own: returning to the shared one needs a new key mask for that whole group, or a retry would take an old piece for the new one.

## A routing change that only a given-up machine remembers

The independent check lost a change on two of three disks and in the store, gave up the third machine, and let it return. Maps ranked by routing
version, and fences were compared by number, so three things failed:

| Failure | Remedy |
|---|---|
| The machine's map outranked the store's, its replicas fenced, and queries failed until a second `restore-log` | A completed restore raises `restore_count`, which ranks first. The epoch could not: a restore that is refused raises it too. A restarted node reads the store before it uses its saved routing for a fence or a batch. |
| Another change had taken the version, so the machine's blocks were appended, and a retry stored them again | A block is quarantined if it follows a fence that only its branch has. |
| The shards that a widening added had no fence, so its lines were appended where no query of the service asks | They are fenced too. |

Checking each recovered row against the present routing was rejected, because both histories may have widened the same service onto the same shard with
other keys. A kept log that has the fence of a lost change has [its own fix](bugs/bug-fence-without-routing-change.md).
