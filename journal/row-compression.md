# A faster codec for rows

## Problem

In a cluster of three sites, LZ4 took 540 ns a line to compress the rows between them, and 89 ns to decompress them. That was a fifth of all ingest CPU. A seal spent another 134 ns in it.
LZ4 needs 2 ns a byte on rows: it hashes each byte of every id, and its matches are so short that their branches dominate. [The codecs that were tried before](traffic-between-sites.md) were either slower, or left a quarter more bytes.

## Design

`row_compressor.h` has the format, and `match_finder.h` the first four steps. Each step is a loop over a list, whose iterations hardly depend on each other:

1. Vector compares list the *anchors*: the starts of words and of a record's lengths.
2. Each anchor swaps its entry in one hash table. The entry holds more bits of the hash, so the difference of the two entries says whether the key has occurred, without a load of that text.
3. A vector compare drops the anchors that failed, and those that continue the match of the one before. In a simulation, 14 of a row's 46 remained.
4. One comparison of 64 bytes measures each of those, and a conditional move keeps it if it extends the matched text.
5. Matches become tokens of a fixed size, so the decoder copies two windows for each.

That leaves more literals than LZ4 does. Packing their hex digits, and dropping the bytes of the row table that repeat those of four entries before, recovers more than the difference.

## Options

A simulation counted the bytes of each variant, on batches of 256 KiB from 1,000 services. Cells are ratios to LZ4, with both kinds of packing. The real logs are those of nginx, PostgreSQL and etcd.

| Match finder | `incident` | `standard` | `container` | `nested` | `stack-trace` | Real |
|---|--:|--:|--:|--:|--:|--:|
| Four lanes with a table each, as in `compress_words`; keys of 8 bytes | 1.05 | 1.00 | 0.99 | 1.23 | 1.19 | 1.19 |
| One table with every anchor, keys of 6 bytes | 0.93 | 0.90 | 0.85 | 1.34 | 1.05 | 1.10 |
| Keys of 8 bytes | 0.91 | 0.89 | 0.85 | 1.13 | 0.89 | 1.07 |
| **Keys of 12 bytes** | 0.93 | 0.90 | 0.84 | 0.97 | 0.83 | 1.02 |
| Keys of 16 bytes | 1.05 | 0.98 | 0.94 | 1.11 | 0.77 | 1.03 |

We had expected short keys to compress best. They replace the entry of a long earlier match with that of a short recent one, which costs most in the shapes of wide events.
With keys of 12 bytes, an `incident` row took 168 B without packing, 146 with hex digits packed, and 137 with the table's bytes dropped too.

The next variants were timed, one run each.

| Change, `incident` and real logs | Bytes a row | Compression, ns | Verdict |
|---|---|---|---|
| None | 140.8, 48.1 | 192, 104 | |
| No anchors in windows with 16 zeros, where a match misaligns the table | 137.9, 44.1 | 188, 96 | Kept |
| Also none at four hex digits or words of one byte; keys of 11 bytes | 138.1, 44.5 | 174, 91 | Kept |
| None at any digit | 138.4, 57.9 | 167, 112 | Dropped |
| None within two bytes of another | 140.5, 44.2 | 181, 90 | Dropped; `nested` grew by 6% |
| A table of 2¹² entries instead of 2¹⁴ | 145.9, 44.8 | 180, 91 | Dropped |

The first version had no anchor in a run of one byte or in Japanese, and cut each match to its distance. Text with a short period hardly shrank.

## Between sites

Both codecs ran in one process on a busy Xeon (Emerald Rapids), with AVX-512. `payload_benchmark` measures the same. Without AVX-512, an earlier version took 1.15 to 1.4 times as long to compress.

| A row | Plain, B | LZ4: B; ns to compress; to decompress | The row codec |
|---|--:|---|---|
| `incident` | 317 | 147; 638; 107 | 138; 185; 49 |
| `standard` | 167 | 79; 359; 56 | 71; 89; 26 |
| `container` | 290 | 153; 592; 91 | 129; 163; 41 |
| `nested` | 1,831 | 778; 3,605; 624 | 737; 1,196; 276 |
| `stack-trace` | 2,957 | 752; 4,070; 957 | 624; 2,459; 426 |
| Real logs | 170 | 43.5; 257; 54 | 44.5; 91; 21 |

