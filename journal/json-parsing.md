# Parsing JSON lines at the gateway

## Problem

Every line is parsed once, and the whole cluster aims at 1,000 ns per line. The aim for decompress, parse, route, encode
and hash together was 150 ns. Parsing must also keep numbers as exact text, and let one bad line cost no other.

## Options

All figures are ns per line on the reference lines (252 B, 500 per request, 10 groups), from
`ingest_decode FILE 500 ndjson`. The shared machine ran the same loop up to twice as slowly for seconds at a time, so
each time is the best of at least 12 runs on different processors. Instruction counts (callgrind, which selects
simdjson's AVX2 kernel) are exact, and decided the small steps.

| Parser alone: every key and value visited, nothing built | ns |
|---|---|
| simdjson On-Demand, `iterate_many` | 95 |
| simdjson On-Demand, `iterate` for each line | 117 |

Both leave too little for the rest, and neither fits well. One unclosed string fails a whole `iterate_many` batch. Version
3.0.1 copies every string, does not validate values that are taken as raw text, and rejects the lone surrogates that
JavaScript writes when it truncates a string.

So `JsonCursor` uses simdjson's first stage (the vectorised structural index and UTF-8 check) and its unescaping, and walks
the index itself. That is an internal interface of simdjson, confined to `json_cursor.cpp`. It is also where the kernel is
selected at run time: the benchmark prints `icelake` here. Lines were indexed 32 KiB at a time. Indexing fails if a string
contains a newline, so success proved that each line has the tokens it would have alone; otherwise that chunk was indexed
line by line. A property test checks this independence, and another that exactly the lines that Boost.JSON accepts are
accepted. A scanner of our own was not tried at first: the first stage is about 25 ns, which seemed to bound its gain.

## Steps, each on top of the one before

| Change | Instructions | ns |
|---|---|---|
| First version, whole stage | 3,381 | 244 |
| Construct fields in place (a store-forwarding stall had 44% of the member loop's samples) | 3,387 | no measurable gain |
| Branch on the expected token instead of advancing by a flag | 3,368 | no measurable gain |
| Compare short names inline instead of calling `memcmp` | 3,373 | 229 |
| Cache the second of the previous timestamp; read digits eight at a time | 3,128 | 214 |
| One test for the usual string, with the rest out of line | 3,102 | 211 |
| Take the four canonical members while parsing, and skip the alias search when all are there | 2,453 | 180 |
| Read runs of string members with the cursor in registers; simpler alias ranking | 2,446 | 156 |

The wrong guess was that stalls and mispredictions dominated. A file of one repeated line cost the same 241 ns as the real
one, so the stage was bound by its instruction count, and a third of that was the search for aliases. The last step saved
few instructions but removed the reloads of the cursor after each store; it also took lines with other names (`time`,
`msg`) from 3,214 to 2,992 instructions, and from 236 to 211 ns.

## Literals, paths and escapes

Nested events spent their time outside the loop for string members: in the number grammar's byte loops, and in joining
paths with three copies of exact size. These changes were measured together, by the shared-processor method of
[part-encoding.md](part-encoding.md), as a share of the whole stage:

| Change | Input that it serves | Gain |
|---|---|---|
| Check a literal of up to 16 bytes with vector masks inside that loop, and join paths with padded copies | Nested events | −25% |
| Unescape 64 bytes at a time with AVX-512, leaving `\u` and other processors to simdjson | Stack traces | −7% |
| Both | Reference lines, real logs | −3% |
| Assign a field's members instead of passing them to `emplace_back`, which had reloaded them from the stack | Container logs | −3%, by itself |

## One pass without an index

The estimate above, that the first stage bounds the gain of a scanner, held only for AVX-512. With AVX2 that stage takes
86 ns per reference line, and the passes after it (find the newline, list the fields, join the paths, size the row, split
the paths again) took more. `ObjectScanner` now reads a line in one pass: one 64-byte comparison finds the end of a
member's key and of its string value. It declines anything unusual, and `JsonCursor` then reads that line by itself, so
chunks are no longer indexed. `CanonicalLineEncoder` writes the scanner's leaves straight into a row's shape and record.
Lines with aliases still go through a `FieldList`, which the scanner fills. A property test and the fuzzer compare both
with the cursor.

Median ns per line of `ingest_decode` on Zen 5, with `WINTRAIL_DISABLE_AVX512=1 SIMDJSON_FORCE_IMPLEMENTATION=haswell`.
Each pair shared one processor; the three pairs differ because their sibling threads were busy.

| Input | Before | After | |
|---|---|---|---|
| Reference lines | 385, 302, 310 | 247, 190, 194 | −37% |
| The same with `time`, `msg` and `INFO`: the scanner alone | 503, 399, 297 | 439, 344, 272 | −12% |
| Nested events | 5,000, 4,438, 3,068 | 2,998, 2,467, 2,105 | −39% |
| Stack traces | 1,968, 1,832, 1,373 | 982, 978, 805 | −46% |
| Container logs | 469, 822, 826 | 305, 484, 469 | −40% |
| Reference lines with a space after each colon and comma | 270, 192, 264 | 182, 131, 169 | −33% |
| Reference lines that are all declined, because of a tab | 279, 208, 265 | 359, 251, 345 | +27% |

| Tried on top | Reference | Nested | Container | |
|---|---|---|---|---|
| Nothing | 188, 156, 245 | 2,058, 2,039, 3,067 | 279, 399, 491 | |
| Skip the hex test for values under 16 bytes | 191, 154, 242 | 2,128, 2,093, 2,942 | 274, 377, 464 | Kept, for 2 to 5% on container logs |
| Add rows to their builders 16 at a time, to avoid store-forwarding stalls (a later run) | 195, 171, 186 to 198, 172, 187 | 2,499, 2,306, 2,319 to 2,506, 2,282, 2,296 | 284, 318, 343 to 283, 317, 334 | Dropped |
| Force the literal check to have one branch | 191, 156, 244 | 2,095, 2,067, 3,048 | 273, 377, 461 | Dropped |

We had estimated 10 ns for a nested field, and it takes about 21. Most samples fall on the branch between a string and a
literal, which the data makes unpredictable, and on the vector chain that must finish before it resolves. The AVX-512
unescaper is gone: it needed the string's end in advance, and the portable loop finds it while it copies.

## Escapes, stream labels and levels

Stream labels, level detection and retry evidence had added 13 to 26% to the instructions that decode OTLP and Loki, and 129%
to those of plain text. Instructions are from callgrind with AVX2, for each line of requests of 500.

| Change | Gain by itself |
|---|---|
| Remove `\"`, `\n` and `\t` escapes 64 bytes at a time with a byte compression, instead of a branch for each | Decoding time: `json` −23 to −26%, access logs −29 to −32%, a wide event as the message −56 to −62%, `incident` −6% |
| Encode a stream's labels once for its rows | Nothing on streams of two rows |
| Rows with only those labels skip the lookups of the shape and the service | Plain text: 434 to 151 instructions in the row builder |
| Inline protozero's `next` and `get_view`, and the test for short ASCII text | OTLP −570 instructions, Loki −400. Both now decode faster than in 0.1.0. |
| Combine the letters of level words as vectors, and extract two masks instead of 17 | 475 to 450 instructions; dropped. The constants no longer fit the registers. |

Decoding, sealing and merging together, against 0.1.0. Each is 40,000 lines in 8 blocks, with both builds on one processor, three
times. The lines come from 3,000 services, so a stream has about two.

| Input | Decoding | All three | Merged bytes |
|---|---|---|---|
| OTLP protobuf | −16, −19, −21% | +2, +5, +5% | +5.4% |
| OTLP JSON | +7, +12, +12% | +11, +13, +14% | +5.4% |
| Loki protobuf | −8, −7, +4% | +4, +9, +12% | +5.4% |
| Loki JSON | +20, +25, +26% | +14, +16, +16% | +5.4% |
| Elasticsearch bulk | +1, +3, +5% | +4, +7, +8% | +2.7% |
| NDJSON without timestamps | −1, +3, +8% | +4, +5, +7% | +10.7% |
| Plain text: real programs | +37, +41, +49% | +8, +9, +9% | +0.6% |
| Plain text: `standard` messages | +41, +52, +58% | +9, +11, +13% | +0.9% |
| Plain text: `incident` messages | +28, +33, +43% | +20, +25, +28% | +4.5% |

With 20 services, and so longer streams, all three stages take 2 to 6% more for OTLP protobuf, 6 to 7% for OTLP JSON, 1 to 5%
for Loki protobuf and 11 to 16% for Loki JSON.

Several miss the limit of 10%. A stream's labels are now stored, which doubles a short record in the seal and the merge. A text
line is the cheapest input, about 360 ns in all, so the 20 ns that find its level weigh much, and so does the message table
that a third of the `incident` messages get. Lines without timestamps are a nanosecond apart, which takes bits. Storing a label
that equals the service as a mark would recover much of the first; it was not built. For whole clusters, see
[ingest-cost.md](ingest-cost.md).

## What is left

- gzip adds about 270 ns in libdeflate, more than everything else together.
- Debian's snappy calls `memmove` for each copy, which is a quarter of the Loki protobuf path.
- Nested events still cost several times simdjson's own parser; see [field-encoding.md](field-encoding.md).
- In three nodes with 60 shards at 1M lines/s, on the loaded machine, decoding was 11% of the nodes' CPU (about 310 ns per
  line) and sending pieces 7%, with ten pieces of 25 lines for each request.

## Aliased names in one pass

Only lines with our own names took the one-pass encoder. Real loggers write `ts`, `msg` or `@timestamp`, and `_bulk` always took the general
path. `JsonLineEncoder` now assigns the roles of aliased names while it encodes. A test compares it with the general path on 60,000 random lines.

Old and new ran at once on one processor, at a load average of about 100. Figures are the best ns a line of one run.

| Input | Before | After |
|---|--:|--:|
| NDJSON from zap | 737 | 541 |
| NDJSON in ECS | 776 | 662 |
| `_bulk` from zap | 729 | 578 |
| `_bulk` of `incident` lines | 380 | 320 |
| OTLP protobuf, with short paths for one-byte tags and lengths | 651 | 496 |
| Loki protobuf, of which snappy takes about 250 | 929 | 818 |

NDJSON with our own names stayed at 280 ns, and OTLP JSON at about 800. gzip adds about 420 ns to any of them. In a cluster, a one-line
request costs 66 to 72 µs, and a nested event of 2 KB or a stack trace of 3 KB about 16 µs. Their profiles are flat, and we changed nothing for them.

## An index of string stops after all

On Zen 5, a third of the scanner's samples lay on one chain: load 64 bytes, compare, move the mask to a register, count zeros, and only then know where the next
member starts. That is about 35 cycles a member. `StringStopIndex` now compares each 32 KiB chunk once, and the scanner reads its bits, which takes about 12.
The same commit drops the page checks for texts that are padded anyway, and a copy of each row's description that stalled store forwarding. They were not measured apart.

Median ns a line of `ingest_decode`, both builds on one processor, one run at a load average of 58:

| Input | Before | After |
|---|--:|--:|
| `incident` | 282 | 220 |
| `incident` as `_bulk` | 361 | 321 |
| `standard` | 179 | 165 |
| `nested` | 2,168 | 1,854 |
| `stack-trace` | 936 | 959 |

In `part_benchmark`, whose bodies are less often in the cache, `incident` gains 13 to 17% in six runs, and 13% with AVX2. A stack trace is compared twice now, because it is unescaped later.
The study's prototype of cached line skeletons had gained a tenth. We first took that as proof that the scanner was at its limit.
