# The id index

## Problem

One id must be found in a shard-hour (120M lines, about 70M ids, 15,000 granules) in 3 ms, from an index of under 2 B a
line. A wrong granule costs 0.1 to 0.5 ms to rule out, so only a handful may pass.

## Options

Only the last was built. The others were ruled out by calculation.

| Option | Bits for each id | Reads for each shard-hour | Wrong granules |
|---|---|---|---|
| A Bloom filter for each granule | 12 | 15,000 | about 50 |
| The same, sized for 4 wrong granules | 17 | 15,000 | 4 |
| Bit-sliced Bloom filters | 17, and all granules need one size | about 700 | 4 |
| **Sorted (24-bit hash, granule) pairs, gaps entropy-coded** | 14 | about 100 | 4 |

A sorted set is within 1.5 bits of the minimum, where a Bloom filter needs 44% more than it. It can also be taken apart:
a merge moves the entries of a copied granule by renumbering them. Segments of a million entries keep a merge's memory
at 8 MiB; one sorted set for a 1 GiB part would need 120 MiB or more.

Measured: 1.2 B a line in merged parts (21.10 against 19.93 without it), and about 35 ns a line in the profile each
time that a row is packed. A lookup in a part of 19.2M lines takes 44 µs and passes 0.81 wrong granules.

## Which words

Reference lines have about 0.6 words of 8 or more bytes with a digit, and about 2 distinct words with a digit of any
length. Indexing all of them would cost about 3.5 B a line, which breaks the goal of 22 B. A number of up to 7 digits
has at most 10M values, so in 120M lines with about one such number each, it is in many granules anyway. The cost of
this choice: a search for a 6-digit order number scans.

## Repacking without tokenizing

A template records whether its message has an id that is not a whole hex value. If not, which is the usual case, the
ids are the hex values, and a merge hashes those. Otherwise it renders that message and scans it.

## Wrong granules were too dear at first

A search for a hex id rendered every row that had a hex value: 87 ns a line, so 4 wrong granules took the query to
4.2 ms. Searching the hex values first, without decoding the numbers, takes 11 to 21 ns a line.

## Format version 2

On a shard-hour of `incident` lines (130M lines, 250M entries, 75 parts) a lookup took 7.7 ms, which at 25 lookups a second
on 60 shards is 11.6 cores. The design had assumed 0.6 ids a line, and these have 1.9. Half went to 250 pages, each decoded
whole, and half to 15 to 25 wrong granules.

| Change | Gain | Cost |
|---|---|---|
| Segments of 4M entries and 4,096 granules | A quarter of the pages of a large part; a part still needs at least one | Up to 40 MiB in a merge, instead of 8 |
| Pages in the Elias-Fano code | No decoding. A lookup in a part of 12M `standard` lines takes 2.3 µs. The writer sorts only by slot. | About half a bit an entry, by calculation |
| 27-bit hashes | An eighth of the wrong granules | 3 bits an entry |

With the fewer field values of [column-tables.md](column-tables.md), they add 0.4 B to a line of `incident`, 0.3 B to a reference
line and 1.4 B to one of `json`.

The first attempt had 28 bits, and kept the granule's index in whole bits below the hash. It added 0.8, 0.5 and 1.7 B, which
brought `incident` to 8.7% above version 1. Multiplying by the granule count recovers the fraction of a bit.

One segment for each part would need the entries of all repacked granules in memory, or a temporary file. Smaller pages in the
old code would have cost a code table and a checksum each. [Format version 4](id-lookups.md) comes close to one segment.