**Those gains in bytes hold only for large messages,** which we noticed after the codec had landed. A message under 128 KiB therefore still gets LZ4, at LZ4's cost. A busy link fills its messages to 448 KiB.

| Ratio to LZ4, by the size of a message | 8 KB | 32 KB | 100 KB | 250 KB | 448 KB |
|---|--:|--:|--:|--:|--:|
| `incident` | 1.16 | 1.12 | 1.03 | 0.95 | 0.90 |
| The same with keys of 7 bytes | 1.07 | 1.03 | 0.97 | 0.93 | |
| `nested` | 1.38 | 1.24 | 1.07 | 0.96 | 0.91 |
| The same with keys of 7 bytes | 1.27 | 1.30 | 1.29 | 1.27 | |
| Real logs | 1.07 | 1.04 | 1.06 | 1.04 | 1.02 |

A segment of 192 KiB or more is also no longer copied before it is compressed, which took 21 ns a line. Into memory outside the cache, decoding took 85 ns a row,
and 63 ns with prefetches of the output. Prefetching the compressor's literals gained nothing.

## In inserted parts

The dictionaries of a granule have 15 to 50 KB, and no duplicate entries. Cells are as above, for each line of the part.

| Dictionary | LZ4 | The row codec | Verdict |
|---|---|---|---|
| Records of `incident` | 13.1; 74; 15 | 13.1; 36; 9 | Kept |
| Records of `container` | 28.9; 125; 29 | 26.7; 77; 16 | Kept |
| Lines of `stack-trace` | 308; 1,812; 536 | 247; 1,297; 279 | Kept from 128 KiB on, where `compress_words` was used |
| Lines of `incident` | 7.5; 45; 13 | 9.7; 26; 9 | Dropped. An inserted byte costs 4 ns, and crosses two sites. |
| Templates of `incident` | 6.6; 50; 16 | 8.2; 38; 7 | Dropped. Keys of 6 to 9 bytes still left 16% more than LZ4. |
| Templates of `json` | 2.2; 16; 7 | 2.9; 35; 5 | Dropped. Each placeholder is an anchor. |

In `part_benchmark`, with both builds on one processor, a seal of `incident` lines fell from 616 to 580 ns and the first merge from 822 to 813, with the same bytes. Reading one row of an inserted granule took 36.8 µs in both:
LZ4 stops after the records that a reader needs, and the row codec decodes all of them in that time. Merges write the same bytes as before.

### The same match finder, in LZ4's format

On small dictionaries the row codec loses by its tokens of four bytes. So `compress_words` now writes LZ4 blocks from the same `MatchFinder`, instead of its four lanes, and takes all templates and lines of a seal from 2 KiB on.
Any release reads them. Cells have the ratio of the bytes to the library's, and ns a line to compress; the library took 45, 40, 107 and 1,584.

| Match finder | Templates of `incident` | Its lines | Templates of real logs | Lines of `stack-trace` |
|---|---|---|---|---|
| The four lanes | 1.77; 22 | 1.55; 21 | 1.46; 43 | 1.06; 799 |
| Keys of 8 bytes | 1.09; 21 | 1.11; 18 | 1.12; 76 | 0.82; 797 |
| The same, but placeholders start no word | 1.13; 19 | 1.11; 19 | 1.45; 55 | 0.82; 808 |
| Keys of 6 bytes | 1.05; 25 | 0.97; 33 | 1.11; 83 | 0.92; 1,017 |
| **Keys of 7 bytes, and an underscore ends a word** | 1.05; 29 | 0.98; 28 | 1.07; 82 | 0.83; 957 |

That took the seal of `incident` lines from 617 to 583 ns for 0.25 B, and that of real logs from 376 to 357 ns for 1.2 B of an inserted line's 43. Templates of `json` take 6 ns longer, because they have few and long matches.

Reading one row of an inserted granule now takes 37 µs instead of 41, and 100 rows 70 instead of 74.

### All changes of a seal

One run of `part_benchmark` for each input, with both builds on one processor. The changed functions had no profile guidance. Cells are ns a line, before and after.

