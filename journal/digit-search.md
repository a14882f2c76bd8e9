# Searching for digits

## Problem

A word is found in a granule's templates, but digits are in its variables. `{} |= "1234"` cost about as much as in ClickHouse,
and should cost a third. A third of it put every number in row order, a quarter tested every row against its numbers' marks,
and each match was then rendered.

## What changed

The numbers are compared in the columns in which they are stored, and only in those that a candidate template uses. The
greatest number of a column bounds the positions at which the digits can start, so columns of short numbers take no pass.
Only the columns with a match are followed through the rows. If the substring is one run of digits, a match in a variable
is exact, and no row is rendered. Message tables and ordinary columns share this code.

`part_benchmark --substring 1234 --scans 6` on the first merge of 60,000 to 600,000 lines, both builds on one processor. One run
of each step, at load averages of 85 and 138, so compare only the ratios.

| Input | Stored order | And no rendering, with flat loops over slots |
|---|---|---|
| `standard` | 55 to 39 ns a line | 98 to 52 |
| `container` | 71 to 54 | 84 to 40 |
| `nested` | 92 to 71 | 157 to 103 |
| `incident` | 120 to 80 | 150 to 90 |
| Real programs' logs | 120 to 89 | 192 to 123 |

The first version listed each template's columns in a loop of its own, whose length the processor mispredicted.

## What is left

A search that finds nothing in the templates already costs a quarter of this on `standard`, and nearly half on `incident` and
on real logs, most of it decompression. Real logs have nearly one template for each line, so zstd and finding the context of
each number come to two thirds. They stay far from the target. An index of short numbers would avoid both, and was ruled out in
[id-index.md](id-index.md) for its 3.5 B a line.
