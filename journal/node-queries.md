# A query of thousands of shards

## Problem

With 2,400 shards on six nodes, ten id lookups a second saturated nine cores and stopped most inserts. Earlier profiles had 100 or 200 shards on a node, and blamed the event loops:
about a quarter each for the gateway's attempt, the replica's coroutines and the freshness probe. [Cheaper waits](wake-ups.md) had saved about a tenth of that.

**That was only half of the cause.** A node keeps at most a quarter of its file limit open as parts, which was 5,000. It is the first choice for 400 shards of up to 48 unmerged parts each.
The count of lookups that earns a part its id filter, and the pointer to that filter, were in the part's open reader. So most parts never got a filter, and each lookup opened them and read a page.

## Options

| Option | Verdict |
|---|---|
| Find the id filter in the node's cache by the part's id, and build it at once for a part of one page | **Chosen.** A lookup opens no part that an earlier one has read. |
| One message for up to 64 shards of a node, which answers only what is cheap and meets no obstacle | **Chosen.** Hedging, failover, waiting and error reports stay in the path of single requests, which takes whatever is left. |
| Coalesce the messages below the existing coroutines | Not built. The transport already joins their writes, and the profile is in about 45 coroutine frames for each shard. |
| One message that also serves expensive scans | Not built. It would need partial replies, and hedging for a part of a message. |
| A read lease instead of the probe | Not built. Every acknowledgement would wait for the lease's holder. |

The shared probe sends the same `SyncLogRequest`s, and has the conditions of `SnapshotSource::probe_log` for a success at the first reply. It never reads the store, follows a distant peer or waits for a part.

## What each change gained

150 shards on three nodes took 1,200 lines and ten lookups a second. The file limit was 2,500, so that the nodes were as short of open parts as with 2,400 shards. Variants in one row ran at the same time, on five shared
cores at a load of 140 to 170.

| Change | Measure | Before | After |
|---|---|--:|--:|
| The id filter outlives its reader | The workers' µs for a shard, two runs | 163, 143 | 49, 55 |
| | The event loops' cores, with inserts | 0.33, 0.38 | 0.30, 0.36 |
| That, and shared messages | The workers' µs for a shard | 213 | 45 |
| | The event loops' cores, with inserts | 0.42 | 0.24 |
| | The median lookup, ms | 143 | 33 |

**A wrong guess:** the first version excluded requests with a lease, as a rare case. Every query with a limit above 1,000 has one, and so did these lookups. The first row is that version, in which no message was shared.

## At full size

The stress script ran 2,400 shards on six nodes and nine cores: three loads without queries, and then 20,000 lines and ten id lookups a second. It passes if no query fails and every acknowledgement takes at most 2.5 s.
The first six runs alternated on one machine, beside another measurement on other cores. The wait is the time for which that machine's processors waited for its host.

| Code | Disturbance | Nodes' cores, without; with lookups | Longest acknowledgement, without; with lookups, s | Median lookup, ms | Failed lookups | Result |
|---|---|--:|--:|--:|--:|---|
| Before (`9cbfdc41`) | A wait of 12 s | 3.1; 7.1 | 1.4; 10.8 | 2,183 | 36 | Failed |
| | 19 s | 3.1; 7.2 | 1.4; 3.7 | 2,494 | 25 | Failed |
| | 3 s | 4.1; 6.6 | 3.0; 12.9 | 3,060 | 27 | Failed |
| After | 316 s | 3.7; 5.0 | 10.8; 10.8 | 639 | 26 | Failed |
| | 347 s | 3.9; 5.5 | 15.1; 13.9 | 4,891 | 93 | Failed |
| | 0.2 s | 2.5; 3.6 | 1.3; 1.2 | 50 | 0 | **Passed** |
| After (`4a511531`) | A load of 94 on shared cores | 3.5; 4.7 | 9.6; 2.6 | 835 | 2 | Failed |
| | A load of 101 | 3.7; 5.2 | 8.8; 13.1 | 4,506 | 72 | Failed |
| After (`35654a47`) | A load of 15, with short builds; the stolen time was not recorded | | 2.6; 7.4 | 1,520 | 4 | Failed |

The five other runs of the new code had already failed before their first lookup. The one that passed also had the quietest host of all, so the two versions were never compared under equal conditions.
In the table's CPU times, ten lookups a second cost 1.2 cores instead of 4.0, where the old code answered only about three quarters of them. That is about 50 µs for a shard.

## What stands in the way

- **A lookup still costs by shard,** though no longer in messages. At 150 shards the workers took 27 µs for one. Of that, 43% asked the parts' filters, and 30% parsed and planned the query again. One filter for a
  shard's unmerged parts and one plan for a message would leave about 10 µs. Neither was built.
- **The inserts alone take 3.7 to 5.4 of the nine cores,** with etcd, because each shard commits a part each second. So this size has little slack on a host that loses CPU time.
- **The main job gains nothing from shared messages,** because its nodes are the first choice for at most seven shards. A lower threshold was not measured.
