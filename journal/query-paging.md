# Merging pages from shards

## Problem

A page must never skip or repeat a line, although many lines share a timestamp, parts merge between pages, and the next
page may come from another replica. And `limit` times the shard count must not be what a page costs.

## The order

(timestamp, shard, block, service, ordinal among equal rows). A row's offset in its part would be simpler, but merges
change it. Rows that are equal in the first four fields belong to one block, so they are all present or all gone, and
the part format keeps their input order. The cursor therefore only needs to count them.

At first it counted only the matching ones, so each page found all earlier ones again, and visited every granule of the
timestamp. Exporting 5.5M lines of one timestamp took 187 CPU-seconds and then failed. Two changes made it linear:

- From the 256th equal line on, a key also holds its number among *all* equal rows, which no merge changes either. A
  binary search over the granules turns it into a location. The ordinal stays, because nodes of 0.1 and their cursors use it.
- Candidates are ordered by their best (timestamp, block, location), not by timestamp alone. The index has no blocks,
  but the granules of one service and one timestamp are in block order, so those before the cursor are skipped by
  bisection. Block bounds in the index would have needed a format change, and would not have helped version 1 parts.

A merged part in which thousands of small services all share one timestamp still has every granule's timestamps and
blocks decoded for each page.

Tail uses the same scan, restricted to a range of blocks. Following timestamps would lose late lines, and a position
alone cannot resume inside a block that is larger than a page.

## How much to ask of each shard

In the main job's mix, a service's newest 100 lines lie on six shards, in one-second parts that each hold a line or two
of it, and each such line costs the decoding of a granule.

| Option | Result |
|---|---|
| Every shard returns a whole page | 8.2 ms of query-thread CPU for each query of the mix. Five sixths of the rendered lines are discarded. |
| Keys first, then render only the winners | Not built. It saves the rendering but not the search, and adds a round trip to every query. |
| A hard share for each shard, with refills | Used for large pages (1.25 times the even share). For small ones it would take a second round whenever one batch holds the whole page, as it does for a busy service. |
| **A soft share** | **5.8 ms.** A shard stops opening granules once it knows its first `mean + 2 sqrt(mean)` lines, but returns all that the granules it did open settle. |

Measured with `wintrail-bench` on 12 shards at 400,000 lines/s of 6,000 services and 100 queries/s, which gives each shard
the main job's load; one run each, 20 s into the run. The second binary also skipped the block column of one-block parts,
and had the larger index cache.

A refill reads only the blocks of the shard's first reply, so the reported position is exact even if another replica
answers it.

## Streaming the answer

80 clients that each read 100,000 lines of 1 KB slowly held 8.4 GB, because the finished body was charged to nothing. A line of
50 MB of NUL bytes could not be read at all: escaping made it 300 MB, past the query's memory and the peer frame.

Charging the body would have bounded the memory by refusing 70 of those 80 clients. Instead the merge of the shards' lines
now ends a page at about 4 MiB, and the response pulls the next page as the socket drains. Each request carries a byte budget.
A shard whose next line does not fit returns only its key, and only the shard that blocks the merge may exceed the budget, so
60 shards with huge lines send one at a time. Control characters travel unescaped, and are escaped a chunk at a time.

The cost: a shard that becomes unavailable after the first page resets the connection, where it used to give a 503.
