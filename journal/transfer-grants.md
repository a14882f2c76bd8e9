# Transfer grants

## Problem

On 30 machines, one service's 3M lines/s saturated the links of its writers, and other services waited up to 43 s. That
breaks P9. Three things combined:

- A writer refused a piece only after it had crossed the link, and 180 gateways sent at once. The link's queue also holds
  other services' pieces, staged parts, heartbeats and store replies.
- A gateway saw no congestion: only a tenth of its pieces were late, and its window's minimum of 8 MiB, times 180, exceeds
  what the cluster carries.
- Refusals were 2 ms apart whatever their size, so clients could upload refused 1 MiB bodies at 500 MB/s to each gateway.

`faults.py run saturated-links` reproduces it on one host, with a token bucket on each of nine machines' links.

## Options

| Option | Verdict |
|---|---|
| A loss- or delay-driven window for each service at each gateway | Not built. A gateway of the floor sees four requests of the storm a second, too few for feedback, and the smallest window of one request each already fills a writer's link. |
| A configured link rate | Not built. The default would be wrong, and nodes share a machine's link. |
| **The writer grants each large transfer**, round-robin between services, in a window that follows the transfer time | Chosen. Only the receiver sees the sum, and a refusal costs no rows on the link. |
| Grants for every message | Not built. A call costs 20 µs, and a busy gateway flushes all shards just before the seal. |
| **Refusals spaced by their size**, at 4 MB/s for each gateway, for at most 8 s | Chosen. An HTTP/1.1 client cannot reuse the connection meanwhile. |
| Not reading a refused sender's next body | Not built. The kernel has already advertised a window that holds the whole body, and closing the connection costs a handshake. |

A piece needs a grant above 256 KiB, or above 2 KiB when it belongs to one service that has 256 KiB unanswered at this
gateway. Mixed batches of ordinary size never ask.

## Measurements

Nine nodes with TLS on six cores, 50,000 lines/s of other services, and a storm of 30 s from 200 open-loop senders that
open further connections without limit. One run each; the two changes were measured together.

| Links, storm, its writers | Code | Others' p99 | Others' maximum | Lines stored | Peak memory |
|---|---|---|---|---|---|
| 500 Mbit/s, 600,000 lines/s, one | Before | 12.2 s | 20.8 s | 11.1M | 390 MiB |
| | After | **1.11 s** | 1.31 s | 17.6M | 164 MiB |
| 200 Mbit/s, 400,000 lines/s, three | Before | 9.2 s | 17.0 s | 10.3M | 200 MiB |
| | After | 1.77 s | 2.49 s | 11.8M | 149 MiB |

The first is the shape of the floor, and is the scenario. In the second, by arithmetic, staging a full part takes about
200 ms on the slow link, and the storm's uploads and retries alone exceed every link towards the end. No server can prevent
that from clients whose concurrency has no limit.
