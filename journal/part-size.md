# Bringing version 2 back to the size of version 1

## Problem

Merged `incident` lines took up to 13% more bytes than in release 0.1.0, against a limit of 10%. An earlier attempt had tuned
the writer's constants and gained 1.6% at most ([ingest-cost.md](ingest-cost.md#stored-bytes-of-incident-lines)).

## Method

`part_benchmark --fan-in 48` on 400,000 lines of 2,000 services, against `--format-version 1`. `--bodies` reads the same lines
in another protocol. A temporary build summed the bytes of each call of the integer and text codecs by call stack, which showed
the causes within minutes. Sizes are exact.

## What each change gains

In bytes a line of Loki JSON, the worst input, which took 39.15 against 34.67. The first three rows were built together, and
are told apart by their sections.

| Change | Gain | Cost |
|---|---|---|
| Id index: a hash that recurs in three granules or more is stored once, with a list | 0.39; nested events 2.1 | About 0.2 µs a lookup |
| zstd with two hash tables for lines, and for templates where lines are at least half as large | 0.72, of which about 0.2 is the lines | A search of `incident` lines takes 4 to 13% longer |
| A directory of unshared names codes its arrays; a page stores shared values once; a sparse list for ranks | 0.75, of which about 0.55 is the directory | A field query on such flat names takes 6 to 12% longer, and on nested ones the same |
| The columns of rare keys number their entries among the wide ones | 0.53; NDJSON 0.32 | None measurable |
| Parts of under a million id entries keep 20 to 26 bits of a hash | Nothing here. 0.9 at 40,000 lines, 0.4 at 120,000, and 0.5 to 2.2 in inserted parts | Up to one wrong granule in 64 lookups of a part, and a second page if it has copyable granules |
| Values with a common prefix are stored as packed digits | 0.04; request logs 0.08 | None. A filter on them takes 7 ns a line instead of 17, and their merge 8% less. |

We had expected the faster decoding of lines to pay for zstd on templates. It did at 400,000 lines, nearly; at 1.6 million the
granules have fewer lines to decode, and the search loses 5 to 13% in four runs. A higher threshold is the untested remedy.

| Input | Version 1 | Before | After | Ratio |
|---|---|---|---|---|
| `incident`, Loki JSON | 34.67 | 39.15 | 36.76 | 1.060 |
| The same, 120,000 lines | 38.92 | | 41.65 | 1.070 |
| The same, 40,000 lines | 45.37 | | 48.47 | 1.068 |
| `incident`, OTLP JSON | 35.03 | | 36.75 | 1.049 |
| `incident`, NDJSON | 34.37 | 37.61 | 36.01 | 1.048 |
| `incident`, plain text | 14.19 | 14.87 | 14.77 | 1.041 |
| `json` | 30.15 | 32.13 | 31.56 | 1.047 |
| `logfmt` | 28.12 | | 29.28 | 1.041 |
| `standard` | 20.90 | 21.28 | 21.27 | 1.018 |
| `container` | 23.75 | 24.40 | 24.12 | 1.016 |
| `nested` | 238.89 | 246.86 | 241.63 | 1.011 |
| `stack-trace` | 108.50 | 110.02 | 107.93 | 0.995 |

The rows of Loki JSON, OTLP JSON and plain text precede the last change. The aim of going below version 1 is missed. What remains is
what version 2 buys: three more bits of each id hash, the index entries of keys and values, and the lists of each key's entries.

In clusters (`compare_ingest_builds.py`, three runs each), `incident` lines now take 0.99 to 1.00 times the bytes of 0.1.0 as NDJSON and
as Loki JSON, and 1.04 as plain text. The first two are lower than above probably because a new cluster now keeps a service on two
shards instead of all four; that was not measured by itself.

## What failed or was not built

| Option | Result |
|---|---|
| zstd's greedy or lazy strategy | Lines 2.53 B against 2.56, for 2.7 times the CPU |
| Other zstd settings for the values of column pages | 2.36 to 2.47 B against 2.42 |
| LZ4 HC for templates, which decodes as fast as LZ4 | 1.69 B against 2.23, but 89 ns a line against 13 |
| A bitmap for each recurring hash, instead of gaps | By calculation 0.34 B against 0.48, and a third of the gain in a part of 300 granules |
| One entry for all rare keys of a granule | Not built. Every field query would open every granule that has a wide event. |
| Deriving the entries of rare keys from the shapes | Not built. It would save 1 B, and make a query on such a key decode all shapes, as in version 1. |

A stack trace's distinct line takes 11 B, and few settings of zstd change that. Most of the redundancy left is between granules,
and a dictionary for a whole part would keep a merge from copying them.
