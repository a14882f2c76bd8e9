# Usage of tenants

## Problem

Nothing counted what a tenant had sent. `bytes_over_time` counts only messages, and gave 1.8 MB for a service that had sent 38.5 MB. A figure for chargeback must survive restarts and failovers, and count
a retried batch once.

The entries, the shares and the cache have since changed; see [tenants' names](bugs/bug-entries-repeat-tenant-names.md), [shares](bugs/bug-received-bytes-depend-on-routing.md) and [the cache](bugs/bug-usage-cache-grows-with-parts.md).

## Received bytes

Only the last option was built.

| Option | Verdict |
|---|---|
| Counters at the gateways | A gateway that dies after the commit loses its count, and the retry is a duplicate, which counts nothing. They would also need storage of their own. |
| A section in each part | Exact and out of the store, but a format change, and the totals would fall with expiry unless `DropRange` carried them. |
| **In the `CreatePart` entry, summed in the shard's state** | The writer has already removed duplicates, and the log is replicated, checkpointed and backed up. |

The gateway divides a request's size among its pieces by their lines, and carries the remainders, so the shares sum exactly. By lines rather than by encoded bytes, because those stay the same when a routing change splits
the pieces again. The writer takes a piece's tenant from its first row, on the worker that builds the part. Nothing is done for each row.

Received bytes by service were left out. Exact figures would take a hash lookup for each service of each piece, which for senders of many services is one a row, and a log entry that grows with the services. A sample would be
plainly wrong for a small tenant. Services are listed by their stored lines and bytes instead.

## Stored bytes

They come from the parts' indexes on request, so they follow expiry, deletion and tiering without any bookkeeping. Each replica caches a summary for each part that it has been asked about. Shares in the log's
description of each part would have multiplied the state by the number of tenants.

Only the replicas of shard 0 export the metrics. Sums of each node's own shards would jump at each failover, which `increase` takes for a reset. Cluster totals on every node would take nodes times shards requests.

## Cost

These are shares of the samples of `perf record -g` over three nodes with 6 shards, on 4 cores of a shared host, for 60 s. There was one tenant, with 30,000 services and a quota, and every node was scraped every 5 s. Each row is one run.

| Load | `count_received` | `make_outgoing_batch`, with its other work | Quota | Reading indexes for the metrics |
|---|--:|--:|--:|--:|
| 150,000 lines/s from 1,000 agents, stored figures every 30 s | 0.17% | 0.02% | 0.14% | **2.84%** |
| The same, stored figures every 10 minutes | 0.11% | 0.07% | 0.10% | none in the run |
| 10,000 one-line requests a second, stored figures every 30 s | 0.02% | 0.17% | 0.4% | 0.43% |

The target for counting was 0.5%. The first version of the metrics missed it, because nearly every inserted part lived long enough for its index to be read. At 10 minutes, the cost should be about a twentieth, plus the merged
parts; that was not measured. The store's cost for the larger entries, about 15 bytes and the name for each tenant of a block, was not measured either.
