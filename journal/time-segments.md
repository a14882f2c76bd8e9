# Outlying timestamps

## Problem

A late batch or a wrong clock put one distant row in most granules. Each then overlapped every time range, so a query for the
newest lines could skip none, and a refresh of a dashboard could reuse few cached counts. With 5% of skewed timestamps, the
newest 100 lines cost nine times as much, and a refresh 35 to 95% of the first run.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Clamp or refuse such timestamps | It changes or loses what the client sent. |
| Partition parts by hour | One insert becomes several files, each synced on three replicas, and a wrong clock makes hundreds of partitions. |
| A fixed distance from the arrival time | A backfill would be all outliers, and so get no separation. |
| Quartiles of the block | One side's outliers move them once they are a quarter of the rows. |
| **Segments within the part, around the narrowest range with half of the rows** | It needs no clock, and holds until outliers are half of all. |

Each segment is sorted by itself and has its own granules and index pages, and the log entry lists their ranges. A merge
joins ordinary segments with each other, and earlier and later ones likewise. It decides from the segments' ranges alone, so
it still streams, and can still copy granules.

Rows that were late for a block of one second may be ordinary in a part of ten minutes, so a merge takes an outlying segment
back if it fits. It tolerates half the part's width before it, but only a 64th after, because queries end at the present: a
range that reaches into the future overlaps all of them.

## Cost

With the 3% of late and skewed rows of `incident`, a merged part of 1.6M rows has 300 granules instead of 295. Those of the
outlying segments each span hours, so a query for one service reads up to two more granules of each part.

A segment does not separate outliers from each other. One that holds both a row from 1970 and rows that are a minute late
stays outlying for good, and the ranges of its granules prune little.
