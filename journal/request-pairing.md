# Sharing freshness probes between requests

## Problem

With one replica on each node, a shard request cost the storage nodes' event loops 0.6 ms at full size, of which the freshness probe was 0.19 ms. A shard gets 77 requests a
second and a probe takes 3 ms, so requests almost never shared one.

**Method.** 18 nodes with 6 shards and a gateway-only node, with TLS and a round trip of 3.3 ms through `delay_packets`. Each shard got its full-size requests
(`--query-rate 95 --query-mix 16.5,5,5.5,2.5,15,25,4.5,5,3,10,3`) and few lines. Costs are those above the same run's seconds without queries. The measured builds treated a query of 6 shards as one
of 60. Variants ran at the same time, on three cores that builds kept busy, so a wake-up was cheaper than on an idle virtual processor.

Without the delay, `8788ccc4` took 4.4 wake-ups and 19 system calls of storage loops for a request, ingest's included in the latter. The profile was flat: the kernel had a quarter, and no function of ours had 2%.

## Options

| Option | Verdict |
|---|---|
| A read lease | Not built. It needs clocks, and acknowledgements would wait for it. |
| A query of many shards reads their heads from the store | Not built. Such a read passes through etcd's log, as an append does in 36 ms, and only a lease shows that the store was not rolled back. |
| The gateway asks a second replica for its head | Not built. It saves a round trip, but moves a request and a reply from the replica to the gateway, where they cost as much. The gateway would have to judge forks and replica sets. |
| Run cheap scans on the event loop | Not built. Any scan may wait for the disk, and a repeated request already needs no worker. |
| Cache plans on the replicas | Not built. Starting a job took 4% of a storage node's time, and a node sees each id lookup once. |
| A request that is not urgent waits for the shard's next request | Built, and [removed](#why-the-pairs-were-removed). |
| **A scan's result does not wake the loop while the probe is in flight** | **Chosen.** |
| Up to four requests wait together, for up to 60 ms | [Measured](#larger-groups), and removed. |

## Safety

P7 needs a probe that starts after the query began. `RequestPairing` only delays the call of `SnapshotSource::acquire_snapshot`, as a slow network could. That call still waits for a probe that starts after it.
Two calls in one turn of the event loop share a probe, as they always did, because the probe starts in a later callback. So no invariant is new, and a wrong clock can change only the delay.

[Probes are also hedged sooner](query-hedging.md#short-pauses). That changes when the second peer is asked, and not which replies count. A quarter of the simulator's reads ask both peers at once.
Seeds 1 to 500 pass. The planted bug `share-earlier-probe`, in which a read uses a probe that began before it, fails at seed 68, and `skip-freshness-probe` at seed 1. The simulator does not run
`RequestPairing` itself; `request_pairing_test.cpp` does.

## What each change gains

For one request, in three runs of 12 s. All four variants have the [late lease](bugs/bug-expiry-during-read.md).

| Variant | Storage loops, µs | Their wake-ups | Storage nodes, µs | Gateway's loop, µs | Median count; id lookup, ms |
|---|--:|--:|--:|--:|--:|
| Neither | 249, 246, 237 | 3.2, 3.3, 3.2 | 460, 419, 429 | 102, 102, 99 | 9; 10 |
| Deferred results | 248, 229, 242 | 2.7, 2.6, 2.8 | 447, 411, 436 | 105, 100, 105 | 9; 10 |
| Pairs | 195, 184, 189 | 2.4, 2.3, 2.4 | 400, 365, 383 | 96, 91, 92 | 14; 20 |
| Both | 206, 190, 180 | 2.1, 2.2, 2.1 | 414, 361, 360 | 97, 96, 91 | 14; 21 |

**Pairs save 22% of the loops' time, and cost a count 5 ms and a query of all shards 10 ms at the median.** Newest-N never waits. Deferred results save a sixth of the wake-ups, but **no CPU time that
these busy cores show**. They stay because waking an idle virtual processor costs more, which was not measured.

## Larger groups

Three more runs. The last two rows also have the late lease and the changes to the peer connections' ticks, and no variant had huge pages.

| Variant | Storage loops, µs | Their wake-ups | Gateway's loop, µs | Its wake-ups | Median count; id lookup, ms |
|---|--:|--:|--:|--:|--:|
| `8788ccc4` | 298, 231, 274 | 4.5, 4.7, 4.6 | 130, 100, 115 | 1.2, 1.3, 1.2 | 8; 8 |
| **Pairs** | 199, 141, 191 | 2.2, 2.2, 2.3 | 98, 74, 91 | 0.7, 0.7, 0.7 | 10; 16 |
| Groups of up to four | 155, 114, 151 | 1.8, 1.8, 1.8 | 88, 66, 84 | 0.6, 0.6, 0.6 | 26; 37 |

**The aim was half, and pairs reach 66% on the storage loops and 76% on the gateway's.** Groups of four reach 52% and 69%, which by proportion is 0.4 cores more at full size. They were rejected for their effect on other
workloads, which was reasoned and not measured. Shards fill their groups at different times, so a query of all shards waits for three later ones. Four clients that each wait for an answer would then
run one query at a time, and no timeout would reveal it. Pairs cost such clients at most one of their concurrent queries. Three waiting queries of 60 shards would also hold most of a gateway's credits.
The commit "Experiment: let four requests share a probe" has the variant.

## Clients that wait for each answer

No partner arrives for such a client, so it would get 25 answers a second. A shard therefore pairs only from 40 requests a second, and stops once over a quarter of its waits time out. All shards
try again at the same multiple of 5 s on the wall clock. Otherwise a client that queries 60 shards could wait for each of them in turn.

## Why the pairs were removed

An independent tester (a model) ran one client that sent cheap counts one after another. Alone it got 1,113 answers a second. Beside a second client that sent a query every 30 ms, it got 40. Each of its requests waited
for the other client's next one, which came within the 40 ms, so no wait timed out and the pairing was never suspended. The guess above, that pairs cost at most one concurrent query, was wrong by a factor of 25, and any tenant could cause it.

The tester proposed to sample the unpaired rate now and then. That would be a third rule for a deliberate delay, which saves about 0.5 of the main job's 20 cores. So the pairs are gone, and the sections above describe
the commits up to "Remove the pairing of shard requests". The deferred results and the earlier hedges stay.

## What stands in the way

- **The cost follows the messages.** By the table, a probe costs both loops about 125 µs, and the request with its reply as much. Each is two sends and two receives with TLS on cold caches. Nearly every request still has its own probe.
- **A gateway sends and receives once for each shard.** Where each node has one replica, no two requests of a query share a message.