| Input | Decoding | Seal | First merge | Bytes of an inserted line | Of a merged line |
|---|---|---|---|---|--:|
| `incident` | 446, 424 | 646, 583 | 828, 818 | 72.9, 73.2 | 33.5 |
| `container` | 371, 353 | 592, 505 | 573, 552 | 73.4, 71.1 | 24.8 |
| `nested` | 2,581, 2,411 | 2,741, 2,762 | 8,833, 8,852 | 512, 513 | 239 |
| `stack-trace` | 1,490, 1,322 | 3,282, 3,468 | 3,230, 2,996 | 399, 319 | 77.2 |
| Real logs | 200, 196 | 379, 357 | 715, 713 | 42.7, 43.9 | 15.7 |

## Why an older node never meets it

A node sends LZ4 until its cluster map has format version 5. From then on it has no connection with a node that lacks protocol version 5. A writer uses the codec in a part only with such a map, too, and no node of release 0.4.0 runs in that cluster.
The decoder checks every length and distance, and a block must fill its output exactly, so a damaged one exposes no uninitialised byte.
A rolling upgrade of three nodes in three sites from `c3b4b526`, under the recorder and 20,000 lines/s, lost, duplicated and failed nothing. The simulator has one release, so it cannot find a missing gate.

## The other changes

| Change | Gain by itself |
|---|---|
| A decoded batch of over 32 KiB keeps the buffer that it was written to, instead of being copied. The cache misses of a fresh buffer overlap with parsing. | Decoding 415 to 391 ns a line |
| [A lightly loaded node keeps more free pages](allocator.md#lightly-loaded-nodes) | One purge and refault of 100 MB less in 260 s, on the writer of one shard |

## In a cluster

Two clusters ran side by side on four busy cores, three times. Each had three nodes in three sites, TLS, three shards and 100,000 `incident` lines/s for 45 s, without huge pages. The newer build also has this round's other
changes to the event loops, and no profile guidance for the changed functions. Cells are ns a line, by profile.

| | `8788ccc4` | After |
|---|---|---|
| Compression and decompression between sites | 696, 693, 662 | 304, 281, 285 |
| Seal | 744, 720, 725 | 706, 655, 669 |
| Decoding | 434, 415, 446 | 423, 399, 417 |
| First merge | 741, 632, 673 | 712, 666, 687 |
| Thousand lines per CPU-second | 229, 241, 234 | 256, 272, 265 |
| Bytes a line between sites | 297, 296, 294 | 287, 288, 287 |

That is about 470 ns a line, or 0.9 cores at 2M lines/s. **The aim of 2 cores is missed.** A cluster in one site gains only the 70 ns of the seal and the decoder.

## What stands in the way

The profiles of decoding, sealing and merging are flat. By source line, nothing in the JSON scanner, the tokenizer or the copies of rows exceeds 13 ns a line, of 1,880 for the four stages in `part_benchmark`. These were measured and left:

| Candidate | Time, ns a line | Why it stays |
|---|--:|---|
| zstd on the value lists of column pages, in both merges | 30 | It saves 2.3 B, and the row codec only 0.8. |
| zstd on lines and templates | 90 | The row codec would take 31, and leave 6.9 B instead of 3.7. |
| zstd on the fragments of rollups | 23 | The row codec would take 4, and leave 0.5 B more. |
| LZ4 on packed hex values, which finds nothing in generated lines | 10 | Real trace ids repeat within a granule. |
| Rollups decode the field columns that the merge has just encoded | About 40 of their 173 | Not built. It needs a second source of columns beside `ColumnReader`. |
| Second merges repack the first and the last granule of each busy service | 60 to 100, by calculation | [Cutting granules at the edges](cost-of-an-incident-line.md#the-second-merge-copies-granules) costs bytes, and granules for every query. |
| An event marker is described anew for each request | 5 | Keeping markers across requests would make a row depend on the thread's earlier requests. |
| Prefetches of the gather into the second-level cache, or twice as far ahead | 2 to 5 of 75 | It is bound by the memory's bandwidth for one core. |
| First touches of huge pages while a node's heap grows, in a run of 70 s | 190 to 270 | A first merge holds 88 MB, of which no item is over 33. They end once the heap has grown. |
