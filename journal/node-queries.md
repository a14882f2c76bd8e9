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
