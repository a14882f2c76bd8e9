# Encoding rows in a part

## Problem

The budget for batching, building and all merges was 500 ns and 22 bytes a line. zstd 1 on the message column alone
costs about 240 ns and 18.5 B, and a merge that decompresses and compresses again pays most of it once more.

The entropy of the reference lines, worked out by hand, is about 17 B: 6.5 for the trace id, 7.1 for the variables of
the message, 1.7 for the timestamp, and the rest for the host, template and block. So 22 B needs typed variables, an
entropy coder, and an id index of at most 2 B.

A shard sees 3,000 services in 33,000 rows, so nearly every granule of an inserted part mixes services and cannot be
copied. The first merge repacks almost every row; what can be avoided is tokenizing it again.

## Method

`part_benchmark --fan-in 48 24` on 1.6M reference lines of 3,000 services. The machine had a load average of 15 to 70 on
32 vCPUs, and no cycle counters. Variants ran side by side, and each time is the best of three to five runs.
**Differences under 30% in time are within the noise**; sizes are exact.

## What each choice gains

Each row removes one thing from the first complete design, called final here. [field-encoding.md](field-encoding.md) and
"Second round" below continue from it.

| Variant | Build ns | Merge 1 ns | Merge 2 ns | Inserted B | Merged B | Search ns |
|---|---|---|---|---|---|---|
| Final | 470 | 506 | 167 | 33.4 | 21.1 | 13.8 |
| No variables: a dictionary of whole messages under zstd | 571 | 860 | 384 | 47.3 | 30.3 | 74.7 |
| One column for all numbers, no contexts | 431 | 322 | 153 | 33.4 | 23.0 | 14.1 |
| Bit packing only, no prefix code | 437 | 369 | 149 | 46.8 | 23.9 | 14.1 |
| zstd instead of LZ4 in inserted parts | 580 | 488 | 178 | 28.1 | 21.1 | 13.7 |
| No compression in inserted parts | 414 | 397 | 165 | 76.2 | 21.1 | 13.6 |
| No id index | 429 | 406 | 175 | 32.0 | 19.9 | 18.3 |
| SSE2 only | 559 | 516 | 270 | 33.4 | 21.1 | 18.9 |

The final design's first merge measured 280 to 400 ns in other runs; the profile puts contexts at about 30 ns a merge,
and the prefix code at about 40 ns for each encode and decode. Inserted parts go to three disks and two sockets, so LZ4
(43 B saved for about 60 ns) pays, and zstd (5 B more for 110 ns) does not.

To reproduce a row, change `kMaxSplitBytes`, `splits_by_context`, `kMinCodedValueCount` or `kBuildOptions` at 601c25a.

## Steps, in order

| Change | Effect |
|---|---|
| First version | Build 550 to 640 ns, first merge 430 to 530 ns. I had estimated 200 and 140: these vCPUs retire about half the instructions a nanosecond that I assumed, and the sources do not stay in cache. |
| Prefetch the next piece, and each row through its padding | Build 550 to 500. The tokenizer's 64-byte loads had missed on the line after each row. |
| Code lengths in three passes without sorting; several values for each store; a cache for shapes and levels | Build 500 to 464 |
| Queue texts and intern them 128 at a time | Build 499 to 458, first merge 483 to 406 |
| Several values for each load in the decoder, and prefetches in merges | Search 18.4 to 13.4, second merge 247 to 180 |
| Search the hex values before decoding numbers | Search for a hex id 87 to 21 |
| A direct-mapped key cache in the row batch instead of a dictionary | The dictionary had been 60% of the gateway's time on nested events. Not timed by itself. |
| Wide rows fill a granule instead of stopping at 192 KiB | Nested events: inserted parts 663 to 448 B, build 10.5 to 7.9 µs, first merge 10.6 to 13.4 µs |
| Prefetch a wide row's entries, keys and paths in three passes | Nested events, 48 sources: first merge 23.6 to 11.2 µs |
| Free column buffers once a merge has assembled the rows | 128 sources of wide rows: 203 to 119 MiB |
| Extract no variables after 320 bytes | Stack traces 262 to 249 B |
| zstd 3 above 384 KiB | Stack traces 249 to 222 B, no slower. zstd 2 gave 291 B. |
| Scan a long message's literal tail for ids once, instead of rendering it at every packing | Stack traces, build and first merge together: 11.9 to 9.2 µs |

