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
