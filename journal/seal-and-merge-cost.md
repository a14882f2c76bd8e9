# Seals and merges against release 0.1.0

## Problem

Sealing and the first merge together cost 0 to 11% more than in 0.1.0, and should cost clearly less. They are a third of
ingest CPU, so the target of 4 times ClickHouse also wanted a pass fewer. **Both aims are missed**; the cost fell by about 6%.

## Method

That of [part-encoding.md](part-encoding.md): the builds share one processor and one `tee`, three times, at a load average of 20
to 100. `part_benchmark` now touches its heap first, and lets jemalloc split large free extents. Without that, first touches of
huge pages were a third of a seal. It prints a checksum of all parts, by which version 1 stayed the same byte for byte.

## Result

Seal and first merge, as ratios to 0.1.0. The last row of the next table came later.

| Input | Before, two runs | After, three runs |
|---|---|---|
| `logfmt` | 1.04, 1.08 | 0.91, 0.91, 0.94 |
| `json` | 1.02, 1.03 | 0.91, 0.92, 0.95 |
| `container` | 1.03, 1.04 | 0.94, 0.97, 0.97 |
| `standard` | 1.02, 1.03 | 0.96, 0.96, 0.98 |
| Real programs' lines, as 2,000 services | 1.00, 1.01 | 0.98, 0.99, 1.00 |
| `request` | 1.10, 1.10 | 1.00, 1.01, 1.04 |
| `stack-trace` | 1.04, 1.04 | 1.00, 1.02, 1.06 |
| `incident` | 1.09, 1.10 | 1.05, 1.05, 1.06 |
| `nested` | 1.10, 1.11 | 1.05, 1.08, 1.08 |

| Change | Gain |
|---|---|
| A merge renders only the words that are ids, such as `cus_#`, instead of each message that has one | Merge of `logfmt` −21%, with the next row; 0.36 B a line, from fewer repeated entries |
| Key names interned once for each part; bit packing of eight values at a time; a radix sort of services; message sizes noted as rows are added; smaller count tables. Measured together. | Seal −3 to −5%; merge of `nested` −4% |
| A scan for a merge's next service instead of a heap; due rows merged in registers; number columns filled before they are scattered; more prefetches of dictionaries | Merge of `standard` −4 to −8%, with the two rows above |
| Values with a common prefix skip zstd ([part-size.md](part-size.md)) | Merge of `request` −8% |
| Sections are compressed in place; wide entries are counted from their shapes | Merge −0 to −2% |
| A prefetch of the next cells of each column in a transposition, and of other scattered stores | Merge of `nested` −7%; both stages of `incident` −2%, and of `standard` −1% |

## What failed

| Attempt | Result |
|---|---|
| Copy rows column by column, in groups that are known to fit the granule (0699d5a) | 289 instructions a row against 316, and the same time. We had estimated 175: each loop finds the row's source again. |
| No prefetches in that copy | Merge +6% |
| An LZ4 match finder that lists a candidate for every word start, and then follows them in four lanes | Templates: 7.9 B and 37 ns a line, against LZ4's 7.1 B and 37 ns. Records: 19.4 B and 30 ns against 14.7 B and 61 ns. We estimate an inserted byte at 5 ns on its way to three disks, so that gains nothing. |
| A dictionary of short values without a branch | Nothing |
| Prefetch the values of the next column, or a source's map of keys | Nothing |
| `tune=znver4`, for 512-bit copies | 0 to +3% |
| Direct reads of 256 KiB for a merge's sources instead of 512 KiB, and exact ones for index pages | In clusters, reads +35 ns a line and page faults −30 to −100; node CPU 1.02 and 1.00. The faults of one build were 120 ns in one run and 609 in the next. |

## Why no pass was removed

With AVX2, a reference line takes about 2,100 instructions to seal and 1,900 to merge. The largest items are the tokenizer (550),
the copy of a row (316), LZ4 (273 and 167) and the dictionaries (266 and 136); no other exceeds 200. These follow by calculation:

- An inserted part without LZ4 saves about 70 ns, and adds 37 B, or about 185 ns.
- A merge cannot copy the pages of inserted parts, whose granules each mix dozens of services.
- The second merge costs 140 ns on reference lines. On `incident` lines it took 686 ns in one run of four sources, nearly as much
  as the first, for 8% fewer bytes. A first merge of 128 parts and no second would save that, but leave queries 2.7 times the
  inserted parts, and a week's range about seven times the merged ones. Queries take more CPU than ingest.