## What failed

- **`target_clones`.** Clang 19 leaves out the inline constructors that a clone uses, so nothing linked, and it refuses
  `flatten` with it. `run_kernel` replaces it, and lets one test compare all instruction sets.
- **LZ4 acceleration 6 with zstd −1:** no measurable time, and 1.7 B more in inserted parts.
- **Columns of at least 128 numbers instead of 48:** no measurable time, 0.1 B more.
- **Transparent huge pages:** nothing beyond the noise.
- **Granules of 2 MiB:** nested events 271 to 247 B at the same CPU, but twice the memory for each merge source.
- **Inserted granules of 2,048 rows instead of 1,024:** 1 B less, but each newest-lines query decodes twice as much.

## Other inputs

Bytes a line after merging, id index included, against `zstd -1` on the raw file, which has no index and no sorting.
The CPU column adds `add_row`, the build and the first merge for generated inputs, and the last two for files.

| Input | Line | Ours | zstd 1 | CPU, ns per input byte |
|---|---|---|---|---|
| Container logs | 490 B | 36 | 93 | 4.5 |
| Nested events, thousands of keys | 2,009 B | 276 | 509 | 11 |
| Stack traces | 3,082 B | 222 | 431 | 3.6 |
| PostgreSQL | 129 B | 4.2 | 11.5 | 2.6 |
| strace | 92 B | 8.3 | 12.5 | 7.1 |
| etcd | 142 B | 16.8 | 18.2 | 7.3 |
| nginx | 136 B | 17.3 | 17.0 | 8.4 |
| g++ warnings, 3,000 lines | 102 B | 14.0 | 10.7 | 12 |
| dpkg and apt, 11,000 lines | 70 B | 12.8 | 7.6 | 14 |

Templates lose where messages are nearly all distinct and the numbers repeat with the text, as package versions do.
There is no fallback to unsplit text: the choice would have to be made in inserted parts, where the reference lines
also have nearly distinct templates, and become repetitive only after merging.

## Second round

### A method that resolves 2%

Side by side on different vCPUs, one build differed from itself by 25%, depending on what its core's other thread did.
That made us keep changes that were losses. Commit 5f89632 claims a tenth off decoding, and was in fact 4 to 8% slower.

Now all builds run at once **on one processor** (`taskset -c N`), and report CPU time. They see the same neighbour, and
their ratios repeat within about 2%. Time slicing inflates the absolute times and overstates the cost of a cold cache.
Each ratio below is from two or three such runs, on different processors.

### Roofline

Nanoseconds a reference line, from a profile of the whole cluster at df31d01, with AVX-512.

| Stage | Measured | Work that this design cannot avoid |
|---|---|---|
| Decode | 270 | 55: the structural index 32, hashing the body 8, two copies 15 |
| Seal | 370 | 170: reading the cold row 30, the tokenizer 55, LZ4 51, two dictionary lookups 35 |
| First merge | 226 | 100: LZ4 13, zstd 23, dictionary lookups 16, moving the row through the cache about 20, entropy coding about 30 |

The rest is spread over some forty functions of under 30 ns each.

### What each change gains

| Change | Gain by itself | Cost |
|---|---|---|
| Prefetch rows in groups of 16, sort the entries instead of an index to them, compare services inline | Seal −9% on reference lines, −13% on real logs | |
| Prefetch the 20 arrays of each merge source every 8 rows; LZ4 for templates under 32 bytes a row (measured together) | Reference first merge −16%, search 12 to 9 ns | 0.56 B a line, all from LZ4 |
| zstd level 1 with a minimum match of 7 and a small hash table, instead of levels 1 and 3 | First merge −19% on real logs, −7% on stack traces | 2 and 5% more bytes, and stack traces searched 16% slower |
| Its double hash table above 384 KiB | Restores the stack traces' size and search time | Real logs' merge +2% |
| Load short texts directly unless they end near a page boundary, instead of masked loads or `memcpy` | Decode with AVX2: nested −35%, container −14%, reference −6%. With AVX-512: −4% | Reads past the text, so sanitizer builds take the slow path, and a test uses guard pages |
| Byte packing with AVX2 shuffles instead of AVX-512 compression | With AVX2, seal and merge −1 to −3%. With AVX-512, nothing | |
| Scan a message for ids when it is split, instead of rendering it again | Real logs' seal −5% | |
| Search for line ends inline; prefetch the builder's buffer; 256 hints instead of 512; a short test for top-level keys | Decode with AVX2 −4% on reference lines. The first three alone: −1%, 0 to −2%, and −2% with 128 hints | 0.04 B a line in pieces |

