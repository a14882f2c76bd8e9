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

## Variables before templates

Without its templates a column cannot be decoded, because they give its size. So the variables now end with a directory of the
columns with numbers of four digits or more, and each granule stores its longest run of digits outside variables. A substring
with a longer run, of at least five digits, or with a hex run, is first looked for in those columns and in the hex values. The
directory's greatest numbers also bound a JSON or logfmt key for a comparison. With columns of five digits or more, the stored size grew by under 0.2%; it was not measured again for four.

`tools/compare/measure_adhoc.py`, CPU ns a line, single runs at a load of 70 to 100:

| Query | Before | Directories | And runs across two numbers |
|---|--:|--:|--:|
| Seven digits, all `incident` services | 30 | 18 | 9.0 |
| The same in one service that has such numbers | 36 to 47 | 19 | 15 |
| The same on real logs | 102 | 33 | 12 |
| `duration_ms > 60000`, with the greatest numbers of the last column | 10.6 | 8.8 | 1.8 |

The first version gave up on a granule in which two numbers are adjacent, as those of a run of over eight digits are. That was
nearly every granule with hex ids, since one in 2,000 has only digits. Now it tests each cut of the substring: a number of eight
digits must start with the digits after it, and another must end with those before it.

A granule that has the run is searched again, with its templates. Shorter runs, as in `1234` or an IP address, are in every
granule, so they always need the templates. An address takes 27 ns a line against a roofline of 4.4, and 200 on real logs, where
[rendering only its bytes](template-matching.md) gained nothing.

## What is left

A search that finds nothing in the templates already costs a quarter of this on `standard`, and nearly half on `incident` and
on real logs, most of it decompression. Real logs have nearly one template for each line, so zstd and finding the context of
each number come to two thirds. They stay far from the target. An index of short numbers would avoid both, and was ruled out in
[id-index.md](id-index.md) for its 3.5 B a line.
