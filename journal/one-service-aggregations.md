# Aggregations of one service on a full hour

## Problem

Percentiles, counts by a label and a customer's lines took 2.3 of the 14.7 cores for queries at full size. The aim was half of that, and **it was missed**: only percentiles became cheaper.

## Method

`measure_shard_mix.py` had hidden these costs: it had four merged parts, found every id, and ran on tmpfs. It now restores a backup of 20 merged parts from hard links, and sets the generator's clock to the end of their hour.
With the whole mix, a request of `8788ccc4` took 1.78 ms on the workers, against 2.1 ms on 180 nodes. The figures below are single runs on a shared EPYC VM, with old and new at the same time.

## Where the time goes

Temporary timers gave these shares, and the µs for one step. Most requests that cost much are the first for their service, or follow the previous one by many parts.

| Step | Errors by host | Statuses by route | Percentile |
|---|--:|--:|--:|
| A granule of an unmerged part's ordinary rows | 24%; 51 | 34%; 121 | 25%; 137 |
| A granule of a merged part's ordinary rows | 16%; 72 | 16%; 103 | 26%; 120 |
| A granule of a merged part's late rows | 33%; 76 | 29%; 124 | 26%; 170 |
| A rollup | 16%; 50 | 3%; 119 | 10%; 102 |

A small service has one granule in each time segment of each part, and needs a few dozen of its thousands of rows. Within a granule the profile is flat: `pread` has 5 to 13%, and prefix codes 10 to 20%.

## Distributions

Late rows and each refresh add a few values to the distribution of every minute, and each addition decoded, merged and encoded all its values. That was 28% of a percentile's samples. Now the few values are inserted into the encoded bytes, and the
encoder takes no branch on the form of a value. Together they took that share to 14%, and a request from 5.7 to 4.1 ms. The encoder alone takes about 7 ns a value instead of 9.

## What failed

| Attempt | Result |
|---|---|
| Decode a distribution without branches | 7 ns a value instead of 4 to 6. Each value then waits for the previous one's length. |
| Keep the decoded columns of late rows of small merged parts | 3.07 ms a request against 2.61. Their budget is shared with the cells of rollups, and has no eviction; a larger one was not tried. |

## What stands in the way

All seven kinds of aggregation and field filter together took 33 ms a second against 37, which is within the noise. The cost is the number of granules that a request decodes, about 60 for a first run, and no step of that has over a fifth.
Decoded rollups in memory would answer small services without granules, but an hour of them takes about 80 MB by estimate. Late rows in granules of fewer rows would cut a third of the cost, for more bytes and index entries. Neither was built.
On the gateway, decoding the distributions is 80% of a percentile's time.