The AVX2 path had never been timed, and a machine without AVX-512 showed it. With those two changes it is within 12% of
AVX-512 in every stage here, apart from simdjson's own first stage (87 ns against 32).

### What failed

| Attempt | Result |
|---|---|
| List a batch's services without a branch (5f89632) | Decode +3% |
| Copy messages as two masked halves (5f89632) | Decode +5% on real logs |
| Hash, compare and copy two overlapping windows, so that 64 to 128 bytes take no branch | Nothing; nested events +5% |
| A scalar hash for texts of up to 16 bytes | Nothing |
| Five hash slots for each entry instead of three | Seal +2%, merge −1% |
| Sort 22 bits of the time in two passes, then fix ties by insertion | Nothing |
| Queues of 32 texts instead of 128; prefetch groups of 32 rows; merge prefetches every 16 rows | 0 to +4% |
| Prefetch line indexes in merges | −2%, at the limit of the method |
| Probe only 8 KiB of hex values for repetitions, with smaller zstd tables | Merge −2%, 0.3% more bytes |
| zstd hash tables four times as large | Real logs' merge +15%, same size |
| LZ4's five-byte hash on small inputs | Nothing |
| LZ4 acceleration 8 | Seal −1 to −5%, but 2 to 12% more inserted bytes |
| Inserted granules of 2,048 rows | Nothing, 0.6 B less |
| Granules of 2 MiB | Nested seal −2%, stack traces +8% |
| `-O3` without frame pointers | −1 to −2%, and no call graphs in profiles |
| Index 8 KiB of JSON at a time instead of 32 | Decode +2% |
| Copy 32 bytes before each number instead of 64; join byte classes before making masks (both AVX2) | Nothing |
| Split numbers with AVX2 shuffles, four at a time, instead of the scalar loop | Seal +1%; the AVX-512 form gains 7 to 10% |
| An inlined hash of the service for routing | Decode −1.5% |

Removing branches was the repeated wrong guess. A likely reason is that a core with two busy threads hides a
misprediction behind the other thread, but not extra instructions.

## Third round

The aim was a fifth off seal and merge on reference lines, and a quarter on nested events and stack traces. **All three
were missed.** Every figure is with AVX2 only, on a Zen 5 at a load average of 30 to 50, where the loops retired about 1.3
instructions a cycle. The changes to fields and lines are in [field-encoding.md](field-encoding.md).

| Input | Seal, three runs | First merge | Both | Inserted B | Merged B |
|---|---|---|---|---|---|
| Reference | −12, −9, −12% | 0, −2, −1% | −7, −6, −7% | 39.7 | 21.7 |
| Container logs | −9, −9, −4% | −1, −1, −2% | −6, −6, −3% | 73.1 | 22.4 |
| Real programs' logs | −10, −10, −11% | −1, 0, −1% | −5, −5, −6% | 39.0 | 13.4 |
| Nested events | −37, −34, −36% | −12, −12, −15% | −24, −22, −24% | 473 to 512 | 224 to 225 |
| Stack traces | −24, −24, −20% | −9, −8, −7% | −18, −17, −14% | 420 to 436 | 90.5 |

Real servers agree. Two clusters of 6 shards on 3 nodes ran at once for 60 s, once for each input. These are the nanoseconds
a line of their seal and merge threads, kernel time included. The newer build also had that day's changes outside the part
format.

| Input | Seal | Merge |
|---|---|---|
| Reference | 427 to 397 | 248 to 210 |
| Nested events | 5,754 to 3,948 | 4,150 to 3,629 |
| Stack traces | 4,415 to 3,657 | 3,343 to 2,762 |

Reading one field of merged nested events takes the same time as before, and reading one row 6, 7 and 32% longer in three
runs; the cause was not looked for.

### Three corrections to the method

- Two builds on one processor drift apart, so the faster one merges while the other still seals and evicts its cache. That
  showed a merge of the same code as 5 to 15% slower. One `tee` now feeds both, and the merge starts at the end of the
  input. **Only the first table and the last two failures below were measured that way**; the other figures for merges
  are good to about 10%.
