# Returning a few rows of a granule

## Problem

With 500 queries a second on 180 nodes, a third of all CPU went to `GranuleReader::read_row`. A query for one customer's
lines returns about one row from each of a hundred granules, and each row cost a decoding of nearly its whole granule: the
lines of every stack trace, every variable in row order, every path, and after a few dozen rows every record.

## What changed

| Piece | Before | Now |
|---|---|---|
| Lines of long messages | Decompressed with the templates | Only if the row has lines |
| Numbers | All columns, then a transposition | The columns of the row's template. A cursor for each column moves by the template counts of the skipped rows. |
| Message table | The variables of all keys, unless no row had lines | Those of the row's keys |
| Shapes and paths | All | The shapes up to the row's, and its own paths |
| Records of a table | A lookup for each row, and then all 4,000 columns | A lookup for each distinct record |
| Records of an inserted part | All | LZ4 stops after the row's run |
| Prefix code tables | A strided fill for each symbol | Doubling for each code length |
| Dictionary ranks, bit packing | A scalar loop | Eight values at a time |

`part_benchmark --fan-in 60 --scans 10` on 400,000 `incident` and 600,000 `container` lines. Both builds shared one processor
of a Zen 5 VM at a load average of 110. Microseconds for each granule, in three runs; the changes were measured together.

| Input | Rows | Merged, before | After | Inserted, before | After |
|---|---|---|---|---|---|
| `incident` | 1 | 544, 573, 725 | 248, 262, 310 | 76, 93, 98 | 59, 62, 72 |
| | 10 | 531, 655, 669 | 294, 321, 414 | 77, 86, 101 | 59, 63, 75 |
| | 100 | 660, 722, 868 | 490, 574, 608 | 94, 96, 110 | 76, 93, 100 |
| | All | 1,499, 1,648, 1,730 | 1,662, 1,914, 2,102 | 218, 226, 235 | 246, 259, 260 |
| `container` | 1 | 283, 308, 318 | 179, 185, 200 | 61, 70, 88 | 53, 54, 56 |
| | 100 | 289, 316, 371 | 239, 248, 313 | 77, 83, 95 | 64, 66, 76 |

Stopping LZ4 early gained 15% on inserted granules by itself. Reading all rows got slower, because the cursor's work is repeated
when the reader switches to decoding everything. Switching after half of the rows lost about 35%, after a sixth (the table) 10 to
28%, and after a sixteenth, as now, −7 to 20%. We had hoped for a factor of three.

## What is left

A row needs about 40 of the granule's 180,000 bytes, but every piece that holds one is coded as a whole. For one `incident`
row, 22% is entropy decoding, 26% zstd and LZ4, and 9% finding the contexts of all templates' numbers. A hundred rows nearly
always include a stack trace and a wide event, and so need the lines and all small pages anyway.

| Not built | Estimate |
|---|---|
| Sixteen entry points in each prefix-coded column | A third less, for 0.1 B a line. Columns of ranks or differences would still need their whole prefix. |
| Granules of half the size | Half, for about 8% more bytes |
