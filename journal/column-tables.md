# Column tables

## Problem

A filter or grouping on an ordinary field cost 2 to 20 times ClickHouse's CPU. Version 1 transposed the distinct records of
a merged granule by key, but did not store which records have a key. So reading one key decoded every shape, and expanded
every record into rows: 390 ns a line on nested events, of which 4% read the column itself.

Merged granules now hold a column table. Each column lists its entries, and a directory finds a key by binary search.

## Method

`part_benchmark --fan-in 60 --scans 5 --column KEY=VALUE` on 60,000 to 816,000 generated lines of 3,000 services. Both builds
shared one processor of a Zen 5 VM at a load average of 100, as in [part-encoding.md](part-encoding.md), three times. Times
are nanoseconds a line, and the absolute ones are up to twice those of a quiet machine.

## Recurring records against an entry for each row

An entry is a distinct record (1010167). In the alternative (2f4a283) it is a row, as in a conventional column store. That
needs no row-to-record indexes, and a filter's result needs no expanding.

| Input | Entry | Merged B | Merge | Match `host` | Match a second key | Read one row of each granule |
|---|---|---|---|---|---|---|
| `container` | Record | 22.53 | 449, 452, 505 | 1.5, 1.7, 1.9 | zone: 0.8, 0.9, 0.9 | 52, 54, 68 |
| | Row | 24.66 | 572, 572, 670 | 3.9, 4.0, 4.0 | 5.6, 5.6, 6.0 | 99, 99, 101 |
| `standard` | Record | 21.56 | 339, 341, 409 | 1.5, 1.9, 2.4 | | 46, 56, 69 |
| | Row | 21.80 | 372, 373, 431 | 3.7, 4.0, 5.8 | | 56, 62, 86 |
| `incident` | Record | 38.00 | 888, 1,317, 1,353 | 4.9, 6.8, 7.8 | | 166, 293, 298 |
| | Row | 40.09 | 943, 1,426, 1,452 | 6.5, 9.9, 10.2 | | 202, 352, 357 |
| `request` | Record | 29.94 | 620, 782, 806 | | status: 2.7, 2.8, 2.8 | 84, 85, 90 |
| | Row | 29.94 | 660, 774, 808 | | 2.8, 2.8, 2.8 | 83, 88, 89 |
| `nested` | Record | 248.84 | 8,396, 8,640, 8,980 | | a rare key: 9.1, 9.6, 9.7 | 2,747, 3,574, 4,406 |
| | Row | 248.84 | 8,501, 8,725, 9,042 | | 8.3, 9.5, 10.3 | 2,815, 3,554, 4,366 |

Records stay. Where every record is distinct the two designs write the same bytes, and elsewhere records win on every count.
The match only counts rows, from the stored row counts. A query that needs the rows also decodes each row's record, which
this table omits in favour of records.

A hybrid was not built: keys with many values in row columns, and the others in records. It would help a service that logs
both request fields and Kubernetes metadata, whose records are all distinct. Its constant columns cost a merge time but
hardly any space.

## Pages

A page has a checksum and about eight integer columns with their headers, which thousands of rare keys cannot each afford.
So columns under a weight of 256 cells share pages of about 2,048. A query on a rare key decodes its neighbours too. Neither
constant was tuned.

## The cost to merges

At first a merge of nested events took 12 to 26% more CPU than in version 1.

| Change | Gain by itself |
|---|---|
| Intern all keys of a source granule when it has been decoded, instead of each when a row first has it, by when it has left the cache. Lay the columns out in directory order, so that the page writer reads memory in order. Measured together, in one run. | Merge −11% on `nested`, −6% on `incident` |
| No dictionary for columns under 4, 8 or 16 cells, and no decimals under 8 or 32 | Nothing measurable, and up to 1.1% more bytes. Dropped. |

We had guessed that the fixed work for each of 4,000 small columns was the cost. It was cache misses.

## Keys and values in the id index

Each key of a granule has an entry, so that a query skips the granules without it. Values were at first indexed by fewest
distinct values first, which spent the budget on keys that occur once. They must now occur in four rows on average.

## What it costs

Bytes against version 1, after a merge of 48 blocks: 1.7% more on reference lines, 2.2% on nested events and 7.5% on
`incident`, the longer id hashes included. A merge of only 40,000 `incident` lines takes 13% more, which misses the limit of
10%. It has 0.8 distinct keys for each row, and each key costs an index entry, an entry in the directory, and a list of its
records that repeats what the shapes say. Later merges dilute that. Listing rare keys once for several granules was
considered and not built, because a merge could no longer move one granule's entries.