- A first touch of a huge page can fault in the hypervisor, which put up to half of a seal in the kernel. The runs
  touched 600 MB of heap first.
- `perf record -p` missed seal threads that started while it attached, and showed the same build's seal at 1,383 and
  3,117 ns. The servers' figures above come from each thread's `schedstat`.

`valgrind --tool=cachegrind --branch-sim=yes` gives instructions and mispredictions for each function without noise.

### What each change gains

| Change | Gain by itself | Cost |
|---|---|---|
| Split 64 messages at a time as one text, with bit masks and no branch for each number (112814e) | Seal −9% on reference lines, −11% on real logs, −6% on container logs, one run each. 705 to 570 instructions and 3.2 to 1.0 mispredictions a line. The parts have the same size. | One more copy of each message. The AVX-512 splitter is gone. |
| Find prefix code symbols by a conversion to float; unroll the radix sort; queue records without a handle (6584c8b, measured together) | Seal −2% on reference lines and −5% on container logs, +2% on the others, one run each | |

### What failed

| Attempt | Result |
|---|---|
| Intern a group in four loops without an unpredictable branch, trusting the hash and verifying afterwards (475f587) | Seal and merge: reference −1, +4, −2%; nested events −2, −1, +1%; stack traces −1, 0, 0%. It took as many instructions as before. |
| An LZ codec with one branch-free step for each word | 0.83 against LZ4's 1.13 ns a byte on templates, for a ratio of 0.27 against 0.18. Each step waits for three loads. |
| The same with a candidate for every word start first | 1.4 to 2.1 ns a byte, slower than LZ4 |
| The same in four lanes | Templates: 0.58 against 0.87 ns a byte, but 6 more inserted bytes a line, which cost as much again. Kept only for lines of stack traces. |
| jemalloc's thread cache up to 256 KiB | Seal −1% |
| zstd's fast strategy, smaller tables or larger steps on lines | 2.3 to 2.5 ns a byte with every setting |
| End inserted granules at 512 KiB, to shrink a merge's working set | Nested events +5% in all three runs; stack traces −1% for 20 more bytes |
| Prefetch whole records and the next row's lines in merges | Nested merge −1 to −2%, stack traces +1% |

## Where it stands

Size meets the goal. CPU is about twice the roofline of this design, and most experiments on reference lines
gain 2% or less. The largest item left is LZ4, at a fifth of the seal; the merge mostly waits for its sources' memory. The later figures are in the last section.

## The cost of a line, before release 0.4.0

Per line, on one vCPU of an AMD EPYC (Zen 5) VM with AVX-512, whose 32 vCPUs had a load average of 100. The merges wrote no rollups. Times are the range of
three runs. Sizes include indexes and batch keys. Each input is 48 blocks from 3,000 services, merged into one part. The
last column is the time to return one row of a merged granule.

| Input | Rows in a block, piece | Decode, ns | Inserted part, ns | B | Merge, ns | B | Search, ns | One row, µs |
|---|---|---|---|---|---|---|---|---|
| `standard`, 246 B | 33,333, 50 | 260–263 | 330–360 | 38.2 | 297–352 | 21.1 | 10–11 | 153–170 |
| `incident`, 459 B | 33,333, 50 | 451–476 | 652–703 | 74.8 | 700–919 | 33.2 | 25–30 | 177–263 |
| `container`, 490 B | 17,000, 25 | 477–509 | 550–565 | 72.0 | 364–550 | 22.8 | 11–16 | 157–211 |
| `json`, 620 B | 14,000, 25 | 505–552 | 580–638 | 77.2 | 453–567 | 29.9 | 4.1–4.5 | 108–164 |
| `nested`, 2,008 B | 4,200, 30 | 2,600–2,710 | 2,950–3,100 | 507 | 4,580–5,890 | 227 | 25–27 | 470–735 |
| `stack-trace`, 3,085 B | 2,700, 20 | 1,080–1,130 | 2,830–2,980 | 435 | 2,980–3,450 | 90.5 | 220–304 | 327–521 |

One shard group's share of 30,000 `standard` services (`--groups 10`) takes 20.9 B after the first merge, and 20.5 B after
the second, which costs about 140 ns. An id lookup in one of the table's parts takes 0.6 to 2.2 µs, with the file in memory.
